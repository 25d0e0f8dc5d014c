package keystead_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"testing"
	"time"

	"keystead.example/keystead/internal/knownbug"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server"
	"keystead.example/keystead/internal/server/servercmd"
)

// limitedWorld has a relay, and a mailbox that passes so many bytes a second. Zero is no limit.
func limitedWorld(t *testing.T, rate int64) *world {
	w := newWorld(t, 0, 0)
	box := w.serveWith(servercmd.Options{Role: wire.Mailbox, Limits: server.Limits{ByteRate: rate}})
	w.list = (&serverlist.List{Serial: 1, Relays: []wire.Server{w.serve(wire.Relay)}, Mailboxes: []wire.Server{box}}).Marshal()
	return w
}

func TestAnUploadGetsAThirdOfAMailboxesRate(t *testing.T) {
	for rate, size := range map[int64]int{77_000: 1_000_000, 10_000: 600_000} {
		subtest(t, fmt.Sprint(rate), func(t *testing.T) {
			patience := 3 * time.Second * time.Duration(size) / time.Duration(rate)
			leaveAFile := func(w *world) error {
				laptop, phone := w.takingTurns()
				w.ok(phone.Close())
				w.set(laptop, "bank", "one")
				_, err := laptop.Attach("bank", "file", bytes.NewReader(noise(size)))
				w.ok(err)
				takeTurn := func(d *device) {
					ctx, cancel := context.WithTimeout(t.Context(), patience)
					defer cancel()
					t.Log(d.Sync(ctx)) // Only the file's arrival is judged.
				}
				takeTurn(laptop)
				w.ok(laptop.Close())
				w.reopen(phone)
				takeTurn(phone)
				w.expect(phone, "bank", "one")
				return phone.ReadAttachment("bank", "file", io.Discard)
			}
			if err := leaveAFile(limitedWorld(t, 0)); err != nil {
				t.Fatalf("with no limit: %v", err)
			}
			knownbug.Shows(t, "a-rate-limit-starves-an-upload", leaveAFile(limitedWorld(t, rate)))
		})
	}
}
