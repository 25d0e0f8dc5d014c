package records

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
	fileValueSize = chacha20poly1305.KeySize + hashSize + 8
	// minPadded is the size that all smaller chunks appear to have.
	minPadded = 1 << 10
)

var errChunk = errors.New("the attachment is damaged")

// File is what a record holds of an attachment. The contents are in the chunks.
type File struct {
	Key    [chacha20poly1305.KeySize]byte
	Digest format.Hash // of the contents
	Size   int64
	Chunks []format.Hash
	// copies are the same contents as other devices attached them, each with its own key and chunks.
	copies []File
}

func (f File) cell(name string) cell {
	c := cell{flags: writeChunks, key: string(tagFile) + name, value: string(f.Key[:]) + string(f.Digest[:]) + numberValue(uint64(f.Size))}
	for _, id := range f.Chunks {
		c.chunks = append(c.chunks, id[:]...)
	}
	return c
}

// fileOf decodes all of a file but its chunks. A later version may append to the value.
func fileOf(c cell) (f File) {
	rest := c.value[copy(f.Key[:], c.value):]
	f.Size = int64(number(rest[copy(f.Digest[:], rest):]))
	return f
}

func wholeFile(c cell) File {
	f := fileOf(c)
	f.Chunks = c.appendChunks(nil)
	return f
}

// file returns one of an attachment's concurrent values. Those that are equal to it are no conflict, and nobody
// chooses between them, so any of them may supply a chunk that has been lost.
func (h heads) file(w write) File {
	f := wholeFile(w.cell)
	for _, other := range h {
		if other.value != w.value && other.same(w.cell) && fileOf(other.cell).Size == f.Size {
			f.copies = append(f.copies, wholeFile(other.cell))
		}
	}
	return f
}

func validFile(c cell) bool {
	if len(c.value) < fileValueSize {
		return false
	}
	size := fileOf(c).Size
	return size >= 0 && size <= MaxFile && int64(len(c.chunks)/hashSize) == (size+format.ChunkSize-1)/format.ChunkSize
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
			padded := max(minPadded, 1<<bits.Len(uint(n-1)))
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
		for rest := f.copies; err != nil && len(rest) > 0; rest = rest[1:] {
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
