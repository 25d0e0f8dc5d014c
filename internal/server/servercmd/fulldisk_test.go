package servercmd

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keystead.example/keystead/internal/proto/datagram"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/lab/udpclient"
)

type fullDisk struct{ vfs.FS }

func (fullDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 40, UsedBytes: 1 << 40}, nil
}

// A device dials to check each refusal, so a crowd is told to wait instead. A few are told the truth, and so is any edit.
func TestAFullDiskPutsOffACrowdsBareCheckIns(t *testing.T) {
	t.Parallel()
	o := Options{Role: wire.Mailbox}
	o.Mailbox.FS = fullDisk{vfs.Default}
	c := leased(t, launch(t, o).entry)
	refused := func(m *wire.CheckIn) bool {
		x, _ := datagram.NewExchange(&c.Ticket, m)
		for _, b := range x.Try(rand.Reader, time.Now(), 0) {
			must(c.Write(b))
		}
		must(0, c.SetReadDeadline(time.Now().Add(udpclient.Patience)))
		for b := make([]byte, datagram.MaxSize); ; {
			if p, _ := x.Take(b[:must(c.Read(b))]); p.Busy > 0 || p.Answer != nil {
				_, refusal := p.Answer.(*wire.Refusal)
				return refusal
			}
		}
	}
	told := 0
	for told < 1000 && refused(deposit(1, 5)) {
		told++
	}
	edit := deposit(1, 5)
	if edit.Keep, edit.Upload = []wire.PartID{{}}, []wire.Part{{Data: []byte{1}}}; told < 10 || told == 1000 || !refused(edit) {
		t.Errorf("%d were refused before one was put off, or an edit was put off too", told)
	}
}
