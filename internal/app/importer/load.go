package importer

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"slices"

	"keystead.example/keystead/internal/app/kdbx"
)

// startSize is how much of a file tells its kind.
const startSize = 4 << 10

// load reads a file for Read. Size is its length, or 0 if that is not known, as for a pipe. A file that is too
// large for its kind is refused on its size and its first bytes. Even then it returns all that it has taken from in.
func load(in *bufio.Reader, size int64) (chunks [][]byte, err error) {
	const chunkSize = 1 << 20
	start, err := in.Peek(startSize)
	if err != nil {
		start, _ = io.ReadAll(io.LimitReader(in, int64(len(start))))
		return [][]byte{start}, unlessEnd(err)
	}
	limit, tooLarge := int64(maxText), errTooLong
	if mayBeLarge(start) {
		limit, tooLarge = MaxFile, errTooBig
	}
	if size > limit {
		return nil, tooLarge
	}
	for want, total := size+1, int64(0); ; want = chunkSize {
		chunk := make([]byte, want)
		n, err := io.ReadFull(in, chunk)
		chunks = append(chunks, chunk[:n])
		if total += int64(n); total > limit {
			return chunks, tooLarge
		} else if err != nil {
			return chunks, unlessEnd(err)
		}
	}
}

var errCut = errors.New("the file broke off before its end")

// whole fails with errCut where a file breaks off. To whoever fills a buffer, io.ErrUnexpectedEOF would be the file's end.
type whole struct {
	in io.Reader
	// left is how many bytes are still due, if that is known.
	left int64
}

func (w *whole) Read(p []byte) (int, error) {
	n, err := w.in.Read(p)
	if w.left -= int64(n); errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, io.EOF) && w.left > 0 {
		err = errCut
	}
	return n, err
}

// joined copies only what came from a pipe, since a file fits the first chunk.
func joined(chunks [][]byte) []byte {
	if len(chunks) == 1 {
		return chunks[0]
	}
	return slices.Concat(chunks...)
}

func unlessEnd(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil
	}
	return err
}

// mayBeLarge tells from a file's start whether MaxFile is its limit, and not maxText.
func mayBeLarge(start []byte) bool {
	text := bytes.ReplaceAll(start, []byte{0}, nil) // enough to find ASCII in UTF-16
	holds := func(s string) bool { return bytes.Contains(text, []byte(s)) }
	ours := holds(`"keystead"`) || holds(`"entries"`) // in either order, if it was reformatted
	packed := bytes.HasPrefix(start, []byte(kdbx.Magic)) || bytes.HasPrefix(start, []byte(zipMagic))
	return packed || holds("<KeePassFile") || ours
}
