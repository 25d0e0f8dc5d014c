package local

import (
	"testing"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/lab/memdisk"
)

func TestAnEditsKeyIsReadOnceAndNeverLentToAnother(t *testing.T) {
	st := New(new(memdisk.Tables))
	for i := range byte(3) {
		edit, want := &history.Node{Pos: uint64(1 + i)}, format.KeyID{1 + i}
		edit.Author, edit.Seq, edit.Hash = format.DeviceID{1}, 1, format.Hash{1 + i} // branches of one author
		for _, body := range [][]byte{want[:], {0}} {
			st.Tx.Put(kv.Bodies, kv.PosKey(edit.Pos), body)
			if got, ok := st.KeyOf(edit); !ok || got != want {
				t.Errorf("edit %d, with %d bytes stored, has key %x", i, len(body), got)
			}
		}
	}
}
