package agreement_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/agreement"
	"keystead.example/keystead/internal/vault/membership"
)

// story is a vault's acts in the order in which they arrived. Each is written as "signer verb target", and "a" is the founder.
type story struct {
	devices map[string]*format.Identity
	acts    []*format.Revision
}

func (s *story) device(name string) *format.Identity {
	if s.devices[name] == nil {
		s.devices[name] = &format.Identity{Name: name}
	}
	return s.devices[name]
}

func (s *story) signedBy(name string) (hashes []format.Hash) {
	for _, a := range s.acts {
		if a.Author == s.device(name).ID() {
			hashes = append(hashes, a.Hash)
		}
	}
	return hashes
}

func (s *story) add(signer string, kind format.Kind, op format.Op) {
	h := format.Header{Kind: kind, Author: s.device(signer).ID(), Seq: uint64(len(s.signedBy(signer))) + 1, Op: &op}
	s.acts = append(s.acts, &format.Revision{Header: h, Hash: format.Hash{byte(len(s.acts) + 1)}})
}

func tell(text string) *story {
	s := &story{devices: map[string]*format.Identity{}}
	s.add("a", format.Genesis, format.Op{Device: s.device("a"), Paper: s.device("paper")})
	paired := &format.Consent{Token: format.Hash{1}}
	for act := range strings.SplitSeq(text, ", ") {
		words := strings.Fields(act)
		signer, target := words[0], words[2]
		switch words[1] {
		case "pairs":
			s.add(signer, format.Admit, format.Op{Device: s.device(target), Consent: paired})
		case "pairs-again":
			s.add(signer, format.Admit, format.Op{Device: s.device(target + "2"), Consent: paired, Was: []format.DeviceID{s.device(target).ID()}})
		case "admits": // as a renewal or a recovery does
			s.add(signer, format.Admit, format.Op{Device: s.device(target), Consent: new(format.Consent)})
		case "removes":
			s.add(signer, format.Remove, format.Op{Cuts: []format.Cut{{Device: s.device(target).ID(), Acts: s.signedBy(target)}}})
		case "lists": // the members, as "a+b", in a roll that has seen all
			op := format.Op{Target: new(s.device("a").ID()), Roll: new(format.Roll)}
			for name := range strings.SplitSeq(target, "+") {
				op.Roll.Members = append(op.Roll.Members, s.device(name).ID())
			}
			for _, a := range s.acts {
				op.Roll.Seen = append(op.Roll.Seen, a.Hash)
				if a.Kind == format.Admit && !slices.Contains(op.Roll.Members, a.Op.Device.ID()) {
					op.Cuts = append(op.Cuts, format.Cut{Device: a.Op.Device.ID()})
				}
			}
			s.add(signer, format.Approve, op)
		case "removes-blindly": // having seen none of the target's acts
			s.add(signer, format.Remove, format.Op{Cuts: []format.Cut{{Device: s.device(target).ID()}}})
		}
	}
	return s
}

func (s *story) facts(self string) agreement.Facts {
	arrival := func(a *format.Revision) uint64 { return uint64(slices.Index(s.acts, a)) + 1 }
	return agreement.Facts{Roster: membership.Build(s.acts), Self: s.device(self).ID(), Arrival: arrival}
}

func describe(removals []agreement.Removal) string {
	var all []string
	for _, r := range removals {
		var out []string
		for _, m := range r.Out {
			out = append(out, m.Name)
		}
		slices.Sort(out)
		text := r.Signer.Name + ">" + strings.Join(out, "+")
		if r.NewKeys {
			text += " (new keys)"
		}
		if r.SignerOut {
			text += " (signer out)"
		}
		all = append(all, text)
	}
	return strings.Join(all, ", ")
}

const three = "a pairs b, a pairs c, "

