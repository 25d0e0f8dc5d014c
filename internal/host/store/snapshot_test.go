package store

import (
	"errors"
	"testing"

	"keystead.example/keystead/internal/host/storage"
	"keystead.example/keystead/internal/vault/kv"
)

func TestASuspendedReaderDoesNotKeepTheAppOut(t *testing.T) {
	app := fresh(t)
	ok(t, app.Commit(put("saved")))
	reader, err := TakeSnapshot(t.Context(), app.folder.dir)
	ok(t, err)
	// The reader stands still with its files open.
	ok(t, reader.lookOnce(func(*glimpse) error { return errors.Join(app.Trim(), app.Commit(put("meanwhile"))) }))
	if !reader.Outdated() {
		t.Error("the reader does not notice the app's write")
	}
	ok(t, app.Close())
	ok(t, reader.lookOnce(func(*glimpse) error {
		opened, err := app.folder.Open()
		if err == nil {
			*app = *opened
		}
		return err
	}))
}

// The app holds bbolt's exclusive lock, so a reader that took any lock, for however short a time, would fail here.
func TestASnapshotFindsAChunkThatHasMoved(t *testing.T) {
	app := fresh(t)
	chunk := func(key, value string) []kv.Write {
		return []kv.Write{{Table: kv.Chunks, Key: []byte(key), Value: []byte(value)}}
	}
	ok(t, errors.Join(app.Commit(chunk("erased", "a"+large)), app.Commit(chunk("moved", "b"+large)), app.Commit(chunk("small", "in the tail"))))
	reader, err := TakeSnapshot(t.Context(), app.folder.dir)
	ok(t, err)
	ok(t, errors.Join(app.Commit([]kv.Write{{Table: kv.Chunks, Key: []byte("erased")}}), app.Scrub()))
	for key, want := range map[string]string{"moved": "b" + large, "small": "in the tail"} {
		if got, err := reader.Get(kv.Chunks, []byte(key)); string(got) != want {
			t.Errorf("%s has %d bytes: %v", key, len(got), err)
		}
	}
	if _, err := reader.Get(kv.Chunks, []byte("erased")); !errors.Is(err, storage.ErrChanged) {
		t.Errorf("an erased chunk gives %v", err)
	}
}
