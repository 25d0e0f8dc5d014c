package replica

import (
	"bytes"
	"encoding/binary"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/txn"
)

// A letter asks for a few chunks by hash. Those may all be lost, so if it needs more it also names them briefly. Whatever
// is concluded from a chunk's absence from a letter needs a list that is known to be whole.

// moreWanted ends a list of wanted chunks that leaves some out for lack of room. No chunk has this hash.
var moreWanted format.Hash

// WantedChunks is what a letter asks for by hash.
func (r *Replica) WantedChunks() []format.Hash {
	wanted := r.MissingChunks()
	if len(wanted) < len(r.missing) {
		wanted = append(wanted, moreWanted)
	}
	return wanted[:min(len(wanted), format.MaxWant)]
}

// listsAll reports whether the sender of a letter lacks no chunks but those that it asks for by hash.
func listsAll(wanted []format.Hash) bool {
	return len(wanted) < format.MaxWant && !slices.Contains(wanted, moreWanted)
}

// Lacks returns what a letter says beside WantedChunks, or nil if that is all. Where even the brief names are too
// many, each turn has another stretch of them, so that every chunk is asked for without a cursor to lose.
func (r *Replica) Lacks(turn uint64) *format.Lacks {
	if listsAll(r.WantedChunks()) {
		return nil
	}
	names := r.missingNames()
	lacks := &format.Lacks{Names: names, NoRoom: r.chunksThatFit() == 0}
	if len(names) > format.MaxLacks {
		start := format.Sum("turn", format.Encode([]uint64{r.Counter(), turn}))
		first := binary.BigEndian.Uint64(start[:]) % uint64(len(names))
		lacks.Names, lacks.Sum = slices.Concat(names[first:], names[:first])[:format.MaxLacks], new(sumOfNames(names))
	}
	return lacks
}

func (r *Replica) missingNames() []format.Digest {
	names := make([]format.Digest, len(r.missing))
	for i, h := range r.missing {
		names[i] = h.Short()
	}
	slices.SortFunc(names, func(a, b format.Digest) int { return bytes.Compare(a[:], b[:]) })
	return names
}

func sumOfNames(names []format.Digest) format.Hash { return format.Sum("lacks", format.Encode(names)) }

// lacking is what a letter says of the chunks that its sender lacks.
type lacking struct {
	names  map[format.Digest]bool
	whole  bool // it lacks no others
	noRoom bool // it wants only those that it asks for by hash
}

func (l lacking) has(h format.Hash) bool { return l.names[h.Short()] }

func (r *Replica) lackingIn(letter *format.Letter) lacking {
	l := lacking{whole: listsAll(letter.Want)}
	var names []format.Digest
	if more := letter.Lacks; more != nil {
		names, l.whole, l.noRoom = more.Names, more.Sum == nil, more.NoRoom
		if !l.whole {
			if own := r.missingNames(); sumOfNames(own) == *more.Sum {
				names, l.whole = own, true
			}
		}
	}
	if len(names)+len(letter.Want) > 0 {
		l.names = make(map[format.Digest]bool, len(names)+len(letter.Want))
	}
	for _, name := range names {
		l.names[name] = true
	}
	for _, h := range letter.Want {
		l.names[h.Short()] = true
	}
	return l
}

// heldOf returns the chunks held here that a letter names, in order of hash.
func (r *Replica) heldOf(l lacking) (held []format.Hash) {
	for h, size := range r.chunks {
		if size > 0 && l.has(h) {
			held = append(held, h)
		}
	}
	slices.SortFunc(held, format.Hash.Compare)
	return held
}

// WantsOf returns the chunks that a letter asks for by hash, and then those held here that it asks for briefly.
func (r *Replica) WantsOf(letter *format.Letter) []format.Hash {
	if letter.Lacks == nil || letter.Lacks.NoRoom {
		return letter.Want
	}
	asked := func(h format.Hash) bool { return slices.Contains(letter.Want, h) }
	return slices.Concat(letter.Want, slices.DeleteFunc(r.heldOf(r.lackingIn(letter)), asked))
}

// TakeWants notes what a peer's latest letter asks for, and reports whether that has changed.
func (r *Replica) TakeWants(p *Peer, m *Mail) (changed bool) {
	wants := r.WantsOf(m.Letter)
	changed = !slices.Equal(p.Wants, wants) || !slices.Equal(p.Hints, m.Marks)
	if p.AsOf, p.lacks = m.Stated.Counter, r.lackingIn(m.Letter); changed {
		p.Wants, p.Hints = wants, m.Marks
	}
	// A copy of the peer may have made another statement under the same counter.
	if bytes.Equal(m.Stated.Raw, p.Stated.Raw) && p.lacks.whole && !slices.ContainsFunc(wants, r.HoldsChunk) && (!p.lacks.noRoom || r.heldOf(p.lacks) == nil) {
		p.Supplied = m.Stated.Counter
	} else {
		r.unsate(p)
	}
	return changed
}

// supplied reports whether a peer has listed all the chunks that it lacks, none of them is held here, and nothing
// has been heard or stored since that may change this.
func (p *Peer) supplied() bool { return p.Supplied != 0 && p.Supplied >= p.News }

// unsate takes back a peer's word that it lacks nothing held here. A restart must not bring it back.
func (r *Replica) unsate(p *Peer) {
	if p.supplied() && p.hasGap() {
		r.tx.Mark(txn.State | txn.Status)
	}
	p.Supplied = 0
}

func sameGaps(a, b *format.SignedStatement) bool {
	gaps := func(s *format.SignedStatement) (rows []format.Row) {
		return slices.DeleteFunc(slices.Clone(s.Rows), func(row format.Row) bool { return row.Gap == 0 })
	}
	return slices.EqualFunc(gaps(a), gaps(b), func(x, y format.Row) bool { return x.Device == y.Device && x.Gap == y.Gap })
}

// noteWanted adds a chunk that has come to the wants of the peers that had named it briefly.
func (r *Replica) noteWanted(chunk format.Hash) {
	for _, p := range r.peers {
		if !p.lacks.has(chunk) && (p.lacks.whole || !p.hasGap()) {
			continue
		}
		r.unsate(p)
		if p.lacks.has(chunk) && !p.lacks.noRoom && !slices.Contains(p.Wants, chunk) {
			p.Wants = append(p.Wants, chunk)
		}
	}
}

// MayWantUnsaid returns what a peer's statement leaves it open that it lacks, unless its latest letter is at hand and
// names all. Letters are not stored, so a bundle is seldom written with one.
func (r *Replica) MayWantUnsaid(p *Peer) (chunks []format.Hash) {
	if p.Stated.Raw == nil || p.AsOf == p.Stated.Counter && p.lacks.whole && p.Stated.Holes == nil {
		return nil
	}
	for _, n := range r.graph.Log() {
		if row := p.Stated.Row(n.Author); row != nil && n.Seq <= row.Hole && n.Kind.HasValues() {
			chunks = append(chunks, n.Hash)
		}
	}
	for _, k := range r.active {
		if !r.startsFrom(p, k) {
			chunks = append(chunks, k.essentialChunks()...)
		}
	}
	erased := func(row format.Row) bool {
		return row.Gap == baseGap || row.Gap != 0 && row.Gap <= r.graph.Floor(row.Device)
	}
	// A lost attachment leaves such a gap for good.
	if slices.ContainsFunc(p.Stated.Rows, erased) && !p.supplied() {
		for _, k := range r.checkpoints {
			chunks = append(chunks, k.attachments()...)
		}
	}
	return chunks
}
