package records

import (
	"errors"
	"testing"

	"keystead.example/keystead/internal/knownbug"
)

func TestAnUndoOfTheSecondReleaseAppliesNoHeldValue(t *testing.T) {
	run := func(asReleased bool) error {
		a, thief := pair(t)
		seq := thief.seq
		thief.set("site", "password", "the thief's")
		meet(a, thief)
		edit := a.set("site", "password", "mistake")
		a.hold(thief, seq)
		a.compact()
		if asReleased {
			// That release writes back what the edit's prior parent has, held or not, and refuses only if it is not kept.
			w := a.lookup("site").heads(nil).of(string(tagField) + "password")[0]
			parent := a.changes[changeID(w.of.header().parents[(w.prior-1)*idSize:])]
			if parent == nil {
				return nil
			}
			if back, kept := parent.find(w.key); kept {
				a.set("site", "password", back.value)
			}
		} else if draft, err := a.Undo(a.now, a.random, edit); !errors.Is(err, ErrNotFound) {
			a.save(draft, err)
		}
		if must(a.Get("site")).Fields["password"] == "the thief's" {
			return errors.New("the thief's password is current")
		}
		return nil
	}
	if err := run(false); err != nil {
		t.Fatal(err)
	}
	knownbug.Shows(t, "S1-beside-a-device-on-the-last-release", run(true))
}
