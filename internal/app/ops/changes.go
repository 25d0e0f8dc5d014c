package ops

import (
	"time"

	"keystead.example/keystead"
)

// Reviewing asks what some devices have changed. A zero Since means lately.
type Reviewing struct {
	Devices []string
	Since   time.Time
}

// RecentChanges follows a removal. Undo and Unpurge revert what it lists.
var RecentChanges = method("recent-changes", NeedsKeys, func(v *vault, in Reviewing) (keystead.RecentChanges, error) {
	return v.RecentChanges(in.Since, in.Devices...)
})
