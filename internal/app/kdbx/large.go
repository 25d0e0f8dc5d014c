package kdbx

import (
	"bytes"
	"compress/gzip"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"

	"golang.org/x/crypto/chacha20"
)

// maxBlock bounds a block of a database that is read as a stream. Programs write 1 MiB.
const maxBlock = 64 << 20

// CanStream reports whether OpenStream reads this kind of database, which is the kind that Keystead writes.
func (f *File) CanStream() bool { return f.Major == 4 && f.cipher() == cipherChaCha20 }

// OpenStream is Open for a database whose attachments do not fit in memory. Parse was given only its start, and rest
// is what follows that. Each attachment goes to setAside, and the database has what that returns in its place.
func (f *File) OpenStream(rest io.Reader, password, keyFile []byte, limits Limits, setAside func(io.Reader) ([]byte, error)) (*Database, error) {
	var content io.Reader
	err := f.withKey(password, keyFile, func(derived []byte) error {
		mac, body, err := f.checkKey4(derived)
		if err != nil {
			return err
		}
		stream, err := chacha20.NewUnauthenticatedCipher(sum256(f.fields[fieldMasterSeed], derived), f.fields[fieldIV])
		content = cipher.StreamReader{S: stream, R: &blocks{from: io.MultiReader(bytes.NewReader(body), rest), mac: mac}}
		return err
	})
	if err != nil {
		return nil, err
	}
	unpacked := content
	if littleEndian(f.fields[fieldCompression]) != 0 {
		z, err := gzip.NewReader(content)
		if err != nil {
			return nil, damaged(err)
		}
		z.Multistream(false) // padding may follow
		unpacked = z
	}
	small, err := withoutFiles(unpacked, limits, setAside)
	if err == nil {
		_, err = io.Copy(io.Discard, content) // Only the last block shows that the file is whole.
	}
	if err != nil {
		return nil, damaged(err)
	}
	return f.parse(small, limits)
}

// damaged tells content that ends early or does not unpack from a failure to read or write.
func damaged(err error) error {
	for _, kind := range []error{io.EOF, io.ErrUnexpectedEOF, gzip.ErrHeader, gzip.ErrChecksum} {
		if errors.Is(err, kind) {
			return ErrDamaged
		}
	}
	return err
}

// blocks reads the encrypted content of KDBX 4. It gives nothing of a block before it has checked its MAC.
type blocks struct {
	from  io.Reader
	mac   blockMAC
	index uint64
	block bytes.Buffer
	ended bool
}

func (b *blocks) Read(p []byte) (int, error) {
	if b.block.Len() == 0 && !b.ended {
		if err := b.next(); err != nil {
			b.block.Reset()
			return 0, damaged(err)
		}
	}
	return b.block.Read(p)
}

func (b *blocks) next() error {
	var start [sha256.Size + 4]byte
	if _, err := io.ReadFull(b.from, start[:]); err != nil {
		return err
	}
	size := int64(binary.LittleEndian.Uint32(start[sha256.Size:]))
	if size > maxBlock {
		return ErrDamaged
	}
	if _, err := io.CopyN(&b.block, b.from, size); err != nil {
		return err
	}
	if !b.mac.seals(start[:sha256.Size], b.index, b.block.Bytes()) {
		return ErrDamaged
	}
	b.index, b.ended = b.index+1, size == 0
	return nil
}

// withoutFiles returns the inner header and the XML, with what setAside gives in the place of each attachment.
func withoutFiles(content io.Reader, limits Limits, setAside func(io.Reader) ([]byte, error)) ([]byte, error) {
	var out bytes.Buffer
	for files, id := 0, byte(innerFile); id != innerEnd; {
		var start [5]byte
		if _, err := io.ReadFull(content, start[:]); err != nil {
			return nil, err
		}
		id = start[0]
		value := &io.LimitedReader{R: content, N: int64(binary.LittleEndian.Uint32(start[1:]))}
		var data []byte
		var err error
		switch {
		case id == innerFile && files == limits.Files, id != innerFile && value.N > int64(limits.Size-out.Len()):
			return nil, ErrTooBig
		case id == innerFile:
			if _, err = io.CopyN(io.Discard, value, 1); err == nil { // a byte of flags
				data, err = setAside(value)
			}
			data, files = append([]byte{0}, data...), files+1
		default:
			data, err = io.ReadAll(value)
		}
		if err != nil {
			return nil, err
		} else if value.N > 0 {
			return nil, ErrDamaged
		}
		out.Write(append(binary.LittleEndian.AppendUint32([]byte{id}, uint32(len(data))), data...))
	}
	if _, err := out.ReadFrom(io.LimitReader(content, int64(limits.Size-out.Len())+1)); err != nil {
		return nil, err
	} else if out.Len() > limits.Size {
		return nil, ErrTooBig
	}
	return out.Bytes(), nil
}
