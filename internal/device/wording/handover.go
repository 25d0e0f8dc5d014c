package wording

import (
	"cmp"
	"fmt"
	"strings"

	"keystead.example/keystead/internal/lists"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/core"
)

// HandOver is what a folder held, and the vault lacked, when it was paired again.
type HandOver struct{ Authors []Brought }

// String puts the counts into words.
func (h HandOver) String() string {
	return cmp.Or(strings.Join(lists.Map(h.Authors, Brought.String), ", "), "no edit that the vault lacked")
}

// Brought counts the edits of one device in a HandOver. It is converted to the library's type of that name.
type Brought struct {
	Device, DeviceID string
	Edits, Held      int
}

// String puts the counts into words.
func (b Brought) String() string {
	text := fmt.Sprintf("%s by %q", Counted(b.Edits, "edit"), b.Device)
	switch b.Held {
	case 0:
		return text + " (applied)"
	case b.Edits:
		return text + " (held)"
	}
	return fmt.Sprintf("%s (%d held)", text, b.Held)
}

// HandedOver returns what a device brought when it was paired, or nil if that is not known yet.
func HandedOver(c *core.Core, id format.DeviceID) *HandOver {
	all, done := c.Replica.Carried.HandedOver(id)
	if !done {
		return nil
	}
	return &HandOver{lists.Map(all, func(b format.Brought) Brought {
		return Brought{Device: c.Replica.Carried.NameOf(b.Author), DeviceID: b.Author.String(), Edits: int(b.Edits), Held: int(b.Held)}
	})}
}

// Counted gives a number with its noun, as in "2 edits".
func Counted(n int, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return fmt.Sprint(n, " ", noun)
}