func TestWhichRemovalsAreUnconfirmed(t *testing.T) {
	for _, c := range []struct{ name, story, self, want string }{
		{"another device's", three + "b removes c", "a", "b>c"},
		{"this device's", three + "b removes c", "b", ""},
		{"the paper key's", three + "paper removes c", "a", ""},
		{"one that this device has repeated", three + "b removes c, a removes c", "a", ""},
		{"one that the paper key has repeated", three + "b removes c, paper removes c", "a", ""},
		{"one whose target a roll leaves out", three + "b removes c, paper lists a+b", "a", ""},
		{"one whose target a roll brings back", three + "b removes c, paper lists a+c", "a", ""},
		{"one that a roll has not seen", three + "paper lists a+b+c, b removes c", "a", "b>c"},
		{"two of one device", three + "a pairs d, b removes d, c removes d", "a", "b>d, c>d"},
		{"one that suspends", three + "c pairs d, b removes-blindly c", "a", "b>c+d"},
		{"one that only suspends", three + "c pairs d, a removes c, b removes-blindly c", "a", "b>d"},
		{"a removed signer's", three + "b removes c, a removes b", "a", "b>c (signer out)"},
		{"a renewal", three + "b admits b2, b2 removes b", "a", "b2>b (new keys)"},
		{"this folder's renewal", three + "b admits b2, b2 removes b", "b2", ""},
		{"a folder that is paired again", three + "a pairs-again b, a removes b", "c", "a>b (new keys)"},
		{"one whose signer has renewed since", three + "b removes c, b admits b2, b2 removes b", "a", "b>c, b2>b (new keys)"},
		{"one by keys that had been renewed", three + "b admits b2, b2 removes b, b removes c", "a", "b2>b (new keys), b>c (signer out)"},
		{"this folder's earlier keys'", three + "b removes c, b admits b2, b2 removes b, b2 admits b3, b3 removes b2", "b3", ""},
		{"a copy's, under those keys", three + "b admits b2, b2 removes b, b removes c, b2 admits b3, b3 removes b2", "b3", "b>c (signer out)"},
		{"one in the copy that was recovered", three + "b removes c, paper admits r", "r", ""},
		{"one that came after the recovery", three + "paper admits r, b removes c", "r", "b>c"},
	} {
		t.Run(c.name, func(t *testing.T) {
			facts, ledger := tell(c.story).facts(c.self), new(agreement.Ledger)
			unconfirmed := ledger.Unconfirmed(facts)
			if got := describe(unconfirmed); got != c.want {
				t.Errorf("got %q, want %q", got, c.want)
			}
			for _, r := range unconfirmed {
				ledger.Confirm(r.Act.Hash)
			}
			restarted := new(agreement.Ledger)
			restarted.Confirm(ledger.Entries()...)
			if left := describe(ledger.Unconfirmed(facts)) + describe(restarted.Unconfirmed(facts)); left != "" {
				t.Errorf("after confirming each, %q is left", left)
			}
		})
	}
}

func TestAnEarlierStoreStartsWithItsWelcomeAlone(t *testing.T) {
	s := tell(three + "a pairs d, a pairs e, a removes c, a pairs n, a removes d, n admits n2, n2 removes n, a removes e")
	facts, ledger := s.facts("n2"), new(agreement.Ledger)
	ledger.Confirm(agreement.Welcomed(facts)...)
	if got := describe(ledger.Unconfirmed(facts)); got != "a>d, a>e" {
		t.Errorf("got %q", got)
	}
}

func TestWhichCheckpointsAreAgreed(t *testing.T) {
	first, second := format.Hash{1}, format.Hash{2}
	x, y := format.DeviceID{1}, format.DeviceID{2}
	removals := make([]agreement.Removal, 1)
	two := func(onFirst, onSecond []format.DeviceID) []agreement.Checkpoint {
		return []agreement.Checkpoint{{ID: first, Stored: 10, Silent: onFirst}, {ID: second, Stored: 20, Silent: onSecond}}
	}
	for name, c := range map[string]struct {
		checkpoints []agreement.Checkpoint
		unconfirmed []agreement.Removal
		want        agreement.Plan
	}{
		"all use both": {two(nil, nil), nil, agreement.Plan{Agreed: []format.Hash{first, second}}},
		"one lacks the later": {two(nil, []format.DeviceID{x}), nil,
			agreement.Plan{Agreed: []format.Hash{first}, Wait: agreement.Wait{Since: 20, Devices: []format.DeviceID{x}}}},
		"two are away": {two([]format.DeviceID{y}, []format.DeviceID{x, y}), nil,
			agreement.Plan{Wait: agreement.Wait{Since: 10, Devices: []format.DeviceID{x, y}}}},
		"a removal is unconfirmed":  {two(nil, nil), removals, agreement.Plan{Wait: agreement.Wait{Since: 10, Removals: removals}}},
		"there is nothing to erase": {nil, removals, agreement.Plan{}},
	} {
		if got := agreement.Decide(c.checkpoints, c.unconfirmed); fmt.Sprint(got) != fmt.Sprint(c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}
