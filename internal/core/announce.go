package core

import (
	"bytes"
	"slices"
	"time"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/wire"
)

// Every device must learn what every other holds. After an edit, its author collects the
// acknowledgements and passes them on in one letter, the roundup. A device that finds its own
// statement there has nothing left to say on that path; any other announces itself.

// announcing is what peers have yet to hear.
type announcing struct {
	announce bool      // there is news since the last Flush
	newsIn   [2][]byte // the first and the latest statement that have it
	// News goes out at announceAt, or at remindAt on a path where a roundup is expected.
	announceAt, remindAt time.Duration
	roundedUp            bool          // a roundup has carried it
	roundupAt            time.Duration // when this device sends its own, at the latest
}

// haveNews notes that peers should hear this device's next statement.
func (c *Core) haveNews() {
	c.announce, c.newsIn, c.roundedUp = true, [2][]byte{}, false
}

// announceNews sends new revisions at once, and other news when it is due. It reports whether
// every path has now had this device's statement.
func (c *Core) announceNews() (everyone bool) {
	if c.announce {
		c.planAnnouncement()
	}
	urgent := len(c.fresh) > 0 || c.due(c.remindAt) || c.hurried() && c.announceAt+c.remindAt != 0
	if !urgent && !c.due(c.announceAt) {
		return false
	}
	if len(c.fresh) > 0 {
		c.sooner(&c.roundupAt, c.leisure()+2*debounce)
	}
	var now []*link
	everyone, c.announceAt = true, 0
	for _, l := range c.carriers() {
		if l.untold && (urgent || !c.leavesTo(l.pusher)) {
			l.untold, l.pusher, now = false, nil, append(now, l)
		} else {
			everyone = false
		}
	}
	if len(now) > 0 && len(c.peers) > 0 {
		c.broadcast(now, c.Seal(c.push(c.fresh), linkKeys(c.peers)...))
	}
	if c.awaitsRoundup() {
		c.sooner(&c.remindAt, 2*c.leisure()+3*debounce)
		c.due(c.remindAt)
	} else {
		c.remindAt = 0
	}
	return everyone
}

// leavesTo reports whether an author's roundup will do for this device's news. A copy of the
// author could not read it.
func (c *Core) leavesTo(author *peer) bool {
	return author != nil && !c.ahead(author) && !c.copied(author) && !c.lately(author.restoredAt)
}

func (c *Core) awaitsRoundup() bool {
	return c.anyLink(func(l *link) bool { return l.untold && c.carries(l) })
}

func (c *Core) planAnnouncement() {
	c.sooner(&c.announceAt, c.leisure())
	c.due(c.announceAt)
	for _, l := range c.links {
		l.untold = true
	}
}

// roundUp sends the acknowledgements that it has collected, with any receipts that are ready.
func (c *Core) roundUp(receipts []format.Receipt) {
	letter := &format.Letter{Receipts: receipts}
	if c.roundupAt != 0 {
		letter.Gossip = c.statementsOf(func(p *peer) bool { return p.News > p.passedOn && c.heardOfChange(p) })
		for _, p := range c.peers {
			p.passedOn = p.News
		}
	}
	if c.roundupAt = 0; len(c.peers) > 0 && (letter.Gossip != nil || receipts != nil) {
		c.broadcast(c.carriers(), c.Seal(letter, linkKeys(c.peers)...))
	}
}

// noteBroadcast takes note of a push or a roundup, by each path on which it comes.
func (c *Core) noteBroadcast(l *link, p *peer, m *mail) {
	if p == nil || m.Purpose != format.Tell {
		return
	}
	if len(m.Revisions) > 0 {
		l.pusher = p
	}
	if m.Stated == nil && slices.ContainsFunc(m.Gossip, c.hasNews) && c.leavesTo(p) {
		l.untold, l.pusher = false, nil
		c.roundedUp = c.roundedUp || l.Role != wire.Mailbox
		if !c.awaitsRoundup() {
			c.announceAt, c.remindAt = 0, 0
		}
	}
}

// hasNews reports whether a statement is this device's, and says all that it has to say.
func (c *Core) hasNews(statement []byte) bool {
	return len(statement) > 0 && (bytes.Equal(statement, c.newsIn[0]) || bytes.Equal(statement, c.newsIn[1]))
}
