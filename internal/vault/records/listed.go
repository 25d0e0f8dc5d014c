package records

import (
	"strings"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records/codec"
	"keystead.example/keystead/internal/vault/site"
)

// A compressed size may confirm a guess of what went in. So this file names all that may enter a compressor: framing,
// and the paths, user names and hosts that listings show unmasked. Whatever it does not know stays out. So do hashes,
// some of which follow from secrets.

// MostCompressed is the largest snapshot or edit that is compressed: about 10,000 records. Compression halves what a new device
// fetches, but each process that opens the vault must inflate it all, which at 30,000 records adds 20 ms to an autofill's 90.
// Raise it if first syncs matter more than that. See journal/compressing-bulk.md.
const MostCompressed = 3 << 20

// leastBulk is how many changes make a body one of many records, and no single edit.
const leastBulk = 16

// ListedInBody returns the parts of a body that may be compressed, which for a single edit is none.
func ListedInBody(body []byte) []crypt.Span {
	parsed, ok := codec.ParseBody(body)
	if !ok || len(parsed.Changes) < leastBulk {
		return nil
	}
	l, families := newLister(body), map[codec.Family]bool{}
	l.secret(codec.BodyStart)
	for len(l.Rest) > 0 {
		if l.Uvarint(); codec.IsBare(parsed.Kind) {
			l.secret(codec.IDSize)
		}
		families[l.change()] = true
	}
	if len(families) < leastBulk {
		return nil
	}
	return l.finish()
}

// Listed returns the parts of the piece that may be compressed.
func (p *Piece) Listed() []crypt.Span {
	l := newLister(p.Data)
	if l.Byte() != codec.Version {
		return nil
	}
	l.Uvarint()
	l.secret(l.Count(codec.IDSize) * codec.IDSize)
	for range l.Count(codec.HashSize) {
		l.source()
	}
	for range l.Count(codec.IDSize) {
		l.secret(codec.IDSize)
		l.Uvarint()
		marks := l.at()
		readMarks(&l.Reader, new(Change))
		l.hide(marks+1, l.at())
		l.Uvarint()
		l.Uvarint()
		l.change()
	}
	return l.finish()
}

// lister lists what it reads, but for what it is told to hide.
type lister struct {
	codec.Reader
	size, from int
	spans      []crypt.Span
}

func newLister(data []byte) *lister {
	return &lister{Reader: codec.Reader{Rest: data}, size: len(data)}
}

func (l *lister) at() int { return l.size - len(l.Rest) }

func (l *lister) hide(start, end int) {
	if start < end {
		l.spans, l.from = append(l.spans, crypt.Span{Start: l.from, End: start}), end
	}
}

// secret reads bytes that must stay out.
func (l *lister) secret(n int) []byte {
	l.hide(l.at(), l.at()+n)
	return l.Take(n)
}

// finish lists nothing of data that was not as expected.
func (l *lister) finish() []crypt.Span {
	if l.Bad || len(l.Rest) > 0 {
		return nil
	}
	return append(l.spans, crypt.Span{Start: l.from, End: l.size})
}

func (l *lister) source() {
	l.Take(len(format.DeviceID{}))
	l.Uvarint()
	l.secret(codec.HashSize)
	l.Varint()
	l.secret(8)
	standing := l.at()
	readStanding(&l.Reader, Source{})
	l.hide(standing+1, l.at())
}

func (l *lister) change() codec.Family {
	start := l.at()
	h := l.Header()
	l.hide(start, start+4) // The family is a hash.
	l.hide(l.at()-1-len(h.Parents), l.at()-1)
	for range h.Count {
		flags := l.Byte()
		if flags == codec.WriteBlank {
			continue
		}
		l.Uvarint()
		key := l.List(1)
		if len(key) > 0 && !commonKeys[string(key)] {
			l.hide(l.at()-len(key)+1, l.at()) // The owner chose what follows the tag.
		}
		value := l.List(1)
		l.hide(l.at()-len(value)+listedOf(string(key), value), l.at())
		if flags&codec.WriteChunks != 0 {
			l.secret(l.Count(codec.HashSize) * codec.HashSize)
		}
	}
	return codec.FamilyOf(h.Record)
}

// commonKeys are the names of fields that are the product's own, and so are framing.
var commonKeys = map[string]bool{"fpassword": true, "fusername": true, "femail": true, "furl": true, "fnotes": true, "ftotp": true, "ftitle": true}

// listedOf returns how many of a value's first bytes are listed.
func listedOf(key string, value []byte) int {
	switch key {
	case codec.KeyPath, codec.KeyState, codec.KeyCreated:
		return len(value)
	case codec.KeySource: // It is framing up to the other product's name for the item.
		if r := (codec.Reader{Rest: value[min(len(value), codec.SourceItemAt):]}); len(r.List(1)) > 0 {
			r.Uvarint()
			return len(value) - len(r.Rest)
		}
	case "fusername", "femail":
		if user := string(value); (Record{User: user}).Login() == user && !site.IsToken(user) {
			return len(user)
		}
	case "furl":
		address := string(value)
		host := Record{Address: address}.Site()
		for _, scheme := range []string{"https://", "http://", ""} {
			if host != "" && strings.HasPrefix(address, scheme+host) {
				return len(scheme) + len(host)
			}
		}
	}
	return 0
}
