package core

import (
	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/replica"
	"keystead.example/keystead/internal/wire"
)

// letter starts a letter with this device's statement and needs.
func (c *Core) letter(purpose format.Purpose) *format.Letter {
	return &format.Letter{Purpose: purpose, Statement: c.Statement().Raw, Want: c.WantedChunks(), Marks: c.Hints(), Copied: c.lately(c.rivalAt)}
}

// statementsOf returns the latest statements of the peers that pass, as many as can
// ride along in a letter.
func (c *Core) statementsOf(pass func(*peer) bool) (statements [][]byte) {
	for _, p := range c.peers {
		if p.Statement != nil && len(p.Statement) <= replica.InlineLimit && pass(p) {
			statements = append(statements, p.Statement)
		}
	}
	return replica.Within(statements, func(s []byte) int { return len(s) }, replica.UrgentLimit)
}

// gossip returns the statements of other peers that hold news for a reader.
func (c *Core) gossip(reader *peer, l *link) [][]byte {
	// Those who use the mailboxes leave their statements there themselves.
	shared := l.Role != wire.Direct && c.anyLink(func(l *link) bool { return l.box != nil })
	return c.statementsOf(func(p *peer) bool { return !c.live(p) && p.newsTo(reader) && (!shared || p.offServers()) })
}

func (p *peer) offServers() bool {
	return p.Route != wire.Relay.String() && p.Route != wire.Mailbox.String()
}

func (p *peer) newsTo(reader *peer) bool {
	row := reader.Stated.Row(p.ID)
	return p != reader && (row == nil || row.Echo < p.News)
}
