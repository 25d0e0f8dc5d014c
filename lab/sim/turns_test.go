package sim

import (
	"errors"
	"os"
	"testing"

	"keystead.example/keystead/internal/knownbug"
)

// In seed 40 a device learns of its removal in mid-transfer. In seed 43 two mailboxes have different room for attachments.
func TestTurns(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{1, 2, 3, 4, 40, 43} {
		if r := Run(t.Context(), withTurns(Script(seed)), seed, nil); r.Failure != nil {
			t.Errorf("%v\nreplay: keystead-lab sim --turns --seed %d", r.Failure, seed)
		}
	}
}

func TestTurnsAfterARecovery(t *testing.T) {
	t.Parallel()
	script := string(must(os.ReadFile("testdata/turns-after-a-recovery.txt")))
	var wrong error
	for seed := uint64(1); seed <= 30 && wrong == nil; seed++ {
		switch f := Run(t.Context(), script, seed, nil).Failure; {
		case f == nil:
		case f.Check != "turns":
			t.Fatal(f)
		default:
			wrong = errors.New(f.Detail)
		}
	}
	knownbug.Shows(t, "H4-turns-after-a-recovery", wrong)
}
