package edit_test

import (
	"errors"
	"testing"

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/records/recordstest"
)

func folders(t *testing.T) *recordstest.Device {
	d := recordstest.NewDevice(t, 1)
	for _, path := range []string{"team", "team/a", "team/gone", "team/team/a", "teamster", "home/a"} {
		d.Set(path, "password", path)
	}
	d.Remove("team/gone")
	return d
}

func TestFolderMovesAsOneEdit(t *testing.T) {
	d := folders(t)
	before := d.Paths(true)
	made := d.Save(edit.MoveFolder(d.State, d.Now, d.Random, "team/", "job"))
	recordstest.Equal(t, "paths", d.Paths(true), []string{"home/a", "job/a", "job/team/a", "team", "team/gone", "teamster"})
	d.Undo(made)
	recordstest.Equal(t, "paths after undo", d.Paths(true), before)

	// One record takes the path that another leaves.
	d.Save(edit.MoveFolder(d.State, d.Now, d.Random, "team", ""))
	d.Want("a", "password", "team/a")
	d.Want("team/a", "password", "team/team/a")
	d.WantCounts(5, 0, 0)
}

func TestFolderThatCannotMoveWholeStays(t *testing.T) {
	d := folders(t)
	for move, want := range map[[2]string]error{
		{"team", "home"}: records.ErrExists, {"team", "team/in"}: records.ErrInvalid, {"team", "team/"}: records.ErrInvalid,
		{"team", "a\nb"}: records.ErrInvalid, {"tea", "x"}: records.ErrNotFound, {"", "x"}: records.ErrNotFound,
	} {
		if draft, err := edit.MoveFolder(d.State, d.Now, d.Random, move[0], move[1]); !errors.Is(err, want) || len(draft.Bodies) > 0 {
			t.Errorf("moving %q gave %v, want %v", move, err, want)
		}
	}
}

func TestFolderIsDeletedAsOneEdit(t *testing.T) {
	d := folders(t)
	before := d.Paths(false)
	made := d.Save(edit.DeleteFolder(d.State, d.Now, d.Random, "team"))
	recordstest.Equal(t, "paths", d.Paths(false), []string{"home/a", "team", "teamster"})
	recordstest.Equal(t, "again", errors.Is(recordstest.Second(edit.DeleteFolder(d.State, d.Now, d.Random, "team")), records.ErrNotFound), true)
	d.Undo(made)
	recordstest.Equal(t, "paths after undo", d.Paths(false), before)
}
