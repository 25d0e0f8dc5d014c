package exchange

import (
	"bytes"
	"crypto/hmac"
	"encoding/binary"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/replica"
)

// A peer acknowledges an edit to its author alone. The author then sends a holders hint, which says who holds it:
//
//	the revision's number (8 bytes) | each holder's name | a MAC for each holder
//
// That is unproven, so it is taken only about the speaker's own edits, and only as a reason not to send
// them again. It never counts towards synced, current or erasing. A liar can delay only its own edit.

// holding says that some peers hold an author's revisions up to a number.
type holding struct {
	seq     uint64
	holders []*replica.Peer
}

// Acknowledged returns the number up to which a peer has signed that it holds this device's revisions, attachments included.
func (x *Exchange) Acknowledged(p *replica.Peer) uint64 {
	row := p.Stated.Row(x.replica.ID())
	if row == nil || len(row.Tips) != 1 || row.Gap != 0 || row.Hole != 0 || p.Stated.Restored {
		return 0
	}
	if tip := row.Tips[0]; x.replica.Graph().HashAt(x.replica.ID(), tip.Seq) == tip.Hash {
		return tip.Seq
	}
	return 0
}

func (x *Exchange) holdersOf(seq uint64) holding {
	w := holding{seq: seq}
	for _, p := range x.replica.Peers.All() {
		if seq > 0 && x.Acknowledged(p) >= seq {
			w.holders = append(w.holders, p)
		}
	}
	return w
}

func (x *Exchange) hasSaid(w holding) bool {
	return w.seq == x.vouched.seq && slices.Equal(w.holders, x.vouched.holders)
}

// HasNewHolders reports whether this device has yet to say who holds its latest revision.
func (x *Exchange) HasNewHolders() bool {
	return !x.hasSaid(x.holdersOf(x.replica.Graph().Top(x.replica.ID())))
}

// Vouch prepares this device's hint of who holds its revisions up to a number. It returns the holders, or
// nil if it has said all that before.
func (x *Exchange) Vouch(seq uint64) []*replica.Peer {
	w := x.holdersOf(seq)
	if x.hasSaid(w) {
		return nil
	}
	x.vouched = w
	return w.holders
}

func (x *Exchange) hintProof(other *replica.Peer, author format.DeviceID, seq uint64, names []byte) []byte {
	revision := x.replica.Graph().HashAt(author, seq)
	return x.proof(other, "word", author[:], revision[:], names)[:macSize]
}

// HoldersHint returns the token for what Vouch last prepared.
func (x *Exchange) HoldersHint(channel wire.Name) []byte {
	w := x.vouched
	names := x.namesOf(channel, w.holders)
	body := append(binary.BigEndian.AppendUint64(nil, w.seq), names...)
	for _, p := range w.holders {
		body = append(body, x.hintProof(p, x.replica.ID(), w.seq, names)...)
	}
	return x.token(HoldersHint, channel, body)
}

// TakeHoldersHint returns the other peers that a genuine hint names. One that does not name this device, or is a
// replay, is ignored.
func (x *Exchange) TakeHoldersHint(t Token) (holders []*replica.Peer) {
	author, count := t.From, (len(t.body)-8)/(nameSize+macSize)
	if author == nil || count < 1 {
		return nil
	}
	seq, names, macs := binary.BigEndian.Uint64(t.body), t.body[8:][:count*nameSize], t.body[8+count*nameSize:]
	genuine := false
	for i := range count {
		name := names[i*nameSize:][:nameSize]
		if p := x.peerNamed(t.channel, name); p != nil {
			holders = append(holders, p)
		} else if bytes.Equal(name, x.name(t.channel, x.replica.ID())) {
			genuine = hmac.Equal(macs[i*macSize:][:macSize], x.hintProof(author, author.ID, seq, names))
		}
	}
	// On a chain that has branched, only its one tip stands for every lower number.
	g := x.replica.Graph()
	if whole := g.Repeats(author.ID) == 0 || len(g.Tips(author.ID)) == 1 && seq == g.Top(author.ID); !genuine || !whole {
		return nil
	}
	if seq == x.replica.Graph().Top(author.ID) && !x.waitsForMore(author) {
		author.SetWaitsFor(0) // It has had this device's acknowledgement.
	}
	last := &x.note(author).hinted
	if seq < last.seq || seq == last.seq && len(holders) <= len(last.holders) {
		return nil
	}
	*last = holding{seq, holders}
	for _, p := range holders {
		x.note(p).vouched[author.ID] = seq
		x.spare(p)
	}
	x.replica.Touch()
	return holders
}

// waitsForMore reports whether an author has yet to hear of attachments that are still on their way.
func (x *Exchange) waitsForMore(author *replica.Peer) bool {
	row := x.reported.Row(author.ID)
	return row != nil && row.Gap != 0
}

// spare moves a peer's Spared past the edits that their authors have vouched for.
func (x *Exchange) spare(p *replica.Peer) {
	for _, n := range x.replica.Offers.RevisionsFor(p) {
		if n.Pos > p.Spared && (n.Kind != format.Edit || n.Seq > x.note(p).vouched[n.Author]) {
			return
		}
		p.SetSpared(max(p.Spared, n.Pos))
	}
}

// Unspare voids all that authors have said of a peer, as any statement of its own does.
func (x *Exchange) Unspare(p *replica.Peer) {
	p.SetSpared(0)
	clear(x.note(p).vouched)
}

// Outgrown reports whether a peer lacks revisions other than edits whose attachments are still on their way
// here. Their authors answer for those.
func (x *Exchange) Outgrown(p *replica.Peer) bool {
	return slices.ContainsFunc(x.replica.Offers.RevisionsFor(p), func(n *history.Node) bool {
		return n.Pos > p.Spared && !slices.ContainsFunc(n.Chunks, x.replica.Chunks.Misses)
	})
}

// Owes reports whether a peer lacks something that this device may have, by its own statement and authors' hints.
func (x *Exchange) Owes(p *replica.Peer) bool {
	return x.replica.Offers.HasAnythingFor(p) && !x.spared(p)
}

func (x *Exchange) spared(p *replica.Peer) bool {
	hasGap := slices.ContainsFunc(p.Stated.Rows, func(r format.Row) bool { return r.Gap != 0 })
	if p.Spared == 0 || hasGap || p.Stated.Roster != x.replica.Roster().Digest || len(p.Wants)+len(p.Hints) > 0 {
		return false
	}
	// A copied author's own word does not make its edit synced, so each holder must be heard itself.
	if slices.ContainsFunc(x.replica.Peers.All(), func(author *replica.Peer) bool { return len(author.Copies) > 0 && x.note(p).vouched[author.ID] > 0 }) {
		return false
	}
	for _, n := range slices.Backward(x.replica.Graph().Log()) {
		if n.Pos <= p.Spared {
			break
		}
		if !x.replica.Graph().Covers(p.Frontier, n, history.Likely) {
			return false
		}
	}
	return true
}
