package exchange

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/history"
)

// A mailbox that is short of room still takes a check-in whose parts are all small. So once one has turned a part away, pages
// are no longer regrouped for it: those that it has stay, and each further revision is a page of its own.
// See journal/bugs/a-nearly-full-mailbox-stops-taking-small-edits.md.

const (
	// smallPart is the largest sealed part that every such mailbox takes.
	smallPart = 4 << 10
	// tightFor is how long it is then taken to be short of room.
	tightFor = time.Hour
)

// shortage is what one connection has learnt of a mailbox's room.
type shortage struct {
	tightAt  int64 // when it last turned a part away
	noRoom   bool  // that was a small page, with no confirmed attachment in its way
	asksLess bool
}

func (b *Mailbox) isTight() bool { return !b.olderThan(tightFor, b.tightAt) }

// noteLimit follows the answer to a check-in, with the parts that it brought, or to an upload.
func (b *Mailbox) noteLimit(limit wire.Limit, brought []wire.Part) {
	if limit == 0 || limit == wire.LimitQuota {
		return
	}
	wasTight, hadNoRoom := b.isTight(), b.noRoom
	onlySmall := len(brought) > 0 && !slices.ContainsFunc(brought, func(p wire.Part) bool { return len(p.Data) > smallPart })
	b.tightAt, b.noRoom = b.x.replica.Now(), wasTight && (hadNoRoom || onlySmall)
	b.asksLess = !wasTight || b.noRoom != hadNoRoom
}

// AsksLess reports, once, that the next check-in will ask less of the mailbox than the one that has just met a limit.
func (b *Mailbox) AsksLess() (less bool) {
	less, b.asksLess = b.asksLess, false
	return less
}

// InPieces returns a plan for a mailbox that may be short of room.
func (b *Mailbox) InPieces(plan *Plan) *Plan {
	if !b.isTight() {
		return plan
	}
	sizes := map[int]bool{}
	for _, size := range b.held {
		sizes[size] = true
	}
	split := *plan
	split.Parts, split.Own = nil, slices.DeleteFunc(slices.Clone(plan.Own), func(p *Part) bool { return slices.Contains(plan.Parts, p) })
	for _, p := range plan.Parts {
		pieces := []*Part{p}
		if len(p.nodes) > 0 && !b.Holds(p) {
			pieces = b.piecesOf(p, sizes)
		}
		if slices.Contains(plan.Own, p) {
			split.Own = append(split.Own, pieces...)
		}
		for _, piece := range pieces {
			split.Parts = append(split.Parts, b.withActInHead(piece, &split))
		}
		if len(split.Parts) > planParts || sizeOfParts(split.Parts) > b.Room() {
			return plan
		}
	}
	return &split
}

// piecesOf cuts a page into those that the mailbox has, which are of some sizes, and single revisions.
func (b *Mailbox) piecesOf(p *Part, sizes map[int]bool) (pieces []*Part) {
	piece := func(nodes []*history.Node) *Part {
		part := *p
		part.Parcel = newPage(nil, nodes)
		return &part
	}
	for nodes := p.nodes; len(nodes) > 0; {
		next, size := piece(nodes[:1]), int(newPage(nil, nil).Size)
		for i, n := range nodes {
			if size += n.Size; i > 0 && sizes[sealedSize(size)] && b.Holds(piece(nodes[:i+1])) {
				next = piece(nodes[:i+1])
			}
		}
		pieces, nodes = append(pieces, next), nodes[len(next.nodes):]
	}
	return pieces
}

// withActInHead has a page only mention an act that is too large, such as the grant of a new key. A head may still grow.
func (b *Mailbox) withActInHead(p *Part, plan *Plan) *Part {
	if len(p.nodes) != 1 || !p.nodes[0].Kind.IsAct() || sealedSize(int(p.Size)) <= smallPart || b.Holds(p) {
		return p
	}
	part, n := *p, p.nodes[0]
	part.Parcel = mentions{n.Hash: true}.page(nil, p.nodes)
	for _, act := range b.x.replica.Roster().Of(n.Kind) {
		if act.Hash == n.Hash {
			plan.headActs = append(plan.headActs, act)
		}
	}
	plan.Own = append(plan.Own, p) // No edit is called left meanwhile, since a later head may lack the act.
	return &part
}

// smallPages returns as many of the small pages that the mailbox lacks as go with a check-in. One large part would have them all turned away.
func (b *Mailbox) smallPages(parts []*Part) (small []*Part) {
	room := InlineLimit
	for _, p := range parts {
		if size := sealedSize(int(p.Size)); !p.HoldsChunks() && size <= min(smallPart, room) && !b.Holds(p) {
			small, room = append(small, p), room-size
		}
	}
	return small
}

// ToUpload returns the parts of a write that go by ranges. Those would be turned away while check-ins still get small pages through.
func (b *Mailbox) ToUpload(w Write) []*Part {
	if b.isTight() && len(w.Inline) > 0 {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(w.Due), func(p *Part) bool { return b.Holds(p) || slices.Contains(w.Inline, p) })
}
