package records

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"keystead.example/keystead/internal/proto/format"
)

func (s *State) piecesWithoutOldValues() ([][]byte, []format.Hash) {
	p := s.BeginPacking()
	p.oldValues = func(*record, map[*change]uint64) {}
	return p.Finish().flat()
}

func TestWorkInStepsEndsAsIfItHadBegunLast(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := load(t, nil)
		packing, list, conflicts, held := s.BeginPacking(), SurveyList(s, true, asIs), s.SurveyConflicts(), s.SurveyHeld()
		export, log, earlier := s.SurveyExport(), s.SurveyLog(), s.SurveyEarlierFiles()
		for _, b := range rapid.Permutation(newWorld(t).all).Draw(t, "order") {
			s.Apply(b)
			equal(t, "list", list.atOnce(), s.List(true))
			equal(t, "conflicts", conflicts.atOnce(), s.Conflicts())
			equal(t, "held", held.atOnce(), s.Held())
			equal(t, "export", export.atOnce(), s.Export())
			equal(t, "earlier files", earlier.atOnce(), s.EarlierFiles())
			equal(t, "log", LogOf(log.atOnce(), 0), s.Log(0))
			packed := packing.Finish()
			got, _ := packed.flat()
			want, _ := s.Pieces()
			equal(t, "pieces", got, want)
			equal(t, "attachments", packed.Attachments, s.Attachments())
			equal(t, "present attachments", packed.Present, s.PresentAttachments())
			equal(t, "forgotten", packed.Forgotten, s.Forgotten())
		}
	})
}

func TestAnEditDuringPackingCostsOneStepAndItsOwnPiece(t *testing.T) {
	d := newDevice(t, 1)
	var entries []Entry
	for i := range 5 * stride {
		entries = append(entries, Entry{Path: fmt.Sprint("site", i), Fields: map[string]string{"notes": strings.Repeat("x", 300)}})
	}
	d.load(entries...)
	p := d.BeginPacking()
	equal(t, "done after one step", p.Step(), false)
	before := p.Finish().Pieces
	d.set("site7", "password", "new")
	equal(t, "done after one more", p.Step(), true)
	fresh := slices.DeleteFunc(p.Encode().Pieces, func(piece *Piece) bool { return slices.Contains(before, piece) })
	if len(before) < 10 || len(fresh) != 2 {
		t.Fatalf("%d of %d pieces are new, want the record's and the clock's", len(fresh), len(before))
	}
}

func TestOnePathReadsAsInTheWholeVault(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := newWorld(t)
		var bases []Base
		if rapid.Bool().Draw(t, "from a checkpoint") {
			bases = append(bases, checkpoint(t, hold(pick(t, w.cuts), w.devices[0].id, w.cut)))
		}
		tail := above(w.all, bases...)
		whole := load(t, tail, bases...)
		for _, path := range []string{"a", "b", "c", "a (2)", "none"} {
			one := LoadPath(bases, tail, path)
			got, gotErr := one.Get(path)
			want, wantErr := whole.Get(path)
			equal(t, "record", got, want)
			equal(t, "error", gotErr, wantErr)
			equal(t, "held", one.HeldAt(path), whole.HeldAt(path))
			equal(t, "origins", one.Origins(path), whole.Origins(path))
			equal(t, "purges", one.Purges(), whole.Purges())
		}
	})
}

func TestOnePathIsFoundInAnySpellingAndMergesNoOther(t *testing.T) {
	d := newDevice(t, 1)
	d.set("other", "password", "x")
	d.storeAsSpelled("cafe\u0301", "password", "right")
	one := LoadPath(nil, d.batches, "caf\u00e9")
	equal(t, "password", must(one.Get("caf\u00e9")).Fields["password"], "right")
	equal(t, "records merged", len(one.records), 1)
}

func TestOnePathIsFoundInAnyPartOfASnapshot(t *testing.T) {
	d := newDevice(t, 1)
	for i := range 60 {
		d.set(fmt.Sprint("site", i%40), "notes", fmt.Sprint(i, strings.Repeat("x", PieceSize)))
	}
	d.move("site1", "moved")
	parts, _ := d.Pieces()
	for _, path := range d.Paths(true) {
		equal(t, path, must(LoadPath([]Base{{Parts: parts}}, nil, path).Get(path)), must(d.Get(path)))
	}
	whole := slices.Concat(parts...)
	equal(t, "parts that split a piece", LoadPath([]Base{{Parts: [][]byte{whole[:999], whole[999:]}}}, nil, "moved") == nil, true)
}
