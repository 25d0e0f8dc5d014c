package store

import (
	"os"
	"path/filepath"
	"strings"
)

// Owns reports whether a path is that of a file which the store keeps in some device's folder.
func Owns(path string) bool {
	dir, name := filepath.Split(path)
	if _, err := os.Stat(dir + fileName); err != nil {
		return false
	}
	name = strings.ToLower(name) // as some file systems take it
	return name == lockName || isStoreFile(name)
}
