package records

import (
	"errors"
	"testing"
)

func folders(t *testing.T) *device {
	d := newDevice(t, 1)
	for _, path := range []string{"work", "work/a", "work/gone", "work/work/a", "workshop", "home/a"} {
		d.set(path, "password", path)
	}
	d.remove("work/gone")
	return d
}

func TestFolderMovesAsOneEdit(t *testing.T) {
	d := folders(t)
	before := d.Paths(true)
	edit := d.save(d.MoveFolder(d.now, d.random, "work/", "job"))
	equal(t, "paths", d.Paths(true), []string{"home/a", "job/a", "job/work/a", "work", "work/gone", "workshop"})
	d.undo(edit)
	equal(t, "paths after undo", d.Paths(true), before)

	// One record takes the path that another leaves.
	d.save(d.MoveFolder(d.now, d.random, "work", ""))
	d.want("a", "password", "work/a")
	d.want("work/a", "password", "work/work/a")
	d.wantCounts(5, 0, 0)
}

func TestFolderThatCannotMoveWholeStays(t *testing.T) {
	d := folders(t)
	for move, want := range map[[2]string]error{
		{"work", "home"}: ErrExists, {"work", "work/in"}: ErrInvalid, {"work", "work/"}: ErrInvalid,
		{"work", "a\nb"}: ErrInvalid, {"wor", "x"}: ErrNotFound, {"", "x"}: ErrNotFound,
	} {
		if draft, err := d.MoveFolder(d.now, d.random, move[0], move[1]); !errors.Is(err, want) || len(draft.Bodies) > 0 {
			t.Errorf("moving %q gave %v, want %v", move, err, want)
		}
	}
}

func TestFolderIsDeletedAsOneEdit(t *testing.T) {
	d := folders(t)
	before := d.Paths(false)
	edit := d.save(d.DeleteFolder(d.now, d.random, "work"))
	equal(t, "paths", d.Paths(false), []string{"home/a", "work", "workshop"})
	equal(t, "again", errors.Is(second(d.DeleteFolder(d.now, d.random, "work")), ErrNotFound), true)
	d.undo(edit)
	equal(t, "paths after undo", d.Paths(false), before)
}
