// Package serverlist reads, signs and ranks the list of relays and mailboxes
// that a vault may use. It does no I/O.
package serverlist

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"time"

	"keystead.example/keystead/internal/proto/wire"
)

// Version is the latest version of the file format. A list that needs nothing of it is written as version 1.
const Version = 2

// Limits of a list. It is stored in the vault's history, so it must stay small.
const (
	MaxSize    = 512 << 10
	MaxServers = 2000 // relays and mailboxes together
	maxText    = 255  // an address, operator or token
	// MaxWritten bounds a list in a vault. Earlier releases added spaces to one that had MaxSize, and this is the most that they could sign.
	MaxWritten = 640 << 10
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
}

// SerialAt returns the serial for an edition made at t.
func SerialAt(t time.Time) uint64 { return uint64(max(t.UnixMilli(), 0)) }

type file struct {
	Version   int     `json:"version"`
	Serial    uint64  `json:"serial"`
	Publisher string  `json:"publisher"`
	Signature string  `json:"signature"`
	Relays    []entry `json:"relays"`
	Mailboxes []entry `json:"mailboxes"`

	URL        string          `json:"url"`
	Refresh    string          `json:"refresh"`
	Succession []handoverEntry `json:"succession"`
}

// Parse reads a list and, if it names a publisher, verifies the signature.
func Parse(data []byte) (*List, error) {
	l, err := parseSigned(data, MaxSize)
	// Marshal adds defaults, and spells out what is not UTF-8.
	if err == nil && len(data) > MaxSize/4 && len(l.Marshal()) > MaxSize {
		return nil, fmt.Errorf("server list: larger than %d KiB once its defaults are filled in", MaxSize>>10)
	}
	return l, err
}

// ParseWritten is Parse for what Marshal has returned, in this release or an earlier one.
func ParseWritten(data []byte) (*List, error) { return parseSigned(data, MaxWritten) }

func parseSigned(data []byte, limit int) (*List, error) {
	l, err := parse(data, limit)
	if err != nil {
		return nil, fmt.Errorf("server list: %w", err)
	}
	if l.Signed() && !l.verify() {
		return nil, ErrSignature
	}
	return l, nil
}

// ParseDraft reads a list that is about to be signed, dropping any earlier
// publisher and signature, which an edit will have broken.
func ParseDraft(data []byte) (*List, error) {
	l, err := parse(data, MaxSize)
	if err != nil {
		return nil, fmt.Errorf("server list: %w", err)
	}
	l.Publisher, l.Signature = wire.Key{}, [64]byte{}
	return l, nil
}

func parse(data []byte, limit int) (*List, error) {
	if len(data) > limit {
		return nil, fmt.Errorf("larger than %d KiB", limit>>10)
	}
	if bytes.HasPrefix(data, []byte{0xff, 0xfe}) || bytes.HasPrefix(data, []byte{0xfe, 0xff}) {
		return nil, errors.New("the file is in UTF-16; save it as UTF-8")
	}
	data = bytes.TrimPrefix(data, []byte(byteOrderMark))
	text := source(data)
	var f file
	dec := json.NewDecoder(bytes.NewReader(data))
	dec.DisallowUnknownFields()
	err := dec.Decode(&f)
	switch {
	case f.Version > Version: // before err, since a newer version may add fields
		return nil, fmt.Errorf("version %d needs a newer keystead", f.Version)
	case err != nil:
		return nil, text.explain(err)
	case f.Version < 1:
		return nil, text.errorIn(errors.New(`needs "version": 1`), "version")
	case len(f.Relays)+len(f.Mailboxes) > MaxServers:
		return nil, fmt.Errorf("more than %d servers", MaxServers)
	}
	if _, err := dec.Token(); !errors.Is(err, io.EOF) {
		return nil, text.errorAt(dec.InputOffset(), errors.New("unexpected text after the list"))
	}
	l := &List{Serial: f.Serial}
	if f.Publisher != "" || f.Signature != "" {
		if l.Publisher, err = ParseKey(f.Publisher); err != nil {
			return nil, text.errorIn(fmt.Errorf("publisher: %w", err), "publisher")
		}
		if err := decodeHex(l.Signature[:], f.Signature); err != nil {
			return nil, text.errorIn(fmt.Errorf("signature: %w", err), "signature")
		}
	}
	if l.Relays, err = text.servers("relays", wire.Relay, f.Relays); err != nil {
		return nil, err
	}
	if l.Mailboxes, err = text.servers("mailboxes", wire.Mailbox, f.Mailboxes); err != nil {
		return nil, err
	}
	return l, l.readEdition(&f, text)
}

func (s source) servers(field string, role wire.Role, entries []entry) ([]wire.Server, error) {
	if len(entries) == 0 {
		return nil, nil
	}
	out := make([]wire.Server, len(entries))
	seen := make(map[wire.Key]int, len(entries))
	for i, e := range entries {
		server, err := e.server()
		if err != nil {
			return nil, s.errorIn(fmt.Errorf("%s %d: %w", role, i+1, err), field, strconv.Itoa(i))
		}
		if first, dup := seen[server.Key]; dup {
			return nil, s.errorIn(fmt.Errorf("%s %d has the same key as %s %d", role, i+1, role, first), field, strconv.Itoa(i))
		}
		out[i], seen[server.Key] = server, i+1
	}
	return out, nil
}

// Marshal returns the list as a file, one server to a line. If that would pass MaxSize, it leaves out all spaces.
func (l *List) Marshal() []byte {
	lines := l.lines()
	var compact bytes.Buffer
	if len(lines) <= MaxSize || json.Compact(&compact, lines) != nil {
		return lines
	}
	return compact.Bytes()
}

func (l *List) lines() []byte {
	version := 1
	if l.needsVersion2() {
		version = 2
	}
	b := fmt.Appendf(nil, "{\n  \"version\": %d,\n  \"serial\": %d,\n", version, l.Serial)
	if l.URL != "" {
		b = fmt.Appendf(b, "  \"url\": %s,\n", marshal(l.URL))
	}
	if l.Refresh != 0 {
		b = fmt.Appendf(b, "  \"refresh\": \"%v\",\n", l.Refresh)
	}
	if l.Succession != nil {
		var entries []handoverEntry
		for _, h := range l.Succession {
			entries = append(entries, handoverEntry{hex.EncodeToString(h.Key[:]), hex.EncodeToString(h.Signature[:])})
		}
		b = fmt.Appendf(b, "  \"succession\": %s,\n", marshal(entries))
	}
	if l.Signed() {
		b = fmt.Appendf(b, "  \"publisher\": \"%x\",\n  \"signature\": \"%x\",\n", l.Publisher, l.Signature)
	}
	b = l.appendServers(append(b, `  "relays": `...), l.Relays)
	b = l.appendServers(append(b, ",\n  \"mailboxes\": "...), l.Mailboxes)
	return append(b, "\n}\n"...)
}

func (l *List) appendServers(b []byte, servers []wire.Server) []byte {
	if len(servers) == 0 {
		return append(b, "[]"...)
	}
	separator := "[\n    "
	for _, s := range servers {
		b = append(append(b, separator...), marshal(entryOf(s, slices.Contains(l.Retiring, s.Key)))...)
		separator = ",\n    "
	}
	return append(b, "\n  ]"...)
}
