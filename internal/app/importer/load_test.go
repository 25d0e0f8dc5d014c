package importer

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"keystead.example/keystead/internal/app/kdbx"
)

// endless counts what is read from it.
type endless struct{ read int }

func (e *endless) Read(p []byte) (int, error) {
	e.read += len(p)
	return len(p), nil
}

func TestOversizedFileIsNotRead(t *testing.T) {
	for start, limit := range map[string]int64{
		"name,url,username,password\n": maxText, `{"items":[`: maxText,
		kdbx.Magic: MaxFile, zipMagic: MaxFile, "<KeePassFile>": MaxFile, `{"format":"keystead"`: MaxFile,
	} {
		rest, want := &endless{}, errTooLong
		if limit == MaxFile {
			want = errTooBig
		}
		if _, err := loadWhole(io.MultiReader(strings.NewReader(start), rest), limit+1); !errors.Is(err, want) || rest.read > 1<<20 {
			t.Errorf("%q: %v, after %d bytes", start, err, rest.read)
		}
	}
	pipe := &endless{}
	if _, err := loadWhole(pipe, 0); !errors.Is(err, errTooLong) || pipe.read > maxText+2<<20 {
		t.Errorf("a pipe: %v, after %d bytes", err, pipe.read)
	}
}

func TestLoadIsExactWhateverTheSizeSays(t *testing.T) {
	for _, length := range []int{0, 1, 4095, 4096, 4097, 3<<20 + 1} {
		want := bytes.Repeat([]byte("abcdefg"), length)[:length]
		for _, size := range []int{0, length / 2, length, 2 * length} {
			if got, err := loadWhole(iotest.HalfReader(bytes.NewReader(want)), int64(size)); err != nil || !bytes.Equal(got, want) {
				t.Errorf("%d bytes, said to be %d: got %d, %v", length, size, len(got), err)
			}
		}
		if _, err := loadWhole(io.MultiReader(bytes.NewReader(want), iotest.ErrReader(io.ErrClosedPipe)), 0); !errors.Is(err, io.ErrClosedPipe) {
			t.Errorf("%d bytes and an error: got %v", length, err)
		}
	}
}

// The file holds two bytes, so unpacking it would find it damaged.
func TestOversizedTextInAnArchiveIsNotUnpacked(t *testing.T) {
	if _, err := Read([]byte(claiming(t, maxText+1)), Options{}); !errors.Is(err, errTooLong) {
		t.Errorf("got %v", err)
	}
}

func loadWhole(r io.Reader, size int64) ([]byte, error) {
	chunks, err := load(bufio.NewReaderSize(r, startSize), size)
	if err != nil {
		return nil, err
	}
	return joined(chunks), nil
}
