package driver

import (
	"keystead.example/keystead/internal/host/storage"
	"keystead.example/keystead/internal/host/store"
)

// DefaultStorage returns where this platform keeps devices.
func DefaultStorage() storage.Storage { return store.Files{} }
