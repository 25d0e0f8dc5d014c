package core

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"keystead.example/keystead/internal/crypt"
	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/membership"
	"keystead.example/keystead/internal/wire"
)

var (
	errUnpaired = errors.New("a letter from a device that is not paired")
	errImpostor = errors.New("a letter with another device's statement")
)

// mail is an opened envelope. Its sender's link key is proved, and nothing else yet.
type mail struct {
	*format.Letter
	link        *link // nil for a bundle
	conn        uint32
	nonce       crypt.Nonce
	key         format.PublicKey
	unaddressed bool               // sealed to nobody: its sender could not tell who poked it
	sender      *membership.Member // nil if unknown

	stmt            *format.SignedStatement
	acts, revisions []*format.Revision
	pin             *bool

	// What came of it.
	progress, skipped, marked bool
	repeats                   []format.Ref // per author, the last revision that was held already
}

func (m *mail) claimed() (id format.DeviceID) {
	if m.stmt != nil {
		id = m.stmt.Device
	}
	return id
}

func (m *mail) via() string {
	if m.link == nil {
		return "bundle"
	}
	return m.link.Role.String()
}

// pinned reports whether the sender has signed for the letter's revisions.
func (m *mail) pinned(vault format.Hash) bool {
	if m.pin == nil {
		var hashes []format.Hash
		for _, r := range slices.Concat(m.acts, m.revisions) {
			hashes = append(hashes, r.Hash)
		}
		m.pin = new(m.Pin != nil && m.sender.LinkSign.Signed(format.PinHash(vault, hashes), *m.Pin))
	}
	return *m.pin
}

// open decrypts and decodes an envelope, and logs it if that fails. For one that is
// intact but meant for others, it returns mail without a letter.
func (c *Core) open(l *link, conn uint32, envelope []byte) *mail {
	o, err := c.post.Open(envelope)
	m := &mail{link: l, conn: conn, nonce: o.Nonce, key: o.Sender, unaddressed: o.Readers == 0}
	if errors.Is(err, crypt.ErrNotForUs) {
		err = nil
	} else if err == nil {
		err = m.parse(c.self.Vault, o.Letter)
	}
	if err != nil {
		c.reject(l, err)
		return nil
	}
	m.sender = c.roster.ByLinkKey(m.key, m.claimed())
	return m
}

func (m *mail) parse(vault format.Hash, data []byte) (err error) {
	if m.Letter, err = format.ParseLetter(data); err != nil {
		return err
	}
	if m.Statement != nil {
		if m.stmt, err = format.ParseStatement(vault, m.Statement); err != nil {
			return err
		}
	}
	if m.acts, err = parseRevisions(vault, m.Acts); err != nil {
		return err
	}
	m.revisions, err = parseRevisions(vault, m.Revisions)
	return err
}

func parseRevisions(vault format.Hash, signed []format.Signed) ([]*format.Revision, error) {
	revisions := make([]*format.Revision, len(signed))
	for i, s := range signed {
		r, err := format.ParseRevision(vault, s)
		if err != nil {
			return nil, err
		}
		revisions[i] = r
	}
	return revisions, nil
}

// vet decides whether to listen to the sender of a letter.
func (c *Core) vet(m *mail) bool {
	m.sender = c.roster.ByLinkKey(m.key, m.claimed())
	if m.Letter == nil || m.sender != nil && m.sender.ID == c.id {
		return false
	}
	if !m.sender.Paired() {
		c.introduce(m)
	}
	switch {
	case !m.sender.Paired() || m.sender.Paper:
		c.reject(m.link, errUnpaired)
		c.contest(m)
		return false
	case m.stmt != nil && m.stmt.Device != m.sender.ID:
		c.reject(m.link, errImpostor)
		return false
	}
	return true
}

// read takes in a vetted letter, and returns its sender if that is still a peer.
func (c *Core) read(m *mail) *peer {
	if m.Purpose == format.Dismissal {
		c.takeDismissal(m)
		return nil
	}
	if p := c.peer(m.sender.ID); p != nil && m.Copied && m.stmt != nil && m.stmt.Counter > p.stmt.Counter {
		p.copiedAt = c.now
	}
	if m.stmt != nil {
		c.observe(m.link, m.stmt)
	}
	c.takeActs(m)
	p := c.peer(m.sender.ID)
	if p == nil {
		return nil
	}
	for _, raw := range m.Gossip {
		if c.hasNews(raw) || slices.ContainsFunc(c.peers, func(p *peer) bool { return bytes.Equal(p.Statement, raw) }) {
			continue
		}
		if s, err := format.ParseStatement(c.self.Vault, raw); err != nil {
			c.reject(m.link, err)
		} else {
			c.observe(m.link, s)
		}
	}
	c.takeRevisions(m)
	c.takeChunks(m)
	if m.stmt != nil && m.stmt.Counter == p.stmt.Counter {
		c.takeRequests(p, m)
	}
	for _, r := range m.Receipts {
		c.takeReceipt(p, m.link, r)
	}
	if m.progress {
		c.progressed(m)
	}
	c.chores = c.chores || c.state.Joining != nil
	return c.peer(p.ID)
}

// takeRequests notes what a peer's latest letter says beyond its statement.
func (c *Core) takeRequests(p *peer, m *mail) {
	p.asOf = m.stmt.Counter
	if !slices.Equal(p.want, m.Want) || !slices.Equal(p.marks, m.Marks) {
		p.want, p.marks = m.Want, m.Marks
		c.peerMoved(p)
	}
	if len(m.Want) < format.MaxWant && !slices.ContainsFunc(m.Want, c.holdsChunk) {
		p.Sated = m.stmt.Counter
	}
	c.heardOn(p, m.via())
}

func (c *Core) heardOn(p *peer, via string) {
	if !c.live(p) || p.Route == "" || via == wire.Direct.String() {
		p.Route = via
	}
}

// Receive takes in a message from a path.
func (c *Core) Receive(path wire.Path, message wire.Message) {
	c.tick()
	l := c.byPath[path]
	if l == nil || !l.up {
		return
	}
	if packet, ok := message.(*wire.Packet); ok {
		c.takePacket(l, packet)
		return
	}
	if l.box == nil {
		c.reject(l, errUnasked)
		return
	}
	switch m := message.(type) {
	case *wire.Notice:
		c.takeNotice(l, &m.Slot)
	case *wire.CheckedIn:
		c.takeCheckedIn(l, m)
	case *wire.Fetched:
		c.takeParts(l, m)
	case *wire.Refusal:
		c.checkInFailed(l)
	default:
		c.reject(l, errUnasked)
	}
}

// seal closes a letter for some readers.
func (c *Core) seal(letter *format.Letter, readers ...format.PublicKey) []byte {
	return c.post.Seal(c.cfg.Rand, readers, format.Encode(letter))
}

func linkKeys(peers []*peer) []format.PublicKey {
	keys := make([]format.PublicKey, len(peers))
	for i, p := range peers {
		keys[i] = p.LinkDH
	}
	return keys
}

// throttle reports whether at least gap has passed since *last, and if so resets it.
func (c *Core) throttle(last *time.Duration, gap time.Duration) bool {
	if *last != 0 && c.now-*last < gap {
		return false
	}
	*last = c.now
	return true
}
