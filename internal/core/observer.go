package core

import (
	"slices"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/history"
	"keystead.example/keystead/internal/replica"
)

// observer turns the replica's changes into plans to send.
type observer struct{ c *Core }

func (o observer) Advanced() {
	o.c.haveNews()
	o.c.advancedAt = o.c.now
}

func (o observer) Wrote(n *history.Node) { o.c.fresh = append(o.c.fresh, n) }

func (o observer) Rebased() {
	c := o.c
	c.fresh = slices.DeleteFunc(c.fresh, func(n *history.Node) bool { return c.Graph().Get(n.Hash) == nil })
	c.retryAll()
}

func (o observer) RosterChanged(admitted []*replica.Peer) {
	c := o.c
	var peers []*peer
	for _, facts := range c.Peers() {
		p := c.peer(facts.ID)
		if p == nil {
			last := [2]uint64{facts.Stated.Counter}
			p = &peer{Peer: facts, requests: [3][2]uint64{last, last, last}}
		}
		if slices.Contains(admitted, facts) {
			p.liveAt = c.now // It is about to fetch for itself.
		}
		peers = append(peers, p)
	}
	c.peers, c.places = peers, nil
}

func (o observer) Renewed() {
	c := o.c
	c.rivalry, c.newRound = rivalry{}, true
	for _, l := range c.links {
		if l.box != nil {
			c.out.Drop = append(c.out.Drop, l.Path)
			c.lose(l)
		}
	}
}

func (o observer) Readmitted() { o.c.newRound = true }

func (o observer) RolledBack(again bool) {
	if again {
		o.c.overtaken, o.c.rivalAt = true, o.c.now
	} else {
		o.c.newRound = true
	}
}

func (o observer) Signed(s *format.SignedStatement) {
	c := o.c
	if gist := gistOf(s.Statement); gist != c.gist {
		c.gist, c.gistFrom = gist, s.Counter
	}
	c.saidAt, c.newsIn[1] = c.now, s.Raw
	if c.newsIn[0] == nil {
		c.newsIn[0] = s.Raw
	}
}

func (o observer) Heard(facts *replica.Peer, moved bool) {
	c, p := o.c, o.c.peer(facts.ID)
	if p.Stated.Restored {
		p.restoredAt = c.now
	}
	if !moved {
		return
	}
	c.peerMoved(p)
	if c.ShowsBranch(facts) {
		c.sooner(&p.confessedAt, proofWait)
	}
}

func (o observer) Echoed(p *replica.Peer) { o.c.peer(p.ID).repliedAt = o.c.now }

func (o observer) Diverged() { o.c.haveNews() }

func (o observer) Unsaved(soon bool) {
	if o.c.sooner(&o.c.saveAt, lazySave); soon {
		o.c.sooner(&o.c.saveAt, ackSave)
	}
}

func (o observer) CheckpointDue() { o.c.sooner(&o.c.checkpointAt, checkpointDelay) }
