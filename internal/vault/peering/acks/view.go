package acks

import "keystead.example/keystead/internal/proto/format"

// View is all that the layers above the replica may call of the Acks.
type View interface {
	LocalOnly() int
	Unchecked() (count int)
	Synced(edit format.Hash) bool
	LocalOnlyTest() func(path string) bool
	IsLocalOnly(path string) bool
	UncheckedTest() func(path string) bool
	WithoutBrowsers() View
}
