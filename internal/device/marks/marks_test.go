package marks

import (
	"errors"
	"testing"

	"keystead.example/keystead/internal/host/store"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/kv"
)

func TestTheDevicesMarkOnlyRisesWhileEachFolderKeepsItsOwn(t *testing.T) {
	state, id := t.TempDir(), format.DeviceID{1}
	at := func(n byte) kv.Mark {
		return kv.Mark{Version: kv.MarkVersion, Device: id, Pos: uint64(n), Counter: uint64(n), Head: format.Hash{n}}
	}
	original, older := New(store.Marks(state), "original", nil), New(store.Marks(state), "copy", nil)
	if err := errors.Join(original.writeMark(id, at(9)), older.writeMark(id, at(4))); err != nil {
		t.Fatal(err)
	}
	if shared := original.files.Read(id); shared != at(9) || original.Read(id) != at(9) || older.Read(id) != at(4) {
		t.Errorf("the device has %v, the folder %v and its copy %v", shared, original.Read(id), older.Read(id))
	}
}
