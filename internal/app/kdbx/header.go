// Package kdbx reads KeePass 2 databases, KDBX 2.0 to 4.1, and their XML exports.
//
// It is strict about what protects the values (checksums, MACs, limits) and lenient
// about the rest, since a dozen programs write the format, each in its own way.
package kdbx

import (
	"bytes"
	"encoding/binary"
	"errors"
)

// Magic starts every KeePass database, of version 1 too.
const Magic = "\x03\xd9\xa2\x9a"

const magic2 = Magic + "\x67\xfb\x4b\xb5"

// Errors that a caller can act on. No error of this package quotes the content.
var (
	ErrDamaged  = errors.New("the KeePass database is damaged or cut short")
	ErrWrongKey = errors.New("wrong password or key file")
	ErrTooBig   = errors.New("the KeePass database unpacks to too much")
	ErrTooDeep  = errors.New("the KeePass database is nested too deep")
)

// The fields of the outer header.
const (
	fieldEnd         = 0
	fieldCipher      = 2
	fieldCompression = 3
	fieldMasterSeed  = 4
	fieldAESSeed     = 5 // before KDBX 4
	fieldAESRounds   = 6 // before KDBX 4
	fieldIV          = 7
	fieldStreamKey   = 8  // before KDBX 4
	fieldStartBytes  = 9  // before KDBX 4
	fieldStreamID    = 10 // before KDBX 4
	fieldKDF         = 11
)

// File is a database whose header has been read. Check the cost of its KDF before Open.
type File struct {
	Major, Minor int
	KDF          KDF

	fields map[byte][]byte
	header []byte // as it was written, for the checksums
	body   []byte
}

// Parse reads a database's header, which needs no key.
func Parse(data []byte) (*File, error) {
	c := &cursor{rest: data}
	switch magic := string(c.take(len(magic2))); {
	case c.short:
		return nil, ErrDamaged
	case magic != magic2:
		return nil, errors.New("this is a KeePass 1 database; open it in KeePassXC and save it as KDBX")
	}
	f := &File{fields: map[byte][]byte{}}
	f.Minor, f.Major = int(c.number(2)), int(c.number(2))
	if f.Major > 4 {
		return nil, errors.New("the database is newer than KDBX 4")
	}
	lengthSize := 2
	if f.Major == 4 {
		lengthSize = 4
	}
	for !c.short {
		id, value := byte(c.number(1)), c.sized(lengthSize)
		if id == fieldEnd {
			break
		}
		f.fields[id] = value
	}
	if c.short {
		return nil, ErrDamaged
	}
	f.header, f.body = data[:len(data)-len(c.rest)], c.rest
	if f.Major == 4 && !bytes.HasPrefix(f.body, sum256(f.header)) {
		return nil, ErrDamaged
	}
	if err := f.checkCipher(); err != nil {
		return nil, err
	}
	var err error
	f.KDF, err = f.readKDF()
	return f, err
}

// cursor reads little-endian data. Once it runs short, it gives only zeros.
type cursor struct {
	rest  []byte
	short bool
}

func (c *cursor) take(n int) []byte {
	if n < 0 || n > len(c.rest) {
		c.rest, c.short = nil, true
		return nil
	}
	taken := c.rest[:n:n]
	c.rest = c.rest[n:]
	return taken
}

func (c *cursor) number(size int) uint64 { return littleEndian(c.take(size)) }

// sized takes a length of so many bytes, and then that much.
func (c *cursor) sized(lengthSize int) []byte { return c.take(int(c.number(lengthSize))) }

// littleEndian reads a number of up to eight bytes.
func littleEndian(b []byte) uint64 {
	var wide [8]byte
	copy(wide[:], b)
	return binary.LittleEndian.Uint64(wide[:])
}
