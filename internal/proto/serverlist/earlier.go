package serverlist

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"

	"keystead.example/keystead/internal/proto/wire"
)

// This file is the form of versions 1 and 2. It is frozen, since vaults hold lists that were signed in it.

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

// needsVersion2 reports whether the list has anything that version 1 could not say.
func (l *List) needsVersion2() bool {
	return l.URL != "" || l.Refresh != 0 || len(l.Retiring) > 0 || l.Succession != nil
}

type handoverEntry struct {
	Key       string `json:"key"`
	Signature string `json:"signature"`
}

// readEdition reads the fields that version 2 added.
func (l *List) readEdition(f *file, text source) error {
	if l.URL = f.URL; f.URL != "" && !validURL(f.URL, false) {
		return text.errorIn(errURL, "url")
	}
	if f.Refresh != "" {
		var err error
		if l.Refresh, err = parseRefresh(f.Refresh); err != nil {
			return text.errorIn(err, "refresh")
		}
	}
	if len(f.Succession) > maxSuccession {
		return text.errorIn(fmt.Errorf("more than %d earlier keys", maxSuccession), "succession")
	}
	for _, e := range f.Succession {
		var h Handover
		var err error
		if h.Key, err = ParseKey(e.Key); err == nil {
			err = decodeHex(h.Signature[:], e.Signature)
		}
		if err != nil {
			return text.errorIn(fmt.Errorf("an earlier key or its signature: %w", err), "succession")
		}
		l.Succession = append(l.Succession, h)
	}
	servers := slices.Concat(l.Relays, l.Mailboxes)
	for i, e := range slices.Concat(f.Relays, f.Mailboxes) {
		if e.Retiring {
			l.Retiring = append(l.Retiring, servers[i].Key)
		}
	}
	if l.needsVersion2() && f.Version < 2 {
		return text.errorIn(errors.New(`url, refresh, retiring and succession need "version": 2`), "version")
	}
	return nil
}

// parseText reads a list of any version. limit bounds one of version 1 or 2.
func parseText(text source, limit int) (*List, error) {
	var f file
	dec := json.NewDecoder(bytes.NewReader(text))
	dec.DisallowUnknownFields()
	err := dec.Decode(&f)
	switch {
	case f.Version > Version: // before err, since a newer version may add fields
		return nil, fmt.Errorf("version %d needs a newer keystead", f.Version)
	case f.Version == Version:
		return parseCurrent(text)
	case len(text) > limit:
		return nil, fmt.Errorf("larger than %d KiB", limit>>10)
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

func (l *List) earlierLines() []byte {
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
	return appendRoles(b, func(role wire.Role) (lines [][]byte) {
		for _, s := range l.Servers(role) {
			lines = append(lines, marshal(entryOf(s, slices.Contains(l.Retiring, s.Key))))
		}
		return lines
	})
}

// signedEarlier encodes the list's meaning, so that reformatting the JSON keeps the signature.
func (l *List) signedEarlier() []byte {
	b := append([]byte("keystead v1 server list\x00"), l.Publisher[:]...)
	b = binary.BigEndian.AppendUint64(b, l.Serial)
	for _, servers := range [][]wire.Server{l.Relays, l.Mailboxes} {
		b = binary.AppendUvarint(b, uint64(len(servers)))
		for _, s := range servers {
			b = append(b, s.Key[:]...)
			for _, text := range [...]string{s.Addr, s.Operator, s.Token} {
				b = append(binary.AppendUvarint(b, uint64(len(text))), text...)
			}
		}
	}
	if !l.needsVersion2() {
		return b
	}
	// All before is prefixed by its length, so this cannot be read as part of a list of version 1.
	b = append(binary.AppendUvarint(b, uint64(len(l.URL))), l.URL...)
	b = binary.BigEndian.AppendUint64(b, uint64(l.Refresh))
	for _, s := range slices.Concat(l.Relays, l.Mailboxes) {
		var retiring byte
		if slices.Contains(l.Retiring, s.Key) {
			retiring = 1
		}
		b = append(b, retiring)
	}
	for _, h := range l.Succession {
		b = append(b, h.Key[:]...)
	}
	return b
}
