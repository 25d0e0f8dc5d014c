package daemon

import (
	"context"
	"time"

	"keystead.example/keystead"
)

// Operations on what has been purged.
var (
	Unpurge   = method("unpurge", (*keystead.Vault).Unpurge)
	ErasedFor = define("erased-for", worksLocked, func(_ context.Context, s *session, _ None) (time.Duration, error) {
		return s.vault.ErasedFor()
	})
	ForgetPurged = define("forget-purged", needsKeys, func(_ context.Context, s *session, _ None) (None, error) {
		return None{}, s.vault.ForgetPurged()
	})
	ForgetPurgedAt = method("forget-purged-at", func(v *keystead.Vault, edits int) (None, error) { return None{}, v.ForgetPurgedAt(edits) })
	Purges         = listing("purges", (*keystead.Vault).Purges)
	EditCount      = method("edit-count", func(v *keystead.Vault, _ None) (int, error) { return v.EditCount() })
	StoresPurged   = method("stores-purged", func(v *keystead.Vault, _ None) (bool, error) { return v.StoresPurged() })
)
