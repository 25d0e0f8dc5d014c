package cli

import (
	"errors"
	"strings"
	"syscall"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/cli/exit"
	"keystead.example/keystead/internal/app/daemon"
)

func TestAPassphraseChangeInDoubtSaysToKeepBoth(t *testing.T) {
	for cause, want := range map[error]bool{keystead.ErrMaybeSaved: true, daemon.ErrInterrupted: true, syscall.ENOSPC: false} {
		f, _ := errors.AsType[exit.Failure](passphraseFailure(cause))
		if strings.Contains(f.Hint, "keep both") != want {
			t.Errorf("%v has the hint %q", cause, f.Hint)
		}
	}
}
