package daemon

import (
	"os"
	"path/filepath"
	"testing"
)

// Windows removes no file that is open, and every command reads this one.
func TestAHostStartsWhileACommandReadsThePipesName(t *testing.T) {
	dir, err := os.MkdirTemp("", "keystead") // Wine 8 fails the cleanup of t.TempDir.
	check(t, err, nil)
	defer os.Remove(dir) //nolint:errcheck // scratch
	stale := filepath.Join(dir, socketName)
	check(t, os.WriteFile(stale, []byte("a dead host's, and longer than the next one's"), 0o600), nil)
	reader, err := os.Open(stale)
	check(t, err, nil)
	s, err := listen(dir)
	check(t, reader.Close(), nil)
	check(t, err, nil)
	defer s.remove()
	conn, err := dial(t.Context(), dir)
	if conn == nil {
		t.Fatalf("no connection: %v", err)
	}
	check(t, conn.Close(), nil)
}
