package seed_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/testrun"
	"keystead.example/keystead/lab/seed"
)

func TestSharesSeededApartAgree(t *testing.T) {
	names, at, heads := []string{"a", "b", "c"}, time.Now(), map[string]bool{}
	entries := []keystead.Entry{{Path: "bank", Fields: map[string]string{"password": "x"}, Files: []keystead.File{{Name: "f", Data: make([]byte, 300_000)}}}}
	for i := range names {
		dirs := make([]string, len(names))
		dirs[i] = filepath.Join(t.TempDir(), "vault")
		if err := seed.Vault([32]byte{1}, at, dirs, names, []byte("p"), nil, slices.Values(entries)); err != nil {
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

// Three devices hold 160 MiB each. The heap is measured as the entries are drawn, and the last one read back.
func TestLargeVaultIsNotHeldInMemory(t *testing.T) {
	testrun.Long(t)
	const files, fileSize, allowed = 40, 4 << 20, 80 << 20
	data, peak := make([]byte, fileSize), uint64(0)
	entries := func(yield func(keystead.Entry) bool) {
		source := rand.NewChaCha8([32]byte{})
		for i := range files {
			var memory runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&memory)
			peak = max(peak, memory.HeapAlloc)
			_, _ = source.Read(data)
			yield(keystead.Entry{Path: fmt.Sprint("scan", i), Files: []keystead.File{{Name: "f", Data: bytes.Clone(data)}}})
		}
	}
	dir := filepath.Join(t.TempDir(), "vault")
	if err := seed.Vault([32]byte{}, time.Now(), []string{"", "", dir}, []string{"a", "b", "c"}, []byte("p"), nil, entries); err != nil {
		t.Fatal(err)
	}
	if peak > allowed {
		t.Errorf("the heap reached %d MiB", peak>>20)
	}
	if left, _ := os.ReadDir(filepath.Dir(dir)); len(left) != 1 {
		t.Errorf("seeding left %v", left)
	}
	v, err := keystead.Open(t.Context(), keystead.Options{Dir: dir, StateDir: t.TempDir()})
	if err != nil {
		t.Fatal(err)
	}
	defer v.Close()
	var read bytes.Buffer
	if err := v.Unlock([]byte("p")); err != nil {
		t.Fatal(err)
	}
	if err := v.ReadAttachment(fmt.Sprint("scan", files-1), "f", &read); err != nil || !bytes.Equal(read.Bytes(), data) {
		t.Errorf("read %d bytes back: %v", read.Len(), err)
	}
}
