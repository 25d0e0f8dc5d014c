package keystead_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"net"
	"slices"
	"testing"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/testrun"
)

// cutOffFrom has a device's connections to some servers hang. Its datagrams still pass.
func (b *badDay) cutOffFrom(d *device, servers ...wire.Server) {
	dial := d.options.Network.Dial
	d.options.Network.Dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
		if slices.ContainsFunc(servers, func(s wire.Server) bool { return s.Addr == addr }) {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		return dial(ctx, network, addr)
	}
	b.reopen(d)
}

// slowestImport returns how long an import takes to arrive once the relays are gone, if each device can dial only the
// mailboxes from its rank on. One vault in four is in time by luck, so it is the worst of many.
func slowestImport(t *testing.T, author, reader int) time.Duration {
	b := newBadDay(t, byDatagram, 2, 6, 12, func(int) time.Duration { return 40 * time.Millisecond })
	for _, p := range b.pairs {
		b.cutOffFrom(p.author, p.mailboxes[:author]...)
		b.cutOffFrom(p.reader, p.mailboxes[:reader]...)
	}
	b.connectAll()
	b.unplug(true, b.edition.Relays...)
	took := b.timeEach(func(p *pairOfDevices) time.Duration {
		var entries []keystead.Entry
		for i := range 100 {
			secret := make([]byte, 750)
			rand.Read(secret)
			entries = append(entries, keystead.Entry{Path: fmt.Sprint("site", i), Fields: map[string]string{"password": fmt.Sprintf("%x", secret)}})
		}
		_, err := p.author.Import(entries, false)
		b.ok(err)
		b.edit(p)
		return p.arrival()
	})
	t.Log(slices.Sorted(maps.Values(took)))
	return slices.Max(slices.Collect(maps.Values(took)))
}

func TestALargeEditPassesMailboxesThatAnswerOnlyDatagrams(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	for name, c := range map[string]struct{ author, reader int }{
		"all take connections": {0, 0}, "the author can dial only the last": {5, 0}, "the reader can dial only the last": {0, 5},
	} {
		subtest(t, name, func(t *testing.T) {
			if took := slowestImport(t, c.author, c.reader); took > 30*time.Second {
				t.Errorf("it took %v", took)
			}
		})
	}
}
