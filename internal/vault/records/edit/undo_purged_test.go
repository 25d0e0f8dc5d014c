package edit_test

import (
	"testing"

	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/records/recordstest"
)

func TestOnePurgedHistoryDoesNotStopTheUndoOfAFolder(t *testing.T) {
	d := recordstest.NewDevice(t, 1)
	d.Set("f/1", "password", "x")
	d.Set("f/2", "password", "x")
	moved := d.Save(edit.MoveFolder(d.State, d.Now, d.Random, "f/", "g/"))
	recordstest.Must(edit.Undo(d.State, d.Now, d.Random, moved))
	d.PurgeHistory("g/1")
	d.Undo(moved)
	recordstest.Equal(t, "paths", d.Paths(true), []string{"f/2", "g/1"})
}
