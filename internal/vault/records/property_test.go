package records_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/testrun/property"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/records/recordstest"
	"keystead.example/keystead/internal/vault/records/transfer"
)

func TestOrderAndDuplicatesDoNotMatter(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		w := recordstest.NewWorld(t)
		want := recordstest.Load(t, w.All)
		mixed := rapid.Permutation(append(slices.Clone(w.All), w.All[:len(w.All)/3]...)).Draw(t, "order")
		stepwise := recordstest.Load(t, nil)
		for _, b := range mixed {
			stepwise.Apply(b)
		}
		for _, got := range []*records.State{recordstest.Load(t, mixed), stepwise} {
			recordstest.Equal(t, "view", recordstest.Present(t, got), recordstest.Present(t, want))
			recordstest.Equal(t, "export", transfer.Export(got), transfer.Export(want))
			recordstest.Equal(t, "log", got.Log(0), want.Log(0))
			a, aChunks := got.Snapshot()
			b, bChunks := want.Snapshot()
			recordstest.Equal(t, "snapshot", a, b)
			recordstest.Equal(t, "chunks", aChunks, bChunks)
		}
	})
}

// The definition of death, applied until nothing changes, against the incremental merge.
func TestDeadWritesMatchTheDefinition(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		s := recordstest.Load(t, rapid.Permutation(recordstest.NewWorld(t).All).Draw(t, "order"))
		type name struct {
			id  codec.ChangeID
			key string
		}
		dead := map[name]bool{}
		for before := -1; before != len(dead); {
			before = len(dead)
			for _, c := range s.AllChanges() {
				for w := range c.Writes() {
					if !c.Applied() && !dead[name{c.ID(), w.Key}] {
						continue
					}
					if w.Key == codec.KeyPurge {
						dead[name{c.ID(), w.Key}] = true
					}
					for parent := range c.Header().ParentIDs() {
						for old := range s.Change(parent).Writes() {
							if w.Key == old.Key || w.Key == codec.KeyPurge {
								dead[name{parent, old.Key}] = true
							}
						}
					}
				}
			}
		}
		for _, c := range s.AllChanges() {
			for w := range c.Writes() {
				recordstest.Equal(t, "dead", w.Dead(), dead[name{c.ID(), w.Key}])
			}
		}
	})
}

func TestCheckpointsAndTailEqualTheWholeHistory(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		w := recordstest.NewWorld(t)
		thief := w.Devices[0].ID
		var bases []records.Base
		for range rapid.IntRange(1, 3).Draw(t, "bases") {
			// Its maker may have held more than is held in the end.
			cut := recordstest.Hold(recordstest.Pick(t, w.Cuts), thief, rapid.Uint64Range(0, w.Cut).Draw(t, "earlier cut"))
			base := recordstest.Checkpoint(t, cut)
			recordstest.Equal(t, "digest of a snapshot", recordstest.Load(t, nil, base).LiveDigest(), recordstest.Load(t, cut).LiveDigest())
			if rapid.Bool().Draw(t, "from an earlier checkpoint") {
				base = recordstest.Checkpoint(t, cut, recordstest.Checkpoint(t, cut[:len(cut)/2]))
			}
			base.Lifted = func(o records.Origin) bool { return o.Seq <= w.Cut }
			bases = append(bases, base)
		}
		tail := rapid.Permutation(recordstest.Above(w.All, bases...)).Draw(t, "order")
		got := recordstest.Load(t, tail, bases...)
		recordstest.Equal(t, "view", recordstest.Present(t, got), recordstest.Present(t, recordstest.Load(t, w.All)))
		recordstest.TellsTheSame(t, "after checkpoints", got, recordstest.Load(t, w.All))
		slices.Reverse(bases)
		recordstest.Equal(t, "history, by the order of bases", transfer.Export(recordstest.Load(t, tail, bases...)), transfer.Export(got))
	})
}

func TestCopiesBringBackWhatACheckpointMissed(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		w := recordstest.NewWorld(t)
		w.All = recordstest.Hold(w.All, format.DeviceID{}, 0)
		cut := recordstest.Hold(recordstest.Pick(t, w.Cuts), format.DeviceID{}, 0)
		base := recordstest.Checkpoint(t, cut)
		remnants := recordstest.Above(w.All, base)
		a, b := recordstest.NewDevice(t, 7), recordstest.NewDevice(t, 8)
		for _, d := range []*recordstest.Device{a, b} {
			d.State = recordstest.Load(t, nil, base)
			d.Save(recordstest.Copies(d.State, edit.HowToCopy{}, remnants...), nil)
			recordstest.Equal(t, "records", recordstest.Present(t, d.State).Records, recordstest.Present(t, recordstest.Load(t, w.All)).Records)
		}
		// The second copy arrives after the first has been replaced and compacted away.
		a.Save(edit.Purge(a.State, a.Now, a.Random, recordstest.Paths(a.List(true))...))
		later := recordstest.Checkpoint(t, a.Batches, base)
		recordstest.Equal(t, "revived", recordstest.Paths(recordstest.Load(t, b.Batches, later).List(true)), []string(nil))
		recordstest.Equal(t, "bodies reissued again", len(recordstest.Copies(recordstest.Load(t, nil, later), edit.HowToCopy{}, remnants...).Bodies), 0)
	})
}

