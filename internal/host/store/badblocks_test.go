package store

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"keystead.example/keystead/internal/host/storage"
	"keystead.example/keystead/internal/vault/kv"
)

// badSector fails so many reads that touch a block.
type badSector struct {
	*os.File
	at    int64
	times int
}

func (b *badSector) ReadAt(data []byte, at int64) (int, error) {
	n, err := b.File.ReadAt(data, at)
	if b.times == 0 || at >= b.at+diskBlock || at+int64(n) <= b.at {
		return n, err
	}
	b.times--
	return int(max(b.at-at, 0)), syscall.EIO
}

func TestAnUnreadableBlockCostsWhatIsInItAndOnlyIfItStaysSo(t *testing.T) {
	inFile := []kv.Write{{Table: kv.Bodies, Key: []byte{1}, Value: bytes.Repeat([]byte("in the file"), apartSize)}}
	inTail := []kv.Write{{Table: kv.Bodies, Key: []byte{2}, Value: []byte("in the tail")}}
	for name, c := range map[string]struct{ lost, kept []kv.Write }{fileName: {inFile, inTail}, tailName: {inTail, inFile}} {
		s := fresh(t)
		ok(t, errors.Join(s.Commit(inFile), s.Tidy(), s.Commit(inTail), s.Close()))
		at, times := int64(bytes.Index(read(t, s, name), c.lost[0].Value)), 2
		s.folder.reader = func(file *os.File) io.ReaderAt {
			if filepath.Base(file.Name()) != name {
				return file
			}
			return &badSector{file, at - at%diskBlock, times}
		}
		if _, err := s.folder.Salvage(bodiesOnly); !storage.IsDiskFault(err) {
			t.Fatalf("a fault of %s that passes gives %v", name, err)
		}
		times = -1
		left, err := s.folder.Salvage(bodiesOnly)
		ok(t, err)
		got, err := left.Get(kv.Bodies, c.kept[0].Key)
		if !bytes.Equal(got, c.kept[0].Value) || left.Whole || !left.BadBlocks {
			t.Errorf("%s: %d bytes are left (%v); whole: %v; bad blocks: %v", name, len(got), err, left.Whole, left.BadBlocks)
		}
		ok(t, errors.Join(left.Replace(time.Now()), left.Close()))
	}
}
