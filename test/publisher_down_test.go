package keystead_test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server/servercmd"
)

// enlist adds a server that hands on editions.
func (c *community) enlist(role wire.Role) wire.Server {
	web := &http.Transport{DialContext: c.network().Dial, TLSClientConfig: c.site.Client().Transport.(*http.Transport).TLSClientConfig, DisableKeepAlives: true}
	s := c.run(&volunteer{options: servercmd.Options{
		Role: role, Dir: c.TempDir(), Listen: "127.0.0.1:0", Follow: fmt.Sprintf("%s#%x", c.site.URL, c.edition.Publisher), Web: web,
	}})
	servers := map[wire.Role]*[]wire.Server{wire.Relay: &c.edition.Relays, wire.Mailbox: &c.edition.Mailboxes}[role]
	*servers = append(*servers, s)
	c.edition.SetTraits(role, s.Key, serverlist.Traits{Can: []string{serverlist.Editions}})
	return s
}

// spread publishes an edition, and waits until the servers have it.
func (c *community) spread() {
	c.publish()
	time.Sleep(c.edition.Refresh/4 + time.Second)
}

// moveMailbox replaces the only mailbox, and stops it.
func (c *community) moveMailbox() {
	old := slices.Clone(c.edition.Mailboxes)
	c.edition.Mailboxes = nil
	c.recruit(0, 1)
	c.stop(old)
}

func TestASyncThatReachesNoMailboxAsksThePublisherAtOnce(t *testing.T) {
	virtual(t, func(t *testing.T) {
		c := newCommunity(t, 0, 1)
		all := c.devices(2)
		c.takeTurns(all...)
		c.moveMailbox()
		c.publish()
		c.set(all[0], "bank", "new")
		_ = all[0].Sync(c.context(all[0]))
		_ = all[1].Sync(c.context(all[1]))
		c.expect(all[1], "bank", "new")
	})
}

func TestADaemonThatReachesNoMailboxAsksSoonAndThenSeldom(t *testing.T) {
	virtual(t, func(t *testing.T) {
		c := newCommunity(t, 0, 1)
		d := c.devices(2)[0]
		d.Connect()
		time.Sleep(time.Minute)
		c.moveMailbox()
		before := c.asked.Load()
		time.Sleep(10 * time.Second)
		if c.asked.Load() != before {
			t.Error("a short outage sends it to the publisher")
		}
		time.Sleep(2 * time.Minute)
		if asked := c.asked.Load() - before; asked != 2 {
			t.Errorf("it asked %d times in two minutes", asked)
		}
		c.publish()
		if time.Sleep(2 * time.Minute); !c.hasLatest(d) {
			t.Error("it has stopped asking")
		}
	})
}

func TestAServerHandsOnAnEditionWhileThePublisherIsDown(t *testing.T) {
	virtual(t, func(t *testing.T) {
		c := newCommunity(t, 0, 1)
		c.edition.Refresh = 8 * time.Minute
		c.publish()
		relay := c.enlist(wire.Relay)
		c.spread()
		c.list = c.edition.Marshal()
		all := c.devices(2)
		c.takeTurns(all...)
		c.moveMailbox()
		c.spread()
		c.site.Close()
		c.running[relay.Key].stop()
		c.run(c.running[relay.Key]) // It has the edition on its disk.
		c.set(all[0], "bank", "new")
		_ = all[0].Sync(c.context(all[0]))
		_ = all[1].Sync(c.context(all[1]))
		c.expect(all[1], "bank", "new")
		c.quiet(all...)
	})
}

func TestADeviceThatTrailsGetsTheEditionFromAServerOrElseItsPeer(t *testing.T) {
	t.Parallel()
	for name, serverHasIt := range map[string]bool{"a server": true, "its peer": false} {
		subtest(t, name, func(t *testing.T) {
			c := newCommunity(t, 0, 1)
			c.edition.Refresh = 8 * time.Minute
			c.publish()
			c.enlist(wire.Relay)
			c.spread()
			c.list = c.edition.Marshal()
			all := c.devices(2)
			c.takeTurns(all...)
			c.edition.Refresh = time.Hour
			if c.publish(); serverHasIt {
				time.Sleep(2 * time.Minute)
			}
			ahead, behind := all[0], all[1]
			ahead.options.Now = func() time.Time { return time.Now().Add(9 * time.Minute) }
			c.refuse(ahead, c.edition.Relays[0].Addr) // So it has only the publisher to ask, and its peer only the mailbox to meet it at.
			c.eventually("the edition", func() bool { c.sync(ahead); return c.hasLatest(ahead) })
			asked := c.asked.Load()
			if c.sync(behind); c.hasLatest(behind) != serverHasIt {
				t.Errorf("before its peer could answer, it has the edition: %v", !serverHasIt)
			}
			if c.takeTurns(all...); !c.hasLatest(behind) || c.asked.Load() != asked {
				t.Errorf("it lacks the edition, or has asked the publisher %d times", c.asked.Load()-asked)
			}
		})
	}
}
