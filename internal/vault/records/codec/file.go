package codec

import (
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/bits"

	"golang.org/x/crypto/chacha20poly1305"

	"keystead.example/keystead/internal/proto/format"
)

const (
	fileValueSize = chacha20poly1305.KeySize + HashSize + 8
	// MinPadded is the size that all smaller chunks appear to have.
	MinPadded = 1 << 10
)

var errChunk = errors.New("the attachment is damaged")

// File is what a record holds of an attachment. The contents are in the chunks.
type File struct {
	Key    [chacha20poly1305.KeySize]byte
	Digest format.Hash // of the contents
	Size   int64
	Chunks []format.Hash
	// Copies are the same contents as other devices attached them, each with its own key and chunks.
	Copies []File
}

func (f File) Cell(name string) Cell {
	c := Cell{Flags: WriteChunks, Key: string(TagFile) + name, Value: string(f.Key[:]) + string(f.Digest[:]) + NumberValue(uint64(f.Size))}
	for _, id := range f.Chunks {
		c.Chunks = append(c.Chunks, id[:]...)
	}
	return c
}

// FileOf decodes all of a file but its chunks. A later version may append to the value.
func FileOf(c Cell) (f File) {
	rest := c.Value[copy(f.Key[:], c.Value):]
	f.Size = int64(Number(rest[copy(f.Digest[:], rest):]))
	return f
}

// WholeFile is FileOf with the chunks.
func WholeFile(c Cell) File {
	f := FileOf(c)
	f.Chunks = c.AppendChunks(nil)
	return f
}

// ValidFile reports whether a write is an attachment whose chunks match its size.
func ValidFile(c Cell) bool {
	if len(c.Value) < fileValueSize {
		return false
	}
	size := FileOf(c).Size
	return size >= 0 && size <= MaxFile && int64(len(c.Chunks)/HashSize) == (size+format.ChunkSize-1)/format.ChunkSize
}

func (f File) aead() cipher.AEAD {
	aead, err := chacha20poly1305.New(f.Key[:])
	if err != nil {
		panic(err) // the key has the right size
	}
	return aead
}

// chunkNonce numbers the chunks. A key seals one file only, so none repeats.
func chunkNonce(i int) []byte {
	return binary.BigEndian.AppendUint64(make([]byte, chacha20poly1305.NonceSize-8, chacha20poly1305.NonceSize), uint64(i))
}

// Seal encrypts what r holds under a new key and passes each chunk to store, which may
// keep it. A chunk's ID is its SHA-256.
func Seal(r, random io.Reader, store func(chunk []byte) error) (File, error) {
	var f File
	if _, err := io.ReadFull(random, f.Key[:]); err != nil {
		return File{}, err
	}
	aead, sum := f.aead(), sha256.New()
	for {
		plain, err := io.ReadAll(io.LimitReader(r, format.ChunkSize))
		if err != nil {
			return File{}, err
		}
		n := len(plain)
		if f.Size += int64(n); f.Size > MaxFile {
			return File{}, fmt.Errorf("%w attachment: it is larger than %d MiB", ErrInvalid, MaxFile>>20)
		}
		if n > 0 {
			sum.Write(plain)
			padded := max(MinPadded, 1<<bits.Len(uint(n-1)))
			chunk := make([]byte, padded, padded+aead.Overhead())
			copy(chunk, plain)
			chunk = aead.Seal(chunk[:0], chunkNonce(len(f.Chunks)), chunk, nil)
			f.Chunks = append(f.Chunks, sha256.Sum256(chunk))
			if err := store(chunk); err != nil {
				return File{}, err
			}
		}
		if n < format.ChunkSize {
			f.Digest = format.Hash(sum.Sum(nil))
			return f, nil
		}
	}
}

// Open writes the file's contents to w, each chunk after it has been verified.
func (f File) Open(w io.Writer, load func(id format.Hash) ([]byte, error)) error {
	var buf []byte
	for i := range f.Chunks {
		plain, err := f.openChunk(buf, i, load)
		for rest := f.Copies; err != nil && len(rest) > 0; rest = rest[1:] {
			if other, failed := rest[0].openChunk(buf, i, load); failed == nil {
				plain, err = other, nil
			}
		}
		if err != nil {
			return err
		}
		if _, err := w.Write(plain); err != nil {
			return err
		}
		buf = plain
	}
	return nil
}

func (f File) openChunk(buf []byte, i int, load func(id format.Hash) ([]byte, error)) ([]byte, error) {
	chunk, err := load(f.Chunks[i])
	if err != nil {
		return nil, err
	}
	n := min(f.Size-int64(i)*format.ChunkSize, format.ChunkSize)
	plain, err := f.aead().Open(buf[:0], chunkNonce(i), chunk, nil)
	if err != nil || int64(len(plain)) < n || sha256.Sum256(chunk) != f.Chunks[i] {
		return nil, errChunk
	}
	return plain[:n], nil
}
