package importer

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"io"
	"os"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
)

// maxStash bounds the attachments of one file. It is above all that a vault can hold.
const maxStash = 4 << 30

var errStashFull = errors.New("the file's attachments take more than 4 GiB, which no vault can hold")

// Stash holds the attachments of a large file, in a temporary file whose keys are only in memory.
// The entries have each one's SHA-256 in place of its contents.
type Stash struct {
	file   *os.File
	size   int64
	files  map[string]records.File
	chunks map[format.Hash]*io.SectionReader
}

func newStash() (*Stash, error) {
	file, err := os.CreateTemp("", "keystead-import-")
	if err != nil {
		return nil, err
	}
	_ = os.Remove(file.Name()) // So a kill leaves nothing. Windows refuses, and Close does it there.
	return &Stash{file: file, files: map[string]records.File{}, chunks: map[format.Hash]*io.SectionReader{}}, nil
}

// Close deletes the temporary file.
func (s *Stash) Close() {
	_ = s.file.Close()
	_ = os.Remove(s.file.Name())
}

func (s *Stash) add(contents io.Reader) ([]byte, error) {
	f, err := codec.Seal(contents, rand.Reader, func(chunk []byte) error {
		s.chunks[sha256.Sum256(chunk)] = io.NewSectionReader(s.file, s.size, int64(len(chunk)))
		if s.size += int64(len(chunk)); s.size > maxStash {
			return errStashFull
		}
		_, err := s.file.Write(chunk)
		return err
	})
	s.files[string(f.Digest[:])] = f
	return f.Digest[:], err
}

func (s *Stash) chunk(id format.Hash) ([]byte, error) {
	data := make([]byte, s.chunks[id].Size())
	_, err := s.chunks[id].ReadAt(data, 0)
	return data, err
}

// Files returns the attachments of some entries as Vault.ImportStream takes them.
func (s *Stash) Files(entries []keystead.Entry) (sums []keystead.FileSum, contents io.Reader) {
	all := &stashReader{stash: s}
	for _, e := range entries {
		for _, f := range e.Files {
			sum := keystead.FileSum{SHA256: sha256.Sum256(f.Data), Size: int64(len(f.Data))}
			if kept, ok := s.files[string(f.Data)]; ok {
				sum = keystead.FileSum{SHA256: kept.Digest, Size: kept.Size}
			}
			sums, all.next = append(sums, sum), append(all.next, f.Data)
		}
	}
	return sums, all
}

// stashReader reads attachments one after another, with one in memory at a time.
type stashReader struct {
	stash   *Stash
	next    [][]byte
	current bytes.Buffer
}

func (r *stashReader) Read(p []byte) (int, error) {
	for ; r.current.Len() == 0 && len(r.next) > 0; r.next = r.next[1:] {
		f, stashed := r.stash.files[string(r.next[0])]
		if !stashed {
			r.current.Write(r.next[0]) // It was in the text, as a very long value is.
			continue
		}
		r.current.Grow(int(f.Size))
		if err := f.Open(&r.current, r.stash.chunk); err != nil {
			r.current.Reset()
			return 0, err
		}
	}
	return r.current.Read(p)
}
