//go:build !linux && !darwin && !freebsd && !windows

package store

import "keystead.example/keystead/internal/host/storage"

func diskSpace(string) storage.Space { return storage.Space{} }
