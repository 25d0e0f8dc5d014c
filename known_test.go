package keystead_test

import (
	"bytes"
	"io"
	"testing"

	"keystead.example/keystead/internal/knownbug"
	"keystead.example/keystead/internal/kv"
)

func TestARottedChunkIsFetchedAgainFromAPeer(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 0)
	all := w.fleet(2)
	d := all[1]
	w.set(all[0], "scans", "x")
	_, err := all[0].Attach("scans", "file", bytes.NewReader(noise(1000)))
	w.ok(err)
	w.converge(all...)
	w.ok(d.Close())
	w.rewrite(d, kv.Chunks, func(value []byte) []byte { value[len(value)/2] ^= 1; return value })
	w.openLocked(d)
	w.ok(d.Unlock(passphrase))
	if d.ReadAttachment("scans", "file", io.Discard) == nil {
		t.Fatal("the damage goes unnoticed")
	}
	w.converge(connect(all...)...)
	w.ok(all[0].ReadAttachment("scans", "file", io.Discard))
	knownbug.Shows(t, "L7-a-rotted-chunk-is-not-fetched-again", d.ReadAttachment("scans", "file", io.Discard))
}
