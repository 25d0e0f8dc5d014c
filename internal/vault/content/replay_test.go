package content_test

import (
	"crypto/rand"
	"errors"
	"testing"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/content"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/keys"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/replica/replicatest"
	"keystead.example/keystead/internal/vault/txn"
)

var heldKey, laterKey = format.KeyID{1}, format.KeyID{2}

// newReader returns one that has only heldKey, and no checkpoints.
func newReader(t *testing.T) (*content.Replayer, *replicatest.OldStore) {
	s := replicatest.NewOldStore(t)
	ring := keys.NewRing(s.Vault, crypt.Keyring{heldKey: {1}})
	s.Locked = false
	return content.New(nil, nil, s.History, &ring, nil, nil).Replayer, s
}

func everyEdit() func(format.Ref) bool { return func(format.Ref) bool { return true } }

func TestAnOldEditIsAwaitedOnlyIfItsKeyIsMissing(t *testing.T) {
	for _, c := range []struct {
		name, label string
		key         format.KeyID
		flip        byte
		want        string
		awaited     bool
	}{
		{"whole", "body", heldKey, 0, "edit", false},
		{"under a key that has yet to come", "body", laterKey, 0, "", true},
		{"altered", "body", heldKey, 1, "", false},
		{"a snapshot in its place", "snapshot", heldKey, 0, "", false},
	} {
		reader, s := newReader(t)
		rev := s.OldEdit(s.Keys)
		rev.Raw.Body = crypt.Keyring{c.key: {1}}.Seal(rand.Reader, c.key, s.ContentContext(c.label, s.ID), []byte("edit"))
		rev.Raw.Body[len(rev.Raw.Body)-1] ^= c.flip
		for range 2 { // Reading must leave the stored bytes as they are.
			if plain, awaited := reader.OpenOld(crypt.Keyring{heldKey: {1}}.Opener(), rev, s.ReadChunk); string(plain) != c.want || awaited != c.awaited {
				t.Errorf("%s: reads %q, awaited %v", c.name, plain, awaited)
			}
		}
	}
}

func TestASealMayHoldAPurge(t *testing.T) {
	for locked, want := range map[bool]error{false: nil, true: local.ErrLocked} {
		reader, s := newReader(t)
		s.Locked = locked
		if purges, _, err := reader.ReadAll([]*history.Node{s.AddSeal([]format.Hash{{1}}, nil)}); purges == locked || !errors.Is(err, want) {
			t.Errorf("locked %v: purges %v, %v", locked, purges, err)
		}
	}
}

func TestWorkThatIsOvertakenOrFailsGivesNoRecords(t *testing.T) {
	for _, c := range []struct {
		name   string
		turn   txn.Turn
		disk   error
		merges bool
	}{
		{"undisturbed", txn.AtOnce, nil, true},
		{"overtaken", func(func()) bool { return false }, nil, false},
		{"on a failing disk", txn.AtOnce, errors.New("read error"), false},
	} {
		reader, s := newReader(t)
		s.Tx.Fail(c.disk)
		if got, err := reader.ReadAside(c.turn, everyEdit).Merged(nil, nil); (err == nil) != c.merges || (got.State != nil) != c.merges {
			t.Errorf("%s: records %v, %v", c.name, got.State != nil, err)
		}
	}
}

func TestTheHistoryIsJudgedAnewOnceItHasGrown(t *testing.T) {
	reader, s := newReader(t)
	made := 0
	ask := reader.ReadAtOnce(everyEdit()).Asking(func() func(format.Ref) bool { made++; return everyEdit() })
	for i, step := range []struct {
		grows uint64
		made  int
	}{{0, 1}, {0, 1}, {1, 2}, {0, 2}} {
		if s.Changes += step.grows; !ask(records.Origin{}) || made != step.made {
			t.Errorf("question %d: judged %d times, want %d", i, made, step.made)
		}
	}
}
