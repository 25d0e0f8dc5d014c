package store

import (
	"errors"
	"math/rand/v2"
	"os"
	"strconv"
	"testing"

	"keystead.example/keystead/internal/vault/kv"
)

// A backup program lists the folder, and reads its files in any order, piece by piece, while the store goes on.
func TestACopyOfARunningStoreHasAllThatWasConfirmedOrKnows(t *testing.T) {
	s, random, saves, whole := fresh(t), rand.New(rand.NewPCG(7, 8)), 0, 0
	s.folder.SkipFlushes()
	ok(t, crash(t, s))
	work := func() {
		switch n := random.IntN(12); n {
		case 0:
			ok(t, s.Tidy())
		case 1:
			ok(t, s.Settle())
		default:
			saves++
			ok(t, s.Commit(put(strconv.Itoa(saves))))
		}
	}
	for round := range 200 {
		for range 6 {
			work()
		}
		confirmed, copied := saves, snapshot{}
		for _, i := range random.Perm(2) {
			name := []string{fileName, tailName}[i]
			file, err := os.Open(s.folder.path(name))
			for piece := make([]byte, 2*tailBlock); err == nil; {
				var n int
				n, err = file.Read(piece)
				copied[name] = append(copied[name], piece[:n]...)
				for range 10 * (random.IntN(4) / 3) {
					work()
				}
			}
			_ = file.Close()
		}
		dir := t.TempDir()
		copied.writeTo(t, dir)
		c, err := TakeSnapshot(t.Context(), dir)
		if errors.Is(err, kv.ErrDamaged) || err == nil && c.Behind() {
			continue
		}
		ok(t, err)
		value, _ := c.Get(kv.Bodies, []byte{0})
		if has, _ := strconv.Atoi(string(value)); has < confirmed {
			t.Fatalf("copy %d has save %d of %d, and looks whole", round, has, confirmed)
		}
		whole++
	}
	if whole < 20 {
		t.Errorf("only %d copies were whole", whole)
	}
}
