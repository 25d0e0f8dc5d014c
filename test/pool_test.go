package keystead_test

import (
	"crypto/ed25519"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server/servercmd"
	"keystead.example/keystead/internal/sync/core"
)

func TestADeviceSendsItsProofToTheKeeperUntilItIsTaken(t *testing.T) {
	virtual(t, func(t *testing.T) {
		c, liarKey := newCommunity(t, 1, 3), newKey()
		liar := c.run(&volunteer{options: servercmd.Options{Role: wire.Mailbox, Dir: t.TempDir(), Listen: "127.0.0.1:0", Key: liarKey}})
		var posts atomic.Int32
		keeper := c.website(func(w http.ResponseWriter, r *http.Request) {
			if r.Method != http.MethodPost {
				_, _ = w.Write(*c.served.Load())
				return
			}
			text, _ := io.ReadAll(r.Body)
			if proof, err := format.VerifyProofText(text); err != nil || proof.Fault.Server != liar.Key || r.URL.RawQuery != "proof" {
				t.Errorf("%s is sent %q: %v", r.URL, text, err)
			}
			if posts.Add(1) == 1 {
				w.WriteHeader(http.StatusTooManyRequests)
			}
		})
		keeper.Start()
		publisher := c.key
		c.key, c.edition.URL, c.edition.Mailboxes = newKey(), keeper.URL, append(c.edition.Mailboxes, liar)
		c.edition.SignCharter(publisher, wire.Key(c.key[ed25519.SeedSize:]), nil, true)
		c.publish()
		c.list = c.edition.Marshal()
		d := c.devices(2)[0]
		d.Connect()

		var receipts [2]format.Receipt
		for i := range receipts {
			receipts[i].Receipt = wire.Receipt{Incarnation: wire.Incarnation{1}, Marks: []wire.Mark{{Slot: wire.SlotID{byte(i)}, Counter: 1}}}
			receipts[i].Sign(liarKey)
		}
		c.ok(d.do(func(c *core.Core) error { c.Replica.Convict(liar, receipts[0], receipts[1]); return nil }))
		if time.Sleep(time.Second); posts.Load() != 1 {
			t.Errorf("%d proofs were sent at once", posts.Load())
		}
		time.Sleep(5 * time.Minute)
		c.publish() // The keeper has taken it, and this edition still lists the liar.
		c.pass(2 * time.Hour)
		if c.sync(d); !c.hasLatest(d) || posts.Load() != 2 {
			t.Errorf("%d proofs were sent, of which the first was refused; it has the edition: %v", posts.Load(), c.hasLatest(d))
		}
	})
}

func TestAFreshEditionFromAServerSparesTheKeeper(t *testing.T) {
	virtual(t, func(t *testing.T) {
		p := newGatewayPool(t, 2, 2, loopback)
		publisher := p.key
		p.key = newKey()
		p.edition.SignCharter(publisher, wire.Key(p.key[ed25519.SeedSize:]), nil, true)
		p.publish()
		p.list = p.edition.Marshal()
		d := p.devices(2)[0]
		p.sync(d)
		conns := p.withoutUDP(d)
		for _, c := range []struct {
			age   time.Duration
			asked int
		}{{0, 0}, {2 * time.Minute, 1}} {
			p.pass(5 * time.Hour)
			p.edition.Sign(p.key, d.options.Now().Add(p.edition.Refresh/4-c.age))
			p.served.Store(new(p.edition.Marshal()))
			time.Sleep(p.edition.Refresh / 4) // The relays fetch it.
			p.sync(d)
			if asked, _ := conns.to([]wire.Server{{Addr: p.site.Listener.Addr().String()}}); asked != c.asked || !p.hasLatest(d) {
				t.Errorf("with an edition that is %v older, the keeper has been asked %d times; the device has it: %v", c.age, asked, p.hasLatest(d))
			}
		}
	})
}
