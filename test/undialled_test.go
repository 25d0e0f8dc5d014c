package keystead_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/knownbug"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/testrun"
)

// cutOffFrom has a device's connections to some servers hang. Its datagrams still pass.
func (b *badDay) cutOffFrom(d *device, servers ...wire.Server) {
	dial := d.options.Network.Dial
	d.options.Network.Dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
		if slices.ContainsFunc(servers, func(s wire.Server) bool { return strings.Contains(s.Addr+" "+s.Also, addr) }) {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		return dial(ctx, network, addr)
	}
	b.reopen(d)
}

// timeImport returns how long an edit takes that follows an import of 150 kB.
func (b *badDay) timeImport(p *pairOfDevices) time.Duration {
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
	took := b.timeEach(b.timeImport)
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

// Each device can dial one relay, not the same, and no mailbox. Small edits cross by datagram, through those relays.
func TestALargeEditPassesAGateway(t *testing.T) {
	testrun.Long(t)
	virtual(t, func(t *testing.T) {
		b := newBadDay(t, byGateway, 2, 1, 1, func(int) time.Duration { return 40 * time.Millisecond })
		p := b.pairs[0]
		b.cutOffFrom(p.author, p.relays[1], p.mailboxes[0])
		b.cutOffFrom(p.reader, p.relays[0], p.mailboxes[0])
		b.connectAll()
		if b.edit(p); p.arrival() > 30*time.Second {
			t.Fatal("a small edit does not cross")
		}
		var late error
		if took := b.timeImport(p); took > 30*time.Second {
			late = fmt.Errorf("the edit after an import had not come after %v", took)
		}
		knownbug.Shows(t, "a-large-edit-never-passes-a-gateway", late)
	})
}
