package ops

import (
	"errors"

	"keystead.example/keystead"
)

// Operations on the paper key, and on the move that replaces it. The move itself closes the vault, so it is none.
var (
	CheckPaperKey = action("check-paper-key", WorksLocked|LeavesSecrets, (*vault).CheckPaperKey)
	PlanMove      = query("plan-move", NeedsKeys, (*vault).PlanMove)
	Stay          = query("stay", NeedsKeys, (*vault).Stay)
	Moved         = query("moved", NeedsKeys, (*vault).Moved)
	// KnownMove is Moved without asking for the passphrase. A locked vault gives nil.
	KnownMove = query("known-move", WorksLocked, func(v *vault) (*keystead.Move, error) {
		move, err := v.Moved()
		if errors.Is(err, keystead.ErrLocked) {
			err = nil
		}
		return move, err
	})
)
