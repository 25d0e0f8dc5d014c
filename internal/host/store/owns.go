package store

import (
	"os"
	"path/filepath"
	"slices"
	"strings"

	"keystead.example/keystead/internal/host/storage"
)

// Owns reports whether a path may be that of a file which the store keeps in some device's folder.
func Owns(path string) bool {
	dir, name := filepath.Split(path)
	if _, err := os.Stat(dir + fileName); err != nil {
		return false
	}
	name = strings.ToLower(name) // as some file systems take it
	return name == lockName || slices.ContainsFunc([]string{fileName, tailName, storage.AtticPrefix, storage.KeptPrefix}, func(own string) bool { return strings.HasPrefix(name, own) })
}
