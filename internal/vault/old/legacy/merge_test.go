package legacy

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/testrun"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
)

const wholeTrail = 1000

func expect(t *testing.T, u *upgraded, shown, held []string) {
	t.Helper()
	state, _ := u.merge()
	slices.Sort(shown)
	if gotShown, gotHeld := passwords(state); !slices.Equal(gotShown, shown) || !slices.Equal(gotHeld, held) {
		t.Errorf("shows %v and holds %v, want %v and %v", gotShown, gotHeld, shown, held)
	}
}

func TestAPurgeOutlivesALateSeal(t *testing.T) {
	p := newPast(1, wholeTrail)
	a, late := p.device(), p.device()
	kept := a.set("bank")
	a.set("mail")
	late.fetch(a)
	own := late.set("own")
	a.purge("mail")

	u := &upgraded{past: p, seals: []*Seal{a.seal()}}
	u.checkpoint()
	u.seals = []*Seal{late.seal()}
	expect(t, u, []string{kept, own}, nil)
	if _, m := u.merge(); !m.Erasable {
		t.Error("the late seal has the purged value, and calls for no checkpoint")
	}
}

func TestAnEditThatOnlyItsNumberPlacesIsHeld(t *testing.T) {
	p := newPast(2, 2)
	a := p.device()
	a.set("bank")
	restored := a.clone()
	branch := restored.set("new")
	var last string
	for range 5 {
		last = a.set("bank")
	}
	a.purge("none")
	expect(t, &upgraded{past: p, seals: []*Seal{a.seal(), restored.seal()}}, []string{last}, []string{branch})
}

func TestAPurgeEndsEvenTheHistoryThatItsAuthorHadForgotten(t *testing.T) {
	p := newPast(8, wholeTrail)
	a := p.device()
	for range records.FormerDepth + 3 {
		a.set("bank")
	}
	forgetful := a.replay(nil)
	forgetful.KeepFormerDepth()
	snapshot, _ := forgetful.Snapshot()
	purge := must(edit.Purge(must(records.Load([]records.Base{{Snapshot: snapshot}}, nil)), 99, p.random, "bank"))
	// A checkpoint takes in the purge, and has missed the seal.
	u := &upgraded{past: p}
	state, m := u.merge()
	state.Apply(records.Batch{Body: purge.Bodies[0].Data})
	u.snapshot, _ = state.Snapshot()
	u.summary, u.seals = m.MarshalSummary(), []*Seal{a.seal()}
	if u.checkpoint(); bytes.Contains(u.snapshot, []byte("password")) {
		t.Error("the next snapshot keeps a purged password")
	}
}

func TestASalvagedEditOfVersion2IsNotHeldForVersion1sSake(t *testing.T) {
	a := newPast(9, wholeTrail).device()
	value := a.set("bank")
	every, none := func(records.Origin) bool { return true }, func(records.Origin) bool { return false }
	salvaged := must(records.Load(nil, nil))
	salvaged.Salvage(a.replay(nil), every, every)
	var bases []records.Base
	for _, state := range []*records.State{salvaged, a.replay(nil)} {
		snapshot, _ := state.Snapshot()
		bases = append(bases, records.Base{Snapshot: snapshot, Saw: every, Doubts: none, Old: none})
	}
	if shown, held := passwords(must(records.Load(bases, nil))); !slices.Equal(shown, []string{value}) {
		t.Errorf("shows %v and holds %v", shown, held)
	}
}

func TestASalvagedEditAppliesOnceItsSealComes(t *testing.T) {
	p := newPast(7, wholeTrail)
	a := p.device()
	value := a.set("bank")
	salvaged, every := must(records.Load(nil, nil)), func(records.Origin) bool { return true }
	salvaged.Salvage(a.replay(nil), every, every)
	a.purge("none")
	u := &upgraded{past: p, summary: newSummary().Marshal()}
	u.snapshot, _ = salvaged.Snapshot()
	expect(t, u, nil, []string{value})
	u.seals = []*Seal{a.seal()}
	expect(t, u, []string{value}, nil)
}

