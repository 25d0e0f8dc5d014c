package sim

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/core"
)

// publisher signs editions. Fetching is not simulated: a script hands one to a device, and its peers get it from that.
type publisher struct {
	key     ed25519.PrivateKey
	edition *serverlist.List
	silent  bool // it answers no sync
}

// silencePublisher holds until the script's end. `follow` and `kept` still hand an edition over.
func (l *line) silencePublisher() { l.publisher.silent = true }

// askPublisher is the fetch with which a sync begins after a recovery from a backup.
func (d *device) askPublisher() {
	if !d.running() || d.offline || d.w.publisher.silent {
		return
	}
	for _, a := range d.Core.Replica.Places.Abandoned() {
		if a.Leads.Unfetched {
			_ = d.follow(nil) // The backup may have the latest edition.
		}
	}
}

func listOf(servers []*server) *serverlist.List {
	list := &serverlist.List{Serial: 1}
	for _, s := range servers {
		if s.role == wire.Relay {
			list.Relays = append(list.Relays, s.entry)
		} else {
			list.Mailboxes = append(list.Mailboxes, s.entry)
		}
	}
	return list
}

// publish signs the first edition. It has all the servers, and those named are anchors of each group in turn.
func (l *line) publish() error {
	p := &l.publisher
	p.key, p.edition = crypt.NewSecret(l.env.Stream("publisher")).SigningKey("publisher"), listOf(l.servers)
	p.edition.URL = "https://publisher.example/"
	if len(l.words) > 0 {
		for i, s := range l.someServers() {
			if err := p.edition.StartAnchor(s.entry.Key, uint8(1+i%serverlist.AnchorGroups)); err != nil {
				return err
			}
		}
	}
	p.edition.Sign(p.key, l.env.Time())
	return nil
}

// churn is one day's: each server but the anchors goes down by a chance of one in ten. Unless the publisher is down, it lists a new one in its place.
func (l *line) churn() error {
	p, unlisted := &l.publisher, l.optional("") == "unlisted"
	if p.edition == nil {
		return errors.New("nothing has been published")
	}
	p.edition = p.edition.Clone()
	for _, s := range slices.Clone(l.servers) {
		listed := p.edition.Servers(s.role)
		i := slices.Index(listed, s.entry)
		if i < 0 || p.edition.Traits(s.role, s.entry.Key).Anchor.Group != 0 || s.random.Uint64()%10 != 0 {
			continue
		}
		if s.down = true; !unlisted {
			next := l.newServer(s.role, fmt.Sprintf("s%d.example", len(l.servers)))
			next.name = fmt.Sprintf("%.1s%d", s.role, 100+len(l.servers))
			l.servers, listed[i] = append(l.servers, next), next.entry
		}
	}
	if !unlisted {
		p.edition.Sign(p.key, l.env.Time())
	}
	return nil
}

// edition signs the next one, with the relays, the mailboxes named and the anchors. A second list of servers names new anchors.
// No server goes down.
func (l *line) edition() error {
	p := &l.publisher
	if p.edition == nil {
		return errors.New("nothing has been published")
	}
	next, named := p.edition.Clone(), l.someServers()
	isAnchor := func(s wire.Server) bool { return next.Traits(wire.Mailbox, s.Key).Anchor.Group != 0 }
	var anchors []*server
	if len(l.words) > 0 {
		anchors = l.someServers()
		for _, s := range l.servers {
			if isAnchor(s.entry) && !slices.Contains(anchors, s) {
				next.EndAnchor(s.entry.Key)
			}
		}
	}
	next.Mailboxes = slices.DeleteFunc(next.Mailboxes, func(s wire.Server) bool { return !isAnchor(s) })
	for _, s := range slices.Concat(named, anchors) {
		if !slices.Contains(next.Mailboxes, s.entry) {
			next.Mailboxes = append(next.Mailboxes, s.entry)
		}
	}
	for _, s := range named { // They outweigh the anchors, which are then none of the vault's six, as on a long list.
		traits := next.Traits(wire.Mailbox, s.entry.Key)
		traits.Weight = 60000
		next.SetTraits(wire.Mailbox, s.entry.Key, traits)
	}
	for i, s := range anchors {
		if isAnchor(s.entry) {
			continue
		}
		if err := next.StartAnchor(s.entry.Key, uint8(1+i%serverlist.AnchorGroups)); err != nil {
			return err
		}
	}
	next.Sign(p.key, l.env.Time())
	p.edition = next
	return nil
}

// follow gives a device the latest edition. If its vault follows no publisher yet, it sets that.
func (d *device) follow(*line) error {
	edition := d.w.publisher.edition
	if edition == nil {
		return errors.New("nothing has been published")
	}
	return d.command(func(c *core.Core) error {
		if c.Replica.Editions.Serial() == 0 {
			return c.Replica.SetServers(edition.Marshal())
		}
		defer c.Replica.Editions.Fetched(c.Replica.Now(), true, "")
		return c.Replica.TakeEdition(edition)
	})
}

// offer has a device offer the servers named as the owner's own, or "none".
func (d *device) offer(l *line) error {
	var list []byte
	if !slices.Contains(l.words, "none") {
		list = listOf(l.someServers()).Marshal()
	}
	return d.command(func(c *core.Core) error { return c.Replica.SetOwnServers(list) })
}
