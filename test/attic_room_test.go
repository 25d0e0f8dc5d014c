package keystead_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
)

func TestWhatIsInTheAtticAheadOfAnErasureNeedsNoRoomAgain(t *testing.T) {
	virtual(t, testWhatIsInTheAtticAheadOfAnErasureNeedsNoRoomAgain)
}

func testWhatIsInTheAtticAheadOfAnErasureNeedsNoRoomAgain(t *testing.T) {
	const values, size = 12, 200 << 10
	w := newWorld(t, 0, 0)
	d := w.create("only")
	var paths []string
	for i := range values {
		paths = append(paths, fmt.Sprint("large", i))
		w.set(d, paths[i], strings.Repeat("x", size))
	}
	d.hooks.DiskSpace = func() (free, total int64) {
		free = reserve/2 + values*size*5/4
		for _, name := range w.atticFiles(d) {
			if info, err := os.Stat(name); err == nil {
				free -= info.Size()
			}
		}
		return free, 64 << 20
	}
	w.reopen(d)
	w.purge(d, paths...)
	w.eventually("the purge is erased", func() bool { return !d.HoldsEdits() })
}
