// Package testrun tells a test about the run that it is in.
package testrun

import (
	"hash/crc32"
	"os"
	"path/filepath"
	"testing"
)

// Root is the module's folder. It is found before any test can change the working folder,
// and not from this file's path, which a build with -trimpath does not have.
var Root = func() string {
	dir, _ := os.Getwd()
	for dir != filepath.Dir(dir) {
		if _, err := os.Stat(filepath.Join(dir, "go.mod")); err == nil {
			break
		}
		dir = filepath.Dir(dir)
	}
	return dir
}()

// Includes reports whether one of many like cases is run. Under -short a fixed quarter are.
func Includes(name string) bool { return !testing.Short() || crc32.ChecksumIEEE([]byte(name))%4 == 0 }

// Long skips a test under -short, which is to take under two minutes for the whole module on five cores.
// Call it in any test that needs more than about two seconds of waiting, or one of processor time.
func Long(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("too long for -short")
	}
}
