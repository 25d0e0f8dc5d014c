package format

import "slices"

// MaxItem bounds a page or a chunk that is fetched by ranges.
const MaxItem = 1 << 20

// Item is one entry of an offer: a page of acts or revisions, or a chunk.
type Item struct {
	_    struct{} `cbor:",toarray"`
	ID   Hash
	Kind ItemKind
	Size uint32
	// Last holds, for revisions in a deposit, pairs of a statement row's index and the highest
	// sequence number of that author in the page, so that a reader can tell whether it needs it.
	Last []uint64
}

// EarlierParts lists the items of a deposit that were left under earlier keys.
type EarlierParts []PartsUnder

// PartsUnder is those of one key.
type PartsUnder struct {
	_     struct{} `cbor:",toarray"`
	Key   [32]byte
	Items []Digest
}

// With adds an item.
func (e EarlierParts) With(key [32]byte, id Hash) EarlierParts {
	i := slices.IndexFunc(e, func(p PartsUnder) bool { return p.Key == key })
	if i < 0 {
		return append(e, PartsUnder{Key: key, Items: []Digest{id.Short()}})
	}
	e[i].Items = append(e[i].Items, id.Short())
	return e
}

// ItemKind says what an item holds.
type ItemKind uint8

// The kinds of item.
const (
	ActsItem ItemKind = iota
	RevisionsItem
	ChunkItem
	PackItem  // several small chunks; Item.Last has the first eight bytes of each one's hash
	GrantItem // a page with the paper key's share of some grants
)

// HoldsChunks reports whether an item is no page.
func (i Item) HoldsChunks() bool { return i.Kind == ChunkItem || i.Kind == PackItem }

// PageID names a page by what it holds, so that every device that cuts the same page gives it the same name.
// A removal counts differently with and without its body.
func PageID(acts []*Revision, revisions []Hash) Hash {
	text := make([]byte, 0, (len(acts)+len(revisions))*(len(Hash{})+1))
	for _, a := range acts {
		text = append(append(text, a.Hash[:]...), byte(min(len(a.Raw.Body), 1)))
	}
	for _, h := range revisions {
		text = append(append(text, h[:]...), 2)
	}
	return Sum("page", text)
}

// Mention stands, among a page's revisions, for an act that its reader has already. It has no header, and the
// act's hash for a body.
func Mention(act Hash) Signed { return Signed{Body: act[:]} }

// Mentioned returns the act that s stands for, if it is a mention.
func (s *Signed) Mentioned() (act Hash, ok bool) {
	if len(s.Header) > 0 || len(s.Body) != len(act) {
		return act, false
	}
	return Hash(s.Body), true
}

// MentionID is what a mention adds to a page's ID in place of the act's hash, since the page's bytes differ.
func MentionID(act Hash) Hash { return Sum("mention", act[:]) }

// Range asks a peer for part of an item that it has offered.
type Range struct {
	_              struct{} `cbor:",toarray"`
	ID             Hash
	Offset, Length uint32
	// Counter is that of the sender's latest statement. With the letter's serial it shows a replay.
	Counter uint64
	// Rate is how many bytes a second the sender has had from the reader, or 0 if it has yet to measure that.
	Rate uint32
	// Brief says that the sender has met no queue, so that nothing is gained by making it wait its turn.
	Brief bool
	// Idle says that a refusal has just come so promptly that the reader's link can have no queue.
	Idle bool
}

// Piece answers a Range. It has no data if the item is not held, or its sender is busy.
type Piece struct {
	_      struct{} `cbor:",toarray"`
	ID     Hash
	Offset uint32
	Data   []byte
	// Busy says that the sender is giving the item to another peer, from which the reader can then get it.
	Busy bool
}
