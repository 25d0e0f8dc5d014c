package edit_test

import (
	"errors"
	"testing"

	"keystead.example/keystead/internal/knownbug"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/records/recordstest"
)

func TestAnUndoOfRelease040AppliesNoHeldValue(t *testing.T) {
	run := func(asReleased bool) error {
		a, thief := recordstest.Pair(t)
		seq := thief.Seq
		thief.Set("site", "password", "the thief's")
		recordstest.Meet(a, thief)
		id := a.Set("site", "password", "mistake")
		a.Hold(thief, seq)
		a.Compact()
		if asReleased {
			// That release writes back what the edit's prior parent has, held or not, and refuses only if it is not kept.
			w := a.Lookup("site").Heads(nil).Of(string(codec.TagField) + "password")[0]
			parent := a.Change(codec.ChangeID(w.Of.Header().Parents[(w.Prior-1)*codec.IDSize:]))
			if parent == nil {
				return nil
			}
			if back, kept := parent.Find(w.Key); kept {
				a.Set("site", "password", back.Value)
			}
		} else if draft, err := edit.Undo(a.State, a.Now, a.Random, id); !errors.Is(err, records.ErrNotFound) {
			a.Save(draft, err)
		}
		if recordstest.Must(a.Get("site")).Fields["password"] == "the thief's" {
			return errors.New("the thief's password is current")
		}
		return nil
	}
	if err := run(false); err != nil {
		t.Fatal(err)
	}
	knownbug.Shows(t, "S1-beside-a-device-on-the-last-release", run(true))
}
