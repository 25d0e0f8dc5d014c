package seed_test

import (
	"path/filepath"
	"testing"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/lab/seed"
)

func TestSharesSeededApartAgree(t *testing.T) {
	names, at, heads := []string{"a", "b", "c"}, time.Now(), map[string]bool{}
	entries := []keystead.Entry{{Path: "bank", Fields: map[string]string{"password": "x"}, Files: []keystead.File{{Name: "f", Data: make([]byte, 300_000)}}}}
	for i := range names {
		dirs := make([]string, len(names))
		dirs[i] = filepath.Join(t.TempDir(), "vault")
		if err := seed.Vault([32]byte{1}, at, dirs, names, []byte("p"), nil, entries); err != nil {
			t.Fatal(err)
		}
		v, err := keystead.Open(t.Context(), keystead.Options{Dir: dirs[i], StateDir: t.TempDir()})
		if err == nil {
			err = v.Unlock([]byte("p"))
		}
		if err != nil {
			t.Fatal(err)
		}
		s, _ := v.Status()
		if r, err := v.Get("bank"); err != nil || r.Fields["password"] != "x" || s.LocalOnly+s.MissingChunks != 0 {
			t.Errorf("%s: record %+v, error %v, status %+v", names[i], r, err, s)
		}
		for _, d := range s.Devices {
			if !d.Self && (d.Behind != 0 || d.LastHeard == nil) {
				t.Errorf("%s is not current with %+v", names[i], d)
			}
		}
		heads[s.Head] = true
		_ = v.Close()
	}
	if len(heads) != 1 {
		t.Errorf("heads differ: %v", heads)
	}
}
