package sim

import "testing"

// In seed 40 a device learns of its removal in mid-transfer. In seed 43 two mailboxes have different room for attachments.
func TestTurns(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{1, 2, 3, 4, 40, 43} {
		if r := Run(t.Context(), withTurns(Script(seed)), seed, nil); r.Failure != nil {
			t.Errorf("%v\nreplay: keystead-lab sim --turns --seed %d", r.Failure, seed)
		}
	}
}
