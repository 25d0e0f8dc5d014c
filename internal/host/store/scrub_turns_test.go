package store

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"testing"

	"keystead.example/keystead/internal/host/storage"
	"keystead.example/keystead/internal/vault/kv"
)

func TestCommitsBetweenTheTurnsOfAScrubAreKept(t *testing.T) {
	s, want, random := fresh(t), model{}, rand.New(rand.NewPCG(3, 4))
	for range 5 {
		ok(t, s.ScrubInTurns(func(f func()) bool {
			writes := someWrites(random, -1, 0, 10, apartSize, rewriteBytes)
			ok(t, s.Commit(writes))
			want = want.with(writes)
			f()
			return true
		}))
		want.check(t, s)
		ok(t, crash(t, s))
		want.check(t, s)
	}
}

func TestAScrubThatIsOvertakenAtAnyTurnLeavesNothingErased(t *testing.T) {
	secret := bytes.Repeat([]byte("secret"), 5000)
	for name, overtake := range map[string]func(*Store) error{"by the erasure": func(*Store) error { return nil }, "and a lock": (*Store).Trim} {
		for at, turns := 1, 1; at <= turns; at++ {
			s := fresh(t)
			ok(t, s.Commit([]kv.Write{{Table: kv.Log, Key: []byte{1}, Value: secret}}))
			turns = 0
			err := s.ScrubInTurns(func(f func()) bool {
				if turns++; turns == at {
					s.Erasing()
					ok(t, s.Commit([]kv.Write{{Table: kv.Log, Key: []byte{1}}}))
					ok(t, overtake(s))
				}
				f()
				return true
			})
			if errors.Is(err, storage.ErrInterrupted) {
				err = crash(t, s) // Opening finishes it.
			}
			ok(t, err)
			for _, file := range []string{fileName, stagedName} {
				if data, _ := os.ReadFile(s.folder.path(file)); at <= turns && bytes.Contains(data, secret[:60]) {
					t.Fatalf("overtaken %s at turn %d, %s has the erased value", name, at, file)
				}
			}
		}
	}
}
