package records_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"keystead.example/keystead/internal/testrun/property"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/recordstest"
	"keystead.example/keystead/internal/vault/records/transfer"
)

func TestWorkInStepsEndsAsIfItHadBegunLast(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		s := recordstest.Load(t, nil)
		packing, list, conflicts, held := s.BeginPacking(), records.SurveyList(s, true, func(r records.Record) records.Record { return r }), s.SurveyConflicts(), s.SurveyHeld()
		export, log, earlier := transfer.SurveyExport(s), s.SurveyLog(func(o records.Origin) int64 { return o.Time }), transfer.SurveyEarlierFiles(s)
		for _, b := range rapid.Permutation(recordstest.NewWorld(t).All).Draw(t, "order") {
			s.Apply(b)
			recordstest.Equal(t, "list", list.AtOnce(), s.List(true))
			recordstest.Equal(t, "conflicts", conflicts.AtOnce(), s.Conflicts())
			recordstest.Equal(t, "held", held.AtOnce(), s.Held())
			recordstest.Equal(t, "export", export.AtOnce(), transfer.Export(s))
			recordstest.Equal(t, "earlier files", earlier.AtOnce(), transfer.EarlierFiles(s))
			recordstest.Equal(t, "log", records.LogOf(log.AtOnce(), 0), s.Log(0))
			packed := packing.Finish()
			got, _ := packed.Flat()
			want, _ := s.Pieces()
			recordstest.Equal(t, "pieces", got, want)
			recordstest.Equal(t, "attachments", packed.Attachments, s.Attachments())
			recordstest.Equal(t, "present attachments", packed.Present, s.PresentAttachments())
			recordstest.Equal(t, "forgotten", packed.Forgotten, s.Forgotten())
		}
	})
}

func TestAnEditDuringPackingCostsOneStepAndItsOwnPiece(t *testing.T) {
	d := recordstest.NewDevice(t, 1)
	var entries []transfer.Entry
	for i := range 5 * records.Stride {
		entries = append(entries, transfer.Entry{Path: fmt.Sprint("site", i), Fields: map[string]string{"notes": strings.Repeat("x", 300)}})
	}
	d.Load(entries...)
	p := d.BeginPacking()
	recordstest.Equal(t, "done after one step", p.Step(), false)
	before := p.Finish().Pieces
	d.Set("site7", "password", "new")
	recordstest.Equal(t, "done after one more", p.Step(), true)
	fresh := slices.DeleteFunc(p.Encode().Pieces, func(piece *records.Piece) bool { return slices.Contains(before, piece) })
	if len(before) < 10 || len(fresh) != 2 {
		t.Fatalf("%d of %d pieces are new, want the record's and the clock's", len(fresh), len(before))
	}
}

func TestOnePathReadsAsInTheWholeVault(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		w := recordstest.NewWorld(t)
		var bases []records.Base
		if rapid.Bool().Draw(t, "from a checkpoint") {
			bases = append(bases, recordstest.Checkpoint(t, recordstest.Hold(recordstest.Pick(t, w.Cuts), w.Devices[0].ID, w.Cut)))
		}
		tail := recordstest.Above(w.All, bases...)
		whole := recordstest.Load(t, tail, bases...)
		for _, path := range []string{"a", "b", "c", "a (2)", "none"} {
			one := records.LoadPath(bases, tail, path)
			got, gotErr := one.Get(path)
			want, wantErr := whole.Get(path)
			recordstest.Equal(t, "record", got, want)
			recordstest.Equal(t, "error", gotErr, wantErr)
			recordstest.Equal(t, "held", one.HeldAt(path), whole.HeldAt(path))
			recordstest.Equal(t, "origins", one.Origins(path), whole.Origins(path))
			recordstest.Equal(t, "purges", one.Purges(), whole.Purges())
		}
	})
}

func TestOnePathIsFoundInAnySpellingAndMergesNoOther(t *testing.T) {
	d := recordstest.NewDevice(t, 1)
	d.Set("other", "password", "x")
	d.StoreAsSpelled("cafe\u0301", "password", "right")
	one := records.LoadPath(nil, d.Batches, "caf\u00e9")
	recordstest.Equal(t, "password", recordstest.Must(one.Get("caf\u00e9")).Fields["password"], "right")
	recordstest.Equal(t, "records merged", one.RecordIDs(), 1)
}

func TestOnePathIsFoundInAnyPartOfASnapshot(t *testing.T) {
	d := recordstest.NewDevice(t, 1)
	for i := range 60 {
		d.Set(fmt.Sprint("site", i%40), "notes", fmt.Sprint(i, strings.Repeat("x", records.PieceSize)))
	}
	d.Move("site1", "moved")
	parts, _ := d.Pieces()
	for _, path := range d.Paths(true) {
		recordstest.Equal(t, path, recordstest.Must(records.LoadPath([]records.Base{{Parts: parts}}, nil, path).Get(path)), recordstest.Must(d.Get(path)))
	}
	whole := slices.Concat(parts...)
	recordstest.Equal(t, "parts that split a piece", records.LoadPath([]records.Base{{Parts: [][]byte{whole[:999], whole[999:]}}}, nil, "moved") == nil, true)
}
