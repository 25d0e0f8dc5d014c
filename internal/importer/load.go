package importer

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"slices"

	"keystead.example/keystead/internal/kdbx"
)

// Load reads a file for Read. Size is its length, or 0 if that is not known, as for a pipe.
// A file that is too large for its kind is refused on its size and its first bytes.
func Load(r io.Reader, size int64) ([]byte, error) {
	const startSize, chunkSize = 4 << 10, 1 << 20
	in := bufio.NewReaderSize(r, startSize)
	start, err := in.Peek(startSize)
	if err != nil {
		return start, unlessEnd(err)
	}
	limit, tooLarge := int64(maxText), errTooLong
	if mayBeLarge(start) {
		limit, tooLarge = MaxFile, errTooBig
	}
	if size > limit {
		return nil, tooLarge
	}
	// A file fits the first chunk, and is not copied. A pipe is joined only if it ends in time.
	var chunks [][]byte
	for want, total := size+1, int64(0); ; want = chunkSize {
		chunk := make([]byte, want)
		n, err := io.ReadFull(in, chunk)
		chunks = append(chunks, chunk[:n])
		switch total += int64(n); {
		case total > limit:
			return nil, tooLarge
		case err != nil && len(chunks) == 1:
			return chunks[0], unlessEnd(err)
		case err != nil:
			return slices.Concat(chunks...), unlessEnd(err)
		}
	}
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
	ourJSON := holds(`"keystead"`) || holds(`"entries"`) // in either order, if it was reformatted
	packed := bytes.HasPrefix(start, []byte(kdbx.Magic)) || bytes.HasPrefix(start, []byte(zipMagic))
	return packed || holds("<KeePassFile") || ourJSON
}
