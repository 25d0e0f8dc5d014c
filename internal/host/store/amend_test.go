package store

import (
	"bytes"
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	bolt "go.etcd.io/bbolt"

	"keystead.example/keystead/internal/host/storage"
	"keystead.example/keystead/internal/vault/kv"
)

func TestAmendingAnEarlierStoreWipesWhatItReplaces(t *testing.T) {
	t.Run("at once", func(t *testing.T) { amendAndLook(t, false) })
	t.Run("after a kill", func(t *testing.T) { amendAndLook(t, true) })
}

func amendAndLook(t *testing.T, killed bool) {
	s, now := fresh(t), time.Now()
	key := func(value string) []kv.Write {
		return []kv.Write{{Table: kv.Meta, Key: []byte("key"), Value: []byte(value)}}
	}
	want := model{}
	// The secret takes more pages than the commits that follow would write over by chance.
	secret := strings.Repeat("the old secret", 10_000)
	for _, writes := range [][]kv.Write{key(secret), put("one"), key(secret), put("two")} {
		ok(t, s.Commit(writes))
		ok(t, s.Tidy())
		want = want.with(writes)
	}
	ok(t, s.SetAside(now))
	name, plan := storage.KeptName(now, storage.EarlierSuffix), func(kv.Disk) ([]kv.Write, error) { return key("nothing"), nil }
	if err := s.folder.AmendEarlier(name, plan); err == nil {
		t.Error("it amended a second name of the folder's vault")
	}
	next, err := s.folder.Stage()
	ok(t, err)
	defer next.Close()
	ok(t, next.Install())

	if killed { // between the commit and the wiping, so the next call has nothing to write
		earlier, err := s.folder.openEarlier(name)
		ok(t, err)
		ok(t, earlier.db.update(func(tx *bolt.Tx) error { return tx.Bucket(versionKey).Put(scrubKey, []byte{1}) }))
		ok(t, errors.Join(earlier.fold(key("nothing")), earlier.Close()))
		plan = func(kv.Disk) ([]kv.Write, error) { return nil, nil }
	}
	ok(t, s.folder.AmendEarlier(name, plan))
	data, err := os.ReadFile(s.folder.path(name))
	if ok(t, err); bytes.Contains(data, []byte("the old secret")) {
		t.Error("the file still has the secret")
	}
	ok(t, s.open(name))
	ok(t, s.Audit())
	want.with(key("nothing")).check(t, s)
}
