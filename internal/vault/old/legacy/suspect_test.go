package legacy

import (
	"fmt"
	"slices"
	"testing"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/testrun"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
)

// theft is a vault whose owner has removed the thief, and a device that has not heard.
type theft struct {
	*past
	owner, thief, dormant *oldDevice
	cuts                  []format.Cut
	bank, mail, inTime    string
}

func newTheft() *theft {
	p := newPast(3, wholeTrail)
	s := &theft{past: p, owner: p.device(), thief: p.device(), dormant: p.device()}
	s.bank, s.mail = s.owner.set("bank"), s.owner.set("mail")
	s.thief.fetch(s.owner)
	s.inTime = s.thief.set("phone")
	s.owner.fetch(s.thief)
	s.dormant.fetch(s.owner)
	s.cuts = []format.Cut{{Device: s.thief.id, Tips: s.owner.tips(s.thief.id)}}
	return s
}

func (s *theft) together() *upgraded {
	return &upgraded{past: s.past, cuts: s.cuts, seals: []*Seal{s.owner.seal(), s.dormant.seal()}}
}

// inTurn has a checkpoint of one device's seal before the other's comes.
func (s *theft) inTurn(first, second *oldDevice) *upgraded {
	u := &upgraded{past: s.past, cuts: s.cuts, seals: []*Seal{first.seal()}}
	u.checkpoint()
	u.seals = []*Seal{second.seal()}
	return u
}

func (s *theft) expectInAnyOrder(t *testing.T, shown, held []string) {
	t.Helper()
	slices.Sort(held)
	for _, u := range []*upgraded{s.together(), s.inTurn(s.owner, s.dormant), s.inTurn(s.dormant, s.owner)} {
		expect(t, u, shown, held)
		u.checkpoint()
		expect(t, u, shown, held)
	}
}

// forge has the thief sign a checkpoint with one more edit in its snapshot, under another's name.
func (s *theft) forge(author *oldDevice, path string) string {
	puppet := s.thief.clone()
	puppet.id = author.id
	value := puppet.set(path)
	s.thief.purge("none")
	s.snapshots[s.thief.base.Hash], _ = puppet.replay(nil).Snapshot()
	return value
}

func TestARemovedDevicesCheckpointHidesNothing(t *testing.T) {
	s := newTheft()
	own := s.dormant.set("own")
	s.thief.fetch(s.dormant)
	stolen, overOwn := s.thief.set("bank"), s.thief.set("own")
	s.thief.purge("mail")
	s.dormant.fetch(s.thief)
	for _, u := range []*upgraded{s.together(), s.inTurn(s.owner, s.dormant)} {
		expect(t, u, []string{s.bank, s.mail, s.inTime}, []string{own, stolen, overOwn})
	}
	// A checkpoint of the suspect snapshot alone cannot say later who purged the mail.
	expect(t, s.inTurn(s.dormant, s.owner), []string{s.bank, s.inTime}, []string{s.mail, own, stolen, overOwn})
}

func TestAPurgeInASuspectSnapshotIsNotUndone(t *testing.T) {
	s := newTheft()
	stolen := s.thief.set("bank")
	s.dormant.fetch(s.thief)
	own := s.dormant.set("own")
	s.dormant.purge("mail")
	s.expectInAnyOrder(t, []string{s.bank, s.inTime, own}, []string{s.mail, stolen})
}

func TestAReplacedValueOfASuspectSnapshotStaysReplaced(t *testing.T) {
	s := newTheft()
	stolen := s.thief.set("bank")
	s.dormant.fetch(s.thief)
	s.dormant.set("own")
	s.dormant.set("own")
	late := s.dormant.clone()
	s.dormant.purge("none")

	u := s.together()
	state, m := u.merge()
	var last string
	for i := range records.FormerDepth + 2 {
		last = fmt.Sprint("v", 100+i)
		s.paths[last] = "own"
		draft := must(edit.Put(state, int64(100+i), s.random, edit.Change{Path: "own", Set: map[string]string{"password": last}}))
		state.Apply(records.Batch{Body: draft.Bodies[0].Data})
	}
	state.KeepFormerDepth()
	u.snapshot, _ = state.Snapshot()
	u.summary, u.seals = m.MarshalSummary(), nil
	u.checkpoint()
	u.seals = []*Seal{late.seal()}
	expect(t, u, []string{s.bank, s.mail, s.inTime, last}, []string{stolen})
}

