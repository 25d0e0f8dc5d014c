package daemon

import (
	"errors"
	"fmt"
	"syscall"
	"testing"

	"keystead.example/keystead"
)

func TestAFullQuotaCrossesTheSocketAsAFullDisk(t *testing.T) {
	check(t, newRemoteError(syscall.EDQUOT), syscall.ENOSPC)
}

func TestEveryErrorOfTheLibraryCrossesTheSocketAsItself(t *testing.T) {
	for code, err := range keystead.ErrorCodes() {
		arrived := new(remoteError)
		check(t, decMode.Unmarshal(must(encMode.Marshal(newRemoteError(fmt.Errorf("wrapped: %w", err)))), arrived), nil)
		if code == "timeout" || code == "canceled" {
			code = "other"
		}
		if got := keystead.ErrorCode(arrived); got != code {
			t.Errorf("%v arrives as %q, want %q", err, got, code)
		}
	}
	both := newRemoteError(errors.Join(keystead.ErrMaybeSaved, syscall.ENOSPC))
	check(t, both, keystead.ErrMaybeSaved)
	check(t, both, syscall.ENOSPC)
}
