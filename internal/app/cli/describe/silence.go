package describe

import (
	"slices"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/cli/exit"
)

// Silence returns an error while a warning of a silent device is unanswered. Servers that all show last week's
// vault look just the same, and only the owner knows whether that device has been in use.
func Silence(s keystead.Status) error {
	i := slices.IndexFunc(s.Warnings, func(f keystead.Finding) bool { return f.Kind == keystead.FindingStale })
	if i < 0 {
		return nil
	}
	f := s.Warnings[i]
	return exit.WithHint(exit.Reword(keystead.ErrUnreached, "no word from %s for a long time: edits made there may be missing here", QuotedNames(f.Devices)),
		"sync there and here; if that device has not been in use, run `keystead forks ack %s`", f.ID)
}
