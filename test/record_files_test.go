package keystead_test

import (
	"bytes"
	"io"
	"testing"

	"keystead.example/keystead/internal/labhook"
)

// brokenReader calls itself, and then fails.
type brokenReader func()

func (r brokenReader) Read([]byte) (int, error) {
	r()
	return 0, io.ErrClosedPipe
}

func TestUnfinishedAttachmentLeavesNoChunks(t *testing.T) {
	for _, killed := range []bool{false, true} {
		subtest(t, map[bool]string{false: "failed", true: "killed"}[killed], func(t *testing.T) {
			w := newWorld(t, 0, 0)
			d, kept := w.create("only"), noise(1000)
			w.set(d, "bank", "one")
			_, err := d.Attach("bank", "file", bytes.NewReader(kept))
			w.ok(err)
			end := func() {}
			if killed {
				end = d.hooks.Crash
			}
			if _, err := d.Attach("bank", "file", io.MultiReader(bytes.NewReader(noise(9<<20)), brokenReader(end))); err == nil {
				t.Fatal("half a file was attached")
			}
			if killed {
				w.reopen(d)
			}
			chunks := 0
			d.hooks.OnOpen = func(c labhook.Commit) { chunks = len(c.Chunks) }
			if w.reopen(d); chunks != 1 {
				t.Errorf("the store has %d chunks, want the earlier attachment's one", chunks)
			}
			w.expectFile(d, "bank", kept)
		})
	}
}