func TestAForgedSnapshotAppliesNothing(t *testing.T) {
	s := newTheft()
	forged := s.forge(s.owner, "bank")
	s.dormant.fetch(s.thief)
	s.expectInAnyOrder(t, []string{s.bank, s.mail, s.inTime}, []string{forged})

	s.dormant.purge("none") // An honest signature on top of it changes nothing.
	s.snapshots[s.dormant.base.Hash] = s.snapshots[s.thief.base.Hash]
	s.expectInAnyOrder(t, []string{s.bank, s.mail, s.inTime}, []string{forged})
}

func TestAForgedSnapshotCannotLendItsWordsToASignedEdit(t *testing.T) {
	s := newTheft()
	s.forge(s.owner, "shop")
	snapshot := s.snapshots[s.thief.base.Hash]
	at := slices.Index(windows(snapshot, len(s.bank)+1), "\x02"+s.bank)
	copy(snapshot[at+1:], "XX")
	s.dormant.fetch(s.thief)
	state, _ := s.inTurn(s.dormant, s.owner).merge()
	if got := must(state.Get("bank")).Fields["password"]; got != s.bank {
		t.Errorf("the bank's password is %s", got)
	}
}

func windows(data []byte, size int) (all []string) {
	for i := range len(data) - size + 1 {
		all = append(all, string(data[i:i+size]))
	}
	return all
}

func TestARemovedDevicesOwnSealHoldsNothingBack(t *testing.T) {
	s := newTheft()
	s.dormant.purge("mail")
	s.thief.fetch(s.dormant)
	s.thief.purge("bank")
	late := s.thief.seal()
	late.Vouched = false
	expect(t, &upgraded{past: s.past, cuts: s.cuts, seals: []*Seal{s.owner.seal(), late}}, []string{s.bank, s.mail, s.inTime}, nil)
}

func TestNoValueThatAPairedDevicePurgedIsShown(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	for _, seed := range seeds() {
		devices, everything, cut := randomPast(seed, wholeTrail)
		covered := everything.ancestors(cut.Tips, true)
		late := func(rev *format.Revision) bool { return rev.Author == cut.Device && !covered[rev.Hash] }
		wantShown, wantHeld := passwords(everything.replay(late))
		state := upgradeInTurn(devices, []format.Cut{cut})
		shown, _ := passwords(state)
		for _, value := range without(shown, wantShown, wantHeld) {
			t.Errorf("seed %d has brought back %s", seed, value)
		}
	}
}

func TestHonestMergesDifferOnlyInWhatIsDoubted(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	old := func(records.Origin) bool { return true }
	for _, seed := range seeds() {
		devices, _, cut := randomPast(seed, []int{2, wholeTrail}[seed%2])
		cuts := [][]format.Cut{nil, {cut}}[seed/2%2]
		if !records.AgreeBeyondDoubt(upgradeInTurn(devices, cuts), upgradeInTurn(devices, cuts), old) {
			t.Errorf("seed %d would be disputed", seed)
		}
	}
}

// rotate has the dormant device change the bank's password, and then erase those edits to the thief's checkpoint.
func (s *theft) rotate(times int) (passwords []string) {
	for range times {
		passwords = append(passwords, s.dormant.set("bank"))
	}
	s.thief.fetch(s.dormant)
	s.thief.purge("none")
	s.dormant.fetch(s.thief)
	return passwords
}

