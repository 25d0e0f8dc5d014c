package core

import (
	"crypto/hmac"
	"encoding/binary"
	"slices"
	"time"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/replica"
	"keystead.example/keystead/internal/wire"
)

// A nod answers a greeting when there is nothing new: it echoes the greeter's statement,
// and says that the one which the greeter holds from its sender is still true. It is a
// twentieth of a statement's size, and needs no signature. It is
//
//	nodTag | a short tag for the sender | a proof that only the two can make | a poke's MAC
const (
	nodTag   = 0xB2
	nodProof = 16
	// nodFor bounds the age of that statement, since its echo is how its author hears of the greeter.
	nodFor = time.Hour
)

// gistOf hashes what a statement says, apart from when and to whom.
func gistOf(s format.Statement) format.Hash {
	s.Counter, s.Time, s.Stamp, s.Rows = 0, 0, 0, slices.Clone(s.Rows)
	for i, r := range s.Rows {
		s.Rows[i] = format.Row{Device: r.Device, Tips: r.Tips, Gap: r.Gap}
	}
	return format.Sum("gist", format.Encode(&s))
}

func (c *Core) nodProof(p *peer, gist format.Hash, echo replica.Issued) []byte {
	shared, err := c.PairSecret(p.Peer)
	if err != nil {
		return nil
	}
	proof := shared.Derive("nod", gist[:], binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, echo.Counter), uint64(echo.Time)))
	return proof[:nodProof]
}

// nod answers a greeting with one, and reports whether that was enough.
func (c *Core) nod(r request) bool {
	p := r.peer
	row := r.Stated.Row(c.ID())
	switch {
	case row == nil || row.Echo < c.gistFrom || row.Echo > c.Counter() || row.EchoTime > c.wall || c.Since(row.EchoTime) > nodFor:
	case r.Stated.Hash != p.Stated.Hash || p.Stated.Restored || c.lately(c.rivalAt) || p.Stranger || p.Diverged != 0 || row.Diverged != 0 || !c.answered(p):
	case c.lagging(p) || c.behind(p) || len(c.MissingChunks()) > 0 || c.gossip(p, r.link) != nil || gistOf(c.Draft()) != c.gist:
	default:
		text := slices.Concat([]byte{nodTag}, c.pokeName(r.link, c.ID()), c.nodProof(p, c.gist, replica.Issued{Counter: p.Stated.Counter, Time: p.Stated.Time}))
		c.send(r.link, &wire.Packet{Peer: r.conn, Data: append(text, c.pokeMAC(r.link, text)...)})
		return true
	}
	return false
}

func (c *Core) takeNod(l *link, conn uint32, p *peer, proof []byte) {
	if p == nil || p.Statement == nil {
		return
	}
	gist := gistOf(p.Stated.Statement)
	for _, s := range slices.Backward(c.Recent()) {
		if s.Counter <= p.Echoed || len(proof) != nodProof {
			return
		}
		if hmac.Equal(proof, c.nodProof(p, gist, s)) {
			c.Unchanged(p.Peer, s)
			c.addSource(format.Tell, p, &source{link: l, conn: conn})
			c.heardOn(p, l.Role.String())
			p.liveAt = c.now
			return
		}
	}
}
