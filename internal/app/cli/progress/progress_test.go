package progress

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

func TestALogGetsNoProgress(t *testing.T) {
	log, err := os.Create(filepath.Join(t.TempDir(), "log"))
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	defer func(stderr *os.File) { os.Stderr = stderr }(os.Stderr)
	os.Stderr = log
	synctest.Test(t, func(*testing.T) {
		defer Start("syncing").Stop()
		time.Sleep(time.Minute)
	})
	if said, err := os.ReadFile(log.Name()); err != nil || len(said) > 0 {
		t.Errorf("the log has %q, %v", said, err)
	}
}