func TestAVersion1CheckpointDoubtsNothingOfVersion2(t *testing.T) {
	p := newPast(4, 1)
	a := p.device()
	for range 5 {
		a.set("bank")
	}
	a.purge("bank")
	for _, isNew := range []bool{false, true} {
		m := Merge(Sources{
			Seals: []*Seal{a.seal()}, IsNew: func(format.Ref) bool { return isNew },
			Open: func(k *format.Revision) []byte { return p.snapshots[k.Hash] },
		})
		origin := records.Origin{Author: a.id, Seq: 2, Rev: format.Hash{9}}
		if base := m.Bases[0]; (base.Saw(origin) || base.Doubts(origin)) == isNew {
			t.Errorf("with isNew %t, saw %t and doubts %t", isNew, base.Saw(origin), base.Doubts(origin))
		}
	}
}

// randomPast has three devices and their copies edit, purge and meet. It also returns one that has it all,
// and a cut of the first device from part-way through.
func randomPast(seed byte, trail int) (devices []*oldDevice, everything *oldDevice, cut format.Cut) {
	p := newPast(seed, trail)
	random := rand.New(p.random)
	devices, everything = []*oldDevice{p.device(), p.device(), p.device()}, p.device()
	for step := range 50 {
		d, path := devices[random.IntN(len(devices))], fmt.Sprint("path", random.IntN(4))
		switch roll := random.IntN(20); {
		case roll < 10:
			d.set(path)
		case roll < 12:
			d.purge(path)
		case roll < 13:
			devices = append(devices, d.clone())
		default:
			d.fetch(devices[random.IntN(len(devices))])
		}
		if step == 30 {
			cut = format.Cut{Device: devices[0].id, Tips: devices[1].tips(devices[0].id)}
		}
	}
	for _, d := range devices {
		everything.fetch(d)
	}
	return devices, everything, cut
}

// upgradeInTurn seals the devices in a random order, with checkpoints between some.
func upgradeInTurn(devices []*oldDevice, cuts []format.Cut) *records.State {
	u := &upgraded{past: devices[0].past, cuts: cuts}
	random := rand.New(u.random)
	for _, i := range random.Perm(len(devices)) {
		if u.seals = append(u.seals, devices[i].seal()); random.IntN(2) == 0 {
			u.checkpoint()
		}
	}
	state, _ := u.merge()
	return state
}

func without(values []string, others ...[]string) []string {
	return slices.DeleteFunc(slices.Clone(values), func(v string) bool { return slices.Contains(slices.Concat(others...), v) })
}

// seeds ends with two that have found faults.
func seeds() (all []byte) {
	for seed := range byte(121) {
		all = append(all, seed)
	}
	return append(all, 177, 230)
}

func TestSealsInAnyOrderEqualAReplay(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	for _, seed := range seeds() {
		devices, everything, _ := randomPast(seed, wholeTrail)
		want, _ := passwords(everything.replay(nil))
		if shown, held := passwords(upgradeInTurn(devices, nil)); !slices.Equal(shown, want) || held != nil {
			t.Errorf("seed %d shows %v and holds %v, want %v", seed, shown, held, want)
		}
	}
}

func TestShortTrailsLoseNothingAndBringNothingBack(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	for _, seed := range seeds() {
		devices, everything, _ := randomPast(seed, 2)
		want, _ := passwords(everything.replay(nil))
		state := upgradeInTurn(devices, nil)
		shown, held := passwords(state)
		if lost := without(want, shown, held); len(lost) > 0 {
			t.Errorf("seed %d has lost %v", seed, lost)
		}
		if back := without(shown, want); len(back) > 0 {
			t.Errorf("seed %d has brought back %v", seed, back)
		}
	}
}

