package records

import (
	"errors"
	"testing"
)

func folders(t *testing.T) *device {
	d := newDevice(t, 1)
	for _, path := range []string{"team", "team/a", "team/gone", "team/team/a", "teamster", "home/a"} {
		d.set(path, "password", path)
	}
	d.remove("team/gone")
	return d
}

func TestFolderMovesAsOneEdit(t *testing.T) {
	d := folders(t)
	before := d.Paths(true)
	edit := d.save(d.MoveFolder(d.now, d.random, "team/", "job"))
	equal(t, "paths", d.Paths(true), []string{"home/a", "job/a", "job/team/a", "team", "team/gone", "teamster"})
	d.undo(edit)
	equal(t, "paths after undo", d.Paths(true), before)

	// One record takes the path that another leaves.
	d.save(d.MoveFolder(d.now, d.random, "team", ""))
	d.want("a", "password", "team/a")
	d.want("team/a", "password", "team/team/a")
	d.wantCounts(5, 0, 0)
}

func TestFolderThatCannotMoveWholeStays(t *testing.T) {
	d := folders(t)
	for move, want := range map[[2]string]error{
		{"team", "home"}: ErrExists, {"team", "team/in"}: ErrInvalid, {"team", "team/"}: ErrInvalid,
		{"team", "a\nb"}: ErrInvalid, {"tea", "x"}: ErrNotFound, {"", "x"}: ErrNotFound,
	} {
		if draft, err := d.MoveFolder(d.now, d.random, move[0], move[1]); !errors.Is(err, want) || len(draft.Bodies) > 0 {
			t.Errorf("moving %q gave %v, want %v", move, err, want)
		}
	}
}

func TestFolderIsDeletedAsOneEdit(t *testing.T) {
	d := folders(t)
	before := d.Paths(false)
	edit := d.save(d.DeleteFolder(d.now, d.random, "team"))
	equal(t, "paths", d.Paths(false), []string{"home/a", "team", "teamster"})
	equal(t, "again", errors.Is(second(d.DeleteFolder(d.now, d.random, "team")), ErrNotFound), true)
	d.undo(edit)
	equal(t, "paths after undo", d.Paths(false), before)
}
