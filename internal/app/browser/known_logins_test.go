package browser

import (
	"errors"
	"slices"
	"testing"

	"keystead.example/keystead/internal/app/ops"
	"keystead.example/keystead/internal/knownbug"
)

func TestAnUpdateOfTheNameAloneLeavesANewerPassword(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.put("bank", bankLogin)
	x := r.approved()
	uuid := x.logins(bank)[0].UUID
	r.put("bank", set{"password": "newer"})
	x.want(x.save(uuid, bank, "ann", "hunter2"), 0)
	var wrong error
	if slices.Contains(do(r, ops.Get, "bank").Conflicts, "password") {
		wrong = errors.New("the page's old password is in conflict with the newer one")
	}
	knownbug.Shows(t, "small-faults-with-no-test", wrong)
}