func TestNothingPastACutApplies(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	for _, seed := range seeds() {
		devices, everything, cut := randomPast(seed, wholeTrail)
		covered := everything.ancestors(cut.Tips, true)
		late := func(rev *format.Revision) bool { return rev.Author == cut.Device && !covered[rev.Hash] }
		shown, _ := passwords(upgradeInTurn(devices, []format.Cut{cut}))
		for _, rev := range everything.all() {
			written := func(value string) bool {
				return bytes.Contains(rev.Raw.Body, append([]byte{byte(len(value))}, value...))
			}
			if i := slices.IndexFunc(shown, written); i >= 0 && late(rev) {
				t.Errorf("seed %d shows %s", seed, shown[i])
			}
		}
	}
}

func TestEqualHistoriesMakeEqualChunks(t *testing.T) {
	p := newPast(5, wholeTrail)
	a, b := p.device(), p.device()
	a.set("one")
	b.set("two")
	a.fetch(b)
	b.fetch(a)
	if !slices.EqualFunc(a.pack(), b.pack(), bytes.Equal) {
		t.Error("the chunks differ")
	}
}

func TestASealCannotBeFaked(t *testing.T) {
	p := newPast(6, wholeTrail)
	a := p.device()
	a.set("one")
	a.purge("one")
	a.set("two")
	genuine := a.pack()[0]
	for i := range genuine {
		altered := bytes.Clone(genuine)
		altered[i] ^= 1
		s, err := p.reader().Unpack(slices.Values([][]byte{altered}), false)
		if err == nil && !slices.EqualFunc(s.Pack(), a.pack(), bytes.Equal) && len(s.Bases) > 0 { // Bases are the sealer's own word.
			t.Errorf("byte %d can be altered", i)
		}
	}
	if _, err := p.reader().Unpack(slices.Values([][]byte{genuine, genuine}), false); err == nil {
		t.Error("revisions can be repeated")
	}
	clear(p.authors)
	if _, err := p.reader().Unpack(slices.Values([][]byte{genuine}), false); !errors.Is(err, ErrUnknownAuthor) {
		t.Errorf("a stranger's revisions give %v", err)
	}
}

func FuzzUnpack(f *testing.F) {
	devices, _, _ := randomPast(0, 2)
	f.Add(bytes.Join(devices[0].pack(), nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if s, err := devices[0].reader().Unpack(slices.Chunk(data, 100), false); err == nil {
			(&upgraded{past: devices[0].past, seals: []*Seal{s}}).checkpoint()
		}
	})
}

func FuzzSummary(f *testing.F) {
	devices, _, cut := randomPast(0, 2)
	u := &upgraded{past: devices[0].past, seals: []*Seal{devices[0].seal()}, cuts: []format.Cut{cut}}
	u.checkpoint()
	f.Add(u.summary)
	f.Fuzz(func(t *testing.T, data []byte) {
		s, err := ParseSummary(data)
		if err != nil {
			return
		}
		s.Applied(cut.Device)
		if again := must(ParseSummary(s.Marshal())); !bytes.Equal(again.Marshal(), s.Marshal()) {
			t.Error("it changes on being read again")
		}
		(&upgraded{past: u.past, seals: []*Seal{devices[1].seal()}, snapshot: u.snapshot, summary: data}).checkpoint()
	})
}

func FuzzLetter(f *testing.F) {
	statement := slices.Concat([]byte{Version}, format.Encode(&Statement{Rows: []row{{Tips: []format.Tip{{Seq: 1}}}}}), make([]byte, 64))
	f.Add(format.Encode(&letterMap{Statement: statement, Manifest: []part{{}}, Acts: []format.Signed{{Header: []byte{Version}}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		l, err := ParseLetter(data)
		if err != nil {
			return
		}
		if l.Statement != nil || slices.ContainsFunc(l.Acts, func(s format.Signed) bool { return s.Header[0] != Version }) {
			t.Error("it passes on a statement, or an act of another version")
		}
	})
}