func TestAnOldPasswordIsNotShownWhileItsSuccessorIsUnproved(t *testing.T) {
	s := newTheft()
	newer := s.rotate(1)[0]
	s.expectInAnyOrder(t, []string{s.mail, s.inTime}, []string{newer})

	type decision func(*records.State, string) (records.Draft, error)
	for want, decide := range map[string]decision{
		newer: func(state *records.State, id string) (records.Draft, error) {
			return edit.Accept(state, 9, s.random, id)
		},
		s.bank: func(state *records.State, id string) (records.Draft, error) {
			return edit.Discard(state, 9, s.random, id)
		},
		"mine": func(state *records.State, _ string) (records.Draft, error) {
			return edit.Put(state, 9, s.random, edit.Change{Path: "bank", Set: map[string]string{"password": "mine"}})
		},
	} {
		state, _ := s.together().merge()
		held := state.Held()
		id := held[slices.IndexFunc(held, func(v records.Value) bool { return v.Value == newer })].ID
		state.Apply(records.Batch{Body: must(decide(state, id)).Bodies[0].Data})
		if got := must(state.Get("bank")); got.Fields["password"] != want || len(got.Conflicts) > 0 {
			t.Errorf("the bank has %v, want %s", got, want)
		}
	}
}

func TestAnOldPasswordIsNotShownWhenTheSnapshotHasForgottenWhatReplacedIt(t *testing.T) {
	s := newTheft()
	s.rotate(records.FormerDepth + 3)
	for _, u := range []*upgraded{s.together(), s.inTurn(s.owner, s.dormant), s.inTurn(s.dormant, s.owner)} {
		state, _ := u.merge()
		if shown, held := passwords(state); slices.Contains(shown, s.bank) || !slices.Contains(held, s.bank) {
			t.Errorf("shows %v and holds %v", shown, held)
		}
	}
}

func TestAKeepThatFollowsTheCheckpointStillHidesWhatItsEditsEnded(t *testing.T) {
	s := newTheft()
	newer := s.thief.set("bank")
	s.thief.purge("mail")
	s.dormant.fetch(s.thief)
	u := s.together()
	u.checkpoint()
	u.checkpoint()
	expect(t, u, []string{s.bank, s.mail, s.inTime}, []string{newer})
	u.cuts = []format.Cut{{Device: s.thief.id, Tips: s.dormant.tips(s.thief.id)}}
	for range 2 {
		expect(t, u, []string{s.inTime}, []string{s.mail, newer})
		u.checkpoint()
	}
}

func TestACopyDoesNotUndoAPurgeInASuspectSnapshot(t *testing.T) {
	s := newTheft()
	purged := s.owner.set("shop")
	original := s.owner.has[s.owner.tips(s.owner.id)[0].Hash]
	s.thief.set("bank")
	s.dormant.fetch(s.thief)
	s.dormant.fetch(s.owner)
	s.dormant.purge("shop")
	draft, _ := edit.Copy(must(records.Load(nil, nil)), original.Raw.Body, edit.HowToCopy{})
	_, m := (&upgraded{past: s.past, cuts: s.cuts, seals: []*Seal{s.dormant.seal()}}).merge()
	state, _, err := m.Begin(nil, []records.Batch{{Original: original.Ref(), Body: draft.Bodies[0].Data}})
	must(state, err).Complete()
	if shown, held := passwords(state); slices.Contains(shown, purged) || !slices.Contains(held, purged) {
		t.Errorf("shows %v and holds %v", shown, held)
	}
}

func TestASecondSealWithOneSuspectSnapshotBringsNothingBack(t *testing.T) {
	s := newTheft()
	s.rotate(1)
	u := s.together()
	state, m := u.merge()
	state.Apply(records.Batch{Body: must(edit.Purge(state, 9, s.random, "bank")).Bodies[0].Data})
	u.snapshot, _ = state.Snapshot()
	u.summary, u.seals = m.MarshalSummary(), []*Seal{s.dormant.seal()}
	expect(t, u, []string{s.mail, s.inTime}, nil)
	// The checkpoint also remembers this purge, so the values alone would not tell.
	if _, m = u.merge(); len(m.Bases) > 0 {
		t.Error("the snapshot is merged again")
	}
}
