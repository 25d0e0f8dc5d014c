package keystead_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"math"
	"net"
	"sync/atomic"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/testrun"
)

// rationedConn fails once the connections that share its ration have read that many bytes.
type rationedConn struct {
	net.Conn
	ration *atomic.Int64
}

func (c rationedConn) Read(p []byte) (int, error) {
	if c.ration.Load() <= 0 {
		return 0, net.ErrClosed
	}
	n, err := c.Conn.Read(p)
	c.ration.Add(-int64(n))
	return n, err
}

// syncWithin is a Sync on a link that dies after so many bytes. It returns how many came.
func (w *world) syncWithin(d *device, bytes int64) (int64, error) {
	var ration atomic.Int64
	ration.Store(bytes)
	d.dialBy(func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := w.refusing(func(string) bool { return ration.Load() <= 0 })(ctx, network, addr)
		if err != nil {
			return nil, err
		}
		return rationedConn{conn, &ration}, nil
	})
	w.reopen(d)
	err := w.takeTurns(d)
	return bytes - ration.Load(), err
}

func TestADownloadThatIsCutShortFailsItsSyncAndIsResumed(t *testing.T) {
	virtual(t, testADownloadThatIsCutShortFailsItsSyncAndIsResumed)
}

func testADownloadThatIsCutShortFailsItsSyncAndIsResumed(t *testing.T) {
	testrun.Long(t)
	w := newWorld(t, 1, 3)
	all := w.fleet(3)
	laptop, phone, tablet := all[0], all[1], all[2]
	for _, d := range all {
		w.reopen(d)
	}
	const records, entropy = 64, 24 << 10
	want, secret := map[string]string{}, make([]byte, entropy)
	for i := range records {
		_, _ = rand.Read(secret) // It never fails.
		path := fmt.Sprint("site", i)
		want[path] = fmt.Sprintf("%x", secret)
		w.set(laptop, path, want[path])
	}
	w.leaveNews(laptop)

	uncut, err := w.syncWithin(tablet, math.MaxInt64)
	w.ok(err)
	first, err := w.syncWithin(phone, uncut*2/3)
	w.is(err, keystead.ErrBehind)
	rest, err := w.syncWithin(phone, math.MaxInt64)
	w.ok(err)
	for path, password := range want {
		w.expect(phone, path, password)
	}
	if t.Logf("%d and %d bytes, and %d uncut", first, rest, uncut); first+rest > uncut*13/10 {
		t.Error("the cut cost over 30% more")
	}
}
