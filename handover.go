package keystead

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/core"
)

// handOverWait is how long each side of a pairing waits for the other's part in a hand-over. Past
// that it completes with the next sync, and is announced like a pairing.
const handOverWait = 30 * time.Second

// HandOver is what a folder held, and the vault lacked, when it was paired again.
type HandOver struct {
	// Authors has an entry for each device that wrote some of it.
	Authors []Brought `json:"authors"`
}

// String puts the counts into words.
func (h HandOver) String() string {
	return cmp.Or(strings.Join(mapped(h.Authors, Brought.String), ", "), "no edit that the vault lacked")
}

// Brought counts the edits of one device in a HandOver.
type Brought struct {
	Device   string `json:"device"`
	DeviceID string `json:"device_id"`
	Edits    int    `json:"edits"`
	// Held counts those of them that take effect only if they are accepted. See Vault.Held.
	Held int `json:"held"`
}

// String puts the counts into words.
func (b Brought) String() string {
	text := fmt.Sprintf("%s by %q", counted(b.Edits, "edit"), b.Device)
	switch b.Held {
	case 0:
		return text + " (applied)"
	case b.Edits:
		return text + " (held)"
	}
	return fmt.Sprintf("%s (%d held)", text, b.Held)
}

func counted(n int, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return fmt.Sprint(n, " ", noun)
}

// handedOver returns what a device brought when it was paired, or nil if that is not known yet.
func handedOver(c *core.Core, id format.DeviceID) *HandOver {
	all, done := c.Replica.Carried.HandedOver(id)
	if !done {
		return nil
	}
	return &HandOver{mapped(all, func(b format.Brought) Brought {
		return Brought{Device: c.Replica.Carried.NameOf(b.Author), DeviceID: b.Author.String(), Edits: int(b.Edits), Held: int(b.Held)}
	})}
}

// awaitHandOver waits a while for a device's hand-over and then for done, and returns what it brought, or nil.
func (v *Vault) awaitHandOver(ctx context.Context, id format.DeviceID, done func(*core.Core) bool) (h *HandOver) {
	ctx, cancel := context.WithTimeout(ctx, handOverWait)
	defer cancel()
	_ = v.await(ctx, func(c *core.Core) bool { // The pairing stands either way.
		h = handedOver(c, id)
		return h != nil && done(c)
	})
	return h
}
