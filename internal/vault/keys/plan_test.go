package keys_test

import (
	"crypto/rand"
	"slices"
	"testing"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/keys"
	"keystead.example/keystead/internal/vault/membership"
)

// vault is the acts of a laptop, and its ring. Rosters look at neither signatures nor parents.
type vault struct {
	t       *testing.T
	acts    []*format.Revision
	devices map[string]*crypt.Device
	ring    keys.Ring
	ahead   bool // the acts have come ahead of their history
}

var vaultID = format.Hash{1}

func newVault(t *testing.T) *vault {
	v := &vault{t: t, devices: map[string]*crypt.Device{}, ring: keys.NewRing(vaultID, nil)}
	v.sign(format.Genesis, &format.Op{Device: v.identity("laptop"), Paper: v.identity("paper")})
	v.admit("phone")
	return v
}

func (v *vault) identity(name string) *format.Identity {
	if v.devices[name] == nil {
		v.devices[name] = crypt.NewDevice(rand.Reader, name)
	}
	return v.devices[name].Identity
}

func (v *vault) sign(kind format.Kind, op *format.Op) {
	h := format.Header{Kind: kind, Author: v.identity("laptop").ID(), Seq: uint64(len(v.acts) + 1), Op: op}
	v.acts = append(v.acts, format.NewRevision(vaultID, h, nil, v.devices["laptop"].Author.Sign))
}

func (v *vault) admit(name string) {
	v.sign(format.Admit, &format.Op{Device: v.identity(name), Consent: &format.Consent{Token: format.Hash{1}}})
}

func (v *vault) remove(name string) {
	v.sign(format.Remove, &format.Op{Cuts: []format.Cut{{Device: v.identity(name).ID()}}})
}

func (v *vault) Holds(format.Ref) bool { return !v.ahead }

// share signs the laptop's plan.
func (v *vault) share(forWriting bool) keys.Plan {
	facts := keys.Facts{Roster: membership.Build(v.acts), History: v, ForWriting: forWriting, Rand: rand.Reader, Seal: crypt.SealTo}
	plan, err := v.ring.PlanGrants(facts)
	if err != nil {
		v.t.Fatal(err)
	}
	if plan.Op != nil {
		v.sign(format.Keys, plan.Op)
	}
	return plan
}

func TestWhoIsGrantedWhichKey(t *testing.T) {
	for _, c := range []struct {
		name       string
		then       func(*vault) // after the first key has been granted
		forWriting bool
		to         []string
		writeUnder string
	}{
		{"nothing has changed", func(*vault) {}, true, nil, "the first"},
		{"a newcomer", func(v *vault) { v.admit("nas") }, false, []string{"nas"}, "the first"},
		{"a removal, and no edit", func(v *vault) { v.remove("phone") }, false, nil, "none"},
		{"a removal, and an edit", func(v *vault) { v.remove("phone") }, true, []string{"laptop", "paper"}, "a new one"},
		{"a key ahead of its history", func(v *vault) { v.ahead = true }, true, []string{"laptop", "paper", "phone"}, "a new one"},
	} {
		v := newVault(t)
		first := *v.share(true).WriteKey
		c.then(v)
		plan := v.share(c.forWriting)
		var to []string
		for name, d := range v.devices {
			if plan.Op != nil && slices.ContainsFunc(plan.Op.Grants, func(g format.Grant) bool { return g.To == d.Identity.ID() }) {
				to = append(to, name)
			}
		}
		writeUnder := "a new one"
		if plan.WriteKey == nil {
			writeUnder = "none"
		} else if *plan.WriteKey == first {
			writeUnder = "the first"
		}
		if slices.Sort(to); !slices.Equal(to, c.to) || writeUnder != c.writeUnder {
			t.Errorf("%s: grants to %v, and writes under %s", c.name, to, writeUnder)
		}
	}
}

func TestAGrantOpensEarlierKeysAndNoLaterOne(t *testing.T) {
	v := newVault(t)
	first := *v.share(true).WriteKey
	v.remove("phone")
	second := *v.share(true).WriteKey
	v.admit("nas")
	if granted := v.share(false).Op.Grants; len(granted) != 1 || !slices.Equal(granted[0].IDs, []format.KeyID{second}) {
		t.Errorf("the newcomer is granted more than the newest key: %v", granted)
	}
	roster := membership.Build(v.acts)
	var grants keys.Grants
	for name, want := range map[string][2]bool{"phone": {true, false}, "nas": {true, true}, "paper": {true, true}} {
		ring, id := keys.NewRing(vaultID, nil), v.identity(name).ID()
		ring.OpenGrants(roster, id, v.devices[name].Author)
		opened := [2]bool{ring.Has(first), ring.Has(second)}
		said := [2]bool{grants.Opens(roster, id, first[:]), grants.Opens(roster, id, second[:])}
		if opened != want || said != want {
			t.Errorf("%s opens %v, and is said to open %v, not %v", name, opened, said, want)
		}
	}
}
