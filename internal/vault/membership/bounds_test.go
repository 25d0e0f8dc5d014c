package membership_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/membership"
)

// keepsVault is the acts of a laptop, a phone and a NAS. Rosters look at neither signatures nor parents.
type keepsVault struct {
	acts               []*format.Revision
	laptop, phone, nas format.DeviceID
}

func (v *keepsVault) sign(by format.DeviceID, kind format.Kind, op format.Op) *format.Revision {
	h := format.Header{Kind: kind, Author: by, Seq: uint64(len(v.acts) + 1), Op: &op}
	act := format.NewRevision(format.Hash{}, h, nil, func(format.Hash) (none format.Signature) { return none })
	v.acts = append(v.acts, act)
	return act
}

func newKeepsVault() *keepsVault {
	random := rand.NewChaCha8([32]byte{})
	identity := func(name string) *format.Identity { return crypt.NewDevice(random, name).Identity }
	laptop, phone, nas := identity("laptop"), identity("phone"), identity("nas")
	v := &keepsVault{laptop: laptop.ID(), phone: phone.ID(), nas: nas.ID()}
	v.sign(v.laptop, format.Genesis, format.Op{Device: laptop, Paper: identity("paper")})
	for _, d := range []*format.Identity{phone, nas} {
		v.sign(v.laptop, format.Admit, format.Op{Device: d, Consent: &format.Consent{Token: format.Hash{1}}})
	}
	return v
}

func TestWhichKeepsExtendACut(t *testing.T) {
	for name, c := range map[string]struct {
		removals               []bool // whether each is exact
		exactKeep, late, outed bool
		extends                bool
	}{
		"an earlier release's keep, of its removal":      {removals: []bool{false}, extends: true},
		"an earlier release's keep, of an exact removal": {removals: []bool{true}},
		"an earlier release's keep, of both kinds":       {removals: []bool{false, true}},
		"an exact keep, of an exact removal":             {removals: []bool{true}, exactKeep: true, extends: true},
		"an exact keep, of an earlier release's removal": {removals: []bool{false}, exactKeep: true, extends: true},
		"an exact keep, of both kinds":                   {removals: []bool{false, true}, exactKeep: true, extends: true},
		"an exact keep that is marked late":              {removals: []bool{true}, exactKeep: true, late: true},
		"an exact keep that its signer's remover missed": {removals: []bool{true}, exactKeep: true, outed: true},
	} {
		v := newKeepsVault()
		edit := format.Ref{Author: v.phone, Seq: 1, Hash: format.Hash{1}}
		keep := format.Op{Cuts: []format.Cut{{Device: v.phone, Tips: []format.Ref{edit}}}, Exact: c.exactKeep, Late: c.late}
		for _, exact := range c.removals {
			keep.After = append(keep.After, v.sign(v.laptop, format.Remove, format.Op{Cuts: []format.Cut{{Device: v.phone}}, Exact: exact}).Hash)
		}
		if v.sign(v.nas, format.Keep, keep); c.outed {
			v.sign(v.laptop, format.Remove, format.Op{Cuts: []format.Cut{{Device: v.nas}}, Exact: true})
		}
		bounds := membership.Build(v.acts).Get(v.phone).Bounds
		leavesOut := func(b *membership.Bound) bool { return !slices.Contains(b.Tips, edit) }
		if got := !slices.ContainsFunc(bounds, leavesOut); got != c.extends || len(bounds) != len(c.removals) {
			t.Errorf("%s: %d bounds allow the edit: %v", name, len(bounds), got)
		}
	}
}

// Its signer must have known that the device was not admitted. Earlier releases kept what a thief's new keys had written.
func TestOnlyAnOutrightKeepAllowsASuspendedDevicesEdit(t *testing.T) {
	for _, outright := range []bool{false, true} {
		v := newKeepsVault()
		late := crypt.NewDevice(rand.NewChaCha8([32]byte{1}), "late").Identity
		removal := v.sign(v.laptop, format.Remove, format.Op{Cuts: []format.Cut{{Device: v.phone}}})
		v.sign(v.phone, format.Admit, format.Op{Device: late, Consent: &format.Consent{Token: format.Hash{1}}})
		edit := format.Ref{Author: late.ID(), Seq: 1, Hash: format.Hash{1}}
		v.sign(v.nas, format.Keep, format.Op{Cuts: []format.Cut{{Device: late.ID(), Tips: []format.Ref{edit}}}, After: []format.Hash{removal.Hash}, Outright: outright})
		if bounds := membership.Build(v.acts).Get(late.ID()).Bounds; len(bounds) != 1 || slices.Contains(bounds[0].Tips, edit) != outright {
			t.Errorf("outright %v: %d bounds, the first %+v", outright, len(bounds), bounds[0])
		}
	}
}
