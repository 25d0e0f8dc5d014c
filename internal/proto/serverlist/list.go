// Package serverlist reads, signs and ranks the list of relays and mailboxes
// that a vault may use. It does no I/O.
package serverlist

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/wire"
)

// Version is the latest version of the file format. A list is written in the lowest that can say it.
const Version = 3

// Limits of a list. It is stored in the vault's history, so it must stay small.
const (
	MaxSize    = 1 << 20
	MaxServers = 2000 // relays and mailboxes together
	maxText    = 255  // an address, operator or token
	// MaxEarlierSize bounds a file of version 1 or 2, and MaxWritten such a list in a vault, to which earlier releases added spaces.
	MaxEarlierSize, MaxWritten = 512 << 10, 640 << 10
)

// byteOrderMark starts the files of some Windows programs.
const byteOrderMark = "\ufeff"

// List is the contents of a servers.json file.
type List struct {
	Publisher wire.Key // zero if unsigned
	Serial    uint64   // rises with each edition; see SerialAt
	Relays    []wire.Server
	Mailboxes []wire.Server
	Signature [64]byte

	// URL is where later editions are published, and Refresh how often to look there, or 0 for the default.
	URL     string
	Refresh time.Duration
	// Retiring lists the servers that are about to stop.
	Retiring []wire.Key
	// Succession leads from the publisher's first key to Publisher.
	Succession []Handover

	// Version is 3 if the list is of that version whatever it says, and otherwise 0.
	Version int
	// Charter is nil unless it names the key that signs editions.
	Charter *Charter
	// Require names features that a reader must have, because they change which servers a vault uses or counts.
	Require []string
	Unknown Unknown

	traits map[post]Traits
}

// Clone returns a copy whose servers, and their traits, can be changed.
func (l *List) Clone() *List {
	c := *l
	c.Relays, c.Mailboxes, c.Retiring, c.traits = slices.Clone(l.Relays), slices.Clone(l.Mailboxes), slices.Clone(l.Retiring), maps.Clone(l.traits)
	return &c
}

// SerialAt returns the serial for an edition made at t.
func SerialAt(t time.Time) uint64 { return uint64(max(t.UnixMilli(), 0)) }

// Parse reads a list and, if it names a publisher, verifies the signature.
func Parse(data []byte) (*List, error) {
	l, err := ParseEdition(data)
	if err != nil {
		return nil, err
	}
	if err := l.usable(nil); err != nil {
		return nil, fmt.Errorf("server list: %w", err)
	}
	return l, nil
}

// ParseEdition is Parse for a list that is only handed on, or has yet to pass MayFollow. It may require anything, and its vouches are not checked.
func ParseEdition(data []byte) (*List, error) {
	l, err := parseSigned(data, MaxEarlierSize)
	if err != nil {
		return nil, err
	}
	// Marshal adds defaults, and spells out what is not UTF-8.
	limit := l.sizeLimit()
	if len(data) <= min(limit, maxPacked)/4 {
		return l, nil
	}
	text := l.Marshal()
	if len(text) > limit {
		return nil, fmt.Errorf("server list: larger than %d KiB once its defaults are filled in", limit>>10)
	}
	if len(text) > maxPacked*7/8 && l.needsVersion3() && len(pack(text)) > maxPacked { // Packing never adds an eighth.
		return nil, fmt.Errorf("server list: larger than %d KiB when compressed", maxPacked>>10)
	}
	return l, nil
}

func (l *List) sizeLimit() int {
	if l.needsVersion3() {
		return MaxSize
	}
	return MaxEarlierSize
}

// usable says why a vault must not take a list in. This release has none of the features that one can require.
func (l *List) usable(known *List) error {
	if len(l.Require) > 0 {
		return fmt.Errorf("it requires %q, which needs a newer keystead", l.Require[0])
	}
	return l.verifyVouches(known)
}

func parseSigned(data []byte, earlierLimit int) (*List, error) {
	l, err := parse(data, earlierLimit)
	if err != nil {
		return nil, fmt.Errorf("server list: %w", err)
	}
	if l.Signed() && !l.verify() {
		return nil, ErrSignature
	}
	if l.Charter != nil {
		if err := l.verifyCharter(); err != nil {
			return nil, err
		}
	}
	return l, nil
}

// ParseDraft reads a list that is about to be signed, dropping any earlier
// publisher and signature, which an edit will have broken.
func ParseDraft(data []byte) (*List, error) {
	l, err := parse(data, MaxEarlierSize)
	if err != nil {
		return nil, fmt.Errorf("server list: %w", err)
	}
	l.Publisher, l.Signature = wire.Key{}, [64]byte{}
	return l, nil
}

func parse(data []byte, earlierLimit int) (*List, error) {
	if len(data) > MaxSize {
		return nil, fmt.Errorf("larger than %d KiB", MaxSize>>10)
	}
	if bytes.HasPrefix(data, []byte{0xff, 0xfe}) || bytes.HasPrefix(data, []byte{0xfe, 0xff}) {
		return nil, errors.New("the file is in UTF-16; save it as UTF-8")
	}
	if bytes.HasPrefix(data, []byte(currentStart)) { // Each start of a device reads some, and need not first look for the version.
		return parseCurrent(data)
	}
	return parseText(bytes.TrimPrefix(data, []byte(byteOrderMark)), earlierLimit)
}

// Marshal returns the list as a file, one server to a line. If that would pass its limit, it leaves out all spaces.
func (l *List) Marshal() []byte {
	lines := l.earlierLines
	if l.needsVersion3() {
		lines = l.currentLines
	}
	text := lines()
	var compact bytes.Buffer
	if len(text) <= l.sizeLimit() || json.Compact(&compact, text) != nil {
		return text
	}
	return compact.Bytes()
}

// appendRoles ends a file with its servers.
func appendRoles(b []byte, lines func(wire.Role) [][]byte) []byte {
	array := func(role wire.Role) []byte {
		if all := lines(role); all != nil {
			return fmt.Appendf(nil, "[\n    %s\n  ]", bytes.Join(all, []byte(",\n    ")))
		}
		return []byte("[]")
	}
	return fmt.Appendf(b, "  \"relays\": %s,\n  \"mailboxes\": %s\n}\n", array(wire.Relay), array(wire.Mailbox))
}