// An oracle that knows nothing of links: a value stays until a write that saw it.
func TestExactlyTheUnseenValuesSurvive(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		devices := []*recordstest.Device{recordstest.NewDevice(t, 1), recordstest.NewDevice(t, 2), recordstest.NewDevice(t, 3)}
		type place struct{ path, field string }
		type put struct {
			place
			rev format.Hash
		}
		alive := map[string]put{}
		for step := range rapid.IntRange(1, 60).Draw(t, "steps") {
			d := recordstest.Pick(t, devices)
			if rapid.Bool().Draw(t, "meet") {
				d.Receive(recordstest.Pick(t, devices).Batches...)
			}
			at, value := place{recordstest.SomePath.Draw(t, "path"), recordstest.SomeField.Draw(t, "field")}, fmt.Sprint(step)
			maps.DeleteFunc(alive, func(_ string, p put) bool { return p.place == at && d.Has[p.rev] })
			d.Now = rapid.Int64Range(0, 4e12).Draw(t, "clock")
			if at.field == "username" { // A first name would make the record another account's.
				d.SetAsTwin(at.path, map[string]string{at.field: value})
			} else {
				d.Set(at.path, at.field, value)
			}
			alive[value] = put{at, d.Batches[len(d.Batches)-1].Rev}
			recordstest.Equal(t, "own write", recordstest.Must(d.Get(at.path)).Fields[at.field], value)
		}
		recordstest.Meet(devices...)
		got, want := map[string]place{}, map[string]place{}
		v := recordstest.Present(t, devices[0].State)
		for _, r := range v.Records {
			for field, value := range r.Fields {
				got[value] = place{r.Path, field}
			}
		}
		for _, c := range v.Conflicts {
			for _, value := range c.Values {
				got[value.Value] = place{c.Path, c.Field}
			}
		}
		for value, p := range alive {
			want[value] = p.place
		}
		recordstest.Equal(t, "values", got, want)
	})
}

func TestAVaultHasAllOfItsOwnExport(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		for _, d := range recordstest.NewWorld(t).Devices {
			recordstest.WantOwnExportSkipped(t, d.State)
		}
	})
}

func TestAMoveChangesNothingThatTheOwnerSees(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		old := recordstest.SomeState(t, recordstest.NewWorld(t).All)
		next := recordstest.Moved(t, 20, recordstest.Former(old))
		recordstest.TellsTheSame(t, "after a move", next.State, old)
		recordstest.Equal(t, "left to bring", next.Bring(recordstest.Former(old)), 0)
		next.Compact()
		recordstest.TellsTheSame(t, "after a checkpoint", next.State, old)
		second := recordstest.Former(next.State)
		second.Vault = format.Hash{2}
		third := recordstest.Moved(t, 21, second)
		recordstest.TellsTheSame(t, "after a second move", third.State, old)
		recordstest.Equal(t, "brought from two moves behind", []any{transfer.CameFrom(third.State, format.Hash{1}), third.Bring(recordstest.Former(old))}, []any{true, 0})
	})
}

func TestAcceptingAfterAMoveReplacesNothingThatItWouldHaveSpared(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		old := recordstest.NewDevice(t, 19)
		old.State = recordstest.SomeState(t, recordstest.NewWorld(t).All)
		next := recordstest.Moved(t, 20, recordstest.Former(old.State))
		old.AcceptAllHeld()
		next.AcceptAllHeld()
		for _, value := range recordstest.StandingValues(old.State) {
			recordstest.Equal(t, value+" stands", slices.Contains(recordstest.StandingValues(next.State), value), true)
		}
	})
}

func TestAFollowerBringsAsHeldAllThatOnlyItHad(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		w := recordstest.NewWorld(t)
		had := recordstest.Pick(t, w.Cuts)
		next, follower := recordstest.Moved(t, 20, recordstest.Former(recordstest.SomeState(t, had))), recordstest.SomeState(t, recordstest.Pick(t, w.Devices).Batches)
		before := transfer.Export(next.State)
		next.Bring(recordstest.Former(follower))
		recordstest.Equal(t, "records", transfer.Export(next.State), before)
		recordstest.Equal(t, "brought a second time", next.Bring(recordstest.Former(follower)), 0)
		values := follower.Held()
		for _, r := range follower.List(true) {
			values = append(values, recordstest.Must(follower.History(r.Path))...)
		}
		for _, v := range values {
			if !v.Unset && !slices.ContainsFunc(had, func(b records.Batch) bool { return b.Rev == v.Origin.Rev }) {
				// An acceptance stands for its original, which the first device may have had as an old value.
				hadOriginal := false
				for _, c := range follower.AllChanges() {
					if id, accepts := c.Accepts(); accepts && slices.ContainsFunc(slices.Collect(c.Writes()), func(w records.Write) bool { return w.Handle() == v.ID }) {
						hadOriginal = recordstest.Load(t, had).Change(id) != nil
					}
				}
				same := func(o records.Value) bool {
					return o.Field == v.Field && o.Value == v.Value && (!o.Replaced || hadOriginal)
				}
				shown := slices.ContainsFunc(next.List(true), func(r records.Record) bool { return slices.ContainsFunc(recordstest.Must(next.History(r.Path)), same) })
				recordstest.Equal(t, fmt.Sprintf("%+v has come", v), shown || slices.ContainsFunc(next.Held(), same), true)
			}
		}
	})
}
