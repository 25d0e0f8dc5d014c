package store

import (
	"bytes"
	"os"
	"testing"
	"time"

	"keystead.example/keystead/internal/kv"
)

func TestAmendingAnEarlierStoreWipesWhatItReplaces(t *testing.T) {
	s, now := fresh(t), time.Now()
	key := func(value string) []kv.Write {
		return []kv.Write{{Table: kv.Meta, Key: []byte("key"), Value: []byte(value)}}
	}
	want := model{}
	// Each fold leaves another copy of the secret in a free page.
	for _, writes := range [][]kv.Write{key("the old secret"), put("one"), key("the old secret"), put("two")} {
		ok(t, s.Commit(writes))
		ok(t, s.Tidy())
		want = want.with(writes)
	}
	ok(t, s.SetAside(now))
	name, plan := keptName(now, earlierSuffix), func(kv.Disk) ([]kv.Write, error) { return key("nothing"), nil }
	if err := s.folder.AmendEarlier(name, plan); err == nil {
		t.Error("it amended a second name of the folder's vault")
	}
	next, err := s.folder.Stage()
	ok(t, err)
	defer next.Close()
	ok(t, next.Install())

	ok(t, s.folder.AmendEarlier(name, plan))
	data, err := os.ReadFile(s.folder.path(name))
	if ok(t, err); bytes.Contains(data, []byte("the old secret")) {
		t.Error("the file still has the secret")
	}
	ok(t, s.open(name))
	ok(t, s.Audit())
	want.with(key("nothing")).check(t, s)
}
