package history

import (
	"crypto/sha256"
	"errors"
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/format"
)

// Spine is every link under a frontier, in blocks that ascend by author and number. The blocks depend
// only on that set of links, so devices that hold it make the same ones, and never need to send them.
type Spine []Block

// Block describes a chunk of packed links, well enough that a straight one need not be read at a start.
type Block struct {
	_           struct{} `cbor:",toarray"`
	Chunk       format.Hash
	Author      format.DeviceID
	First, Last uint64
	Edits       int
	// Straight says that each link has only the one before as its previous. The first has Start,
	// unless its number is 1. End is the hash of the last.
	Straight   bool
	Start, End format.Hash
}

// Span is how many sequence numbers one block is for. A full block never changes again.
const Span = 2048

func (b *Block) previous() []format.Ref {
	if b.First == 1 {
		return nil
	}
	return []format.Ref{{Author: b.Author, Seq: b.First - 1, Hash: b.Start}}
}

func countEdits(links []format.Link) (count int) {
	for _, l := range links {
		if l.Imprint.Kind() == format.Edit {
			count++
		}
	}
	return count
}

func describe(data []byte, links []format.Link) Block {
	first, last := links[0], links[len(links)-1]
	b := Block{
		Chunk: sha256.Sum256(data), Author: first.Author, First: first.Seq, Last: last.Seq,
		Edits: countEdits(links), Straight: len(first.Previous) <= 1, End: last.Hash,
	}
	if len(first.Previous) == 1 {
		b.Start = first.Previous[0].Hash
	}
	for i := range links[1:] {
		b.Straight = b.Straight && links[i+1].Follows(links[i].Ref)
	}
	return b
}

// Chunks lists the spine's chunks.
func (s Spine) Chunks() []format.Hash {
	chunks := make([]format.Hash, len(s))
	for i, b := range s {
		chunks[i] = b.Chunk
	}
	return chunks
}

// open returns a block's links, or none if its chunk cannot be read. The reader reports that.
func (g *Graph) open(b *Block) []format.Link {
	if g.needed == nil {
		g.needed = map[format.Hash]bool{}
	}
	g.needed[b.Chunk] = true
	links, ok := g.opened[b.Chunk]
	if !ok {
		links, _ = format.UnpackLinks(g.read(b.Chunk))
		if g.opened == nil {
			g.opened = map[format.Hash][]format.Link{}
		}
		g.opened[b.Chunk] = links
	}
	return links
}

// TakeNeeded returns the blocks whose links have been looked at since the last call, or since New.
func (g *Graph) TakeNeeded() (blocks map[format.Hash]bool) {
	blocks, g.needed = g.needed, nil
	return blocks
}

// Release frees the blocks that have been read, if they are more than the few that peers' tips lie in.
func (g *Graph) Release() {
	const few = 8
	if len(g.opened) > few {
		g.opened = nil
	}
}

// Spine cuts the links under some tips into blocks of span numbers, and passes the bytes of each to store,
// unless it is one of the graph's own. The graph must hold the tips.
func (g *Graph) Spine(tips []format.Ref, span uint64, store func(Block, []byte)) (spine Spine) {
	for _, author := range g.authors {
		c, cover := g.chains[author], g.Cover(author, tips, Proved)
		for first, top := uint64(1), TopOf(tips, author); first <= top; first += span {
			if b := c.wholeBlock(cover, first, first+span-1); b != nil {
				spine = append(spine, *b)
				continue
			}
			var links []format.Link
			for _, s := range c.strands {
				links = slices.AppendSeq(links, c.links(s, first, min(first+span-1, cover.end(s))))
			}
			slices.SortFunc(links, func(a, b format.Link) int { return a.Compare(b.Ref) })
			for len(links) > 0 {
				some := links[:fitting(links)]
				data := format.PackLinks(some)
				b := describe(data, some)
				store(b, data)
				spine, links = append(spine, b), links[len(some):]
			}
		}
	}
	return spine
}

// wholeBlock returns the unread block that is all that a cover has of the numbers from first to last, or nil.
func (c *chain) wholeBlock(cover Cover, first, last uint64) (whole *Block) {
	for _, s := range c.strands {
		end := min(last, cover.end(s))
		switch pieces := s.piecesIn(first, end); {
		case len(pieces) == 0:
		case whole != nil || len(pieces) > 1 || pieces[0].block == nil:
			return nil
		case pieces[0].first != first || pieces[0].block.Last != end:
			return nil
		default:
			whole = pieces[0].block
		}
	}
	return whole
}

// fitting counts how many of the links go into one chunk. Only many branches need a second.
func fitting(links []format.Link) int {
	size, before := 0, format.Ref{}
	for i := range links {
		if size += links[i].PackedSize(before); size > format.ChunkSize {
			return i
		}
		before = links[i].Ref
	}
	return len(links)
}

// ErrFalseSpine refuses chunks that are not the spine of the tips that they came with.
var ErrFalseSpine = errors.New("a checkpoint whose spine does not lead to its parents")

// ReadSpine checks that some chunks are exactly the spine of some tips. If the tips' authors signed them,
// they signed every link in it. It also returns a graph of those links alone.
func ReadSpine(tips []format.Ref, span uint64, chunks []format.Hash, read func(format.Hash) []byte) (Spine, *Graph, error) {
	var spine Spine
	byAuthor := map[format.DeviceID][]Block{}
	seen := map[format.Hash]bool{}
	for _, h := range chunks {
		if seen[h] { // Naming one large chunk many times must not multiply the work.
			return nil, nil, ErrFalseSpine
		}
		seen[h] = true
		data := read(h)
		links, err := format.UnpackLinks(data)
		if err != nil {
			return nil, nil, ErrFalseSpine
		}
		b := describe(data, links)
		spine, byAuthor[b.Author] = append(spine, b), append(byAuthor[b.Author], b)
	}
	g := New(read)
	for author := range maps.Keys(byAuthor) {
		if !g.chain(author).addBlocks(byAuthor[author]) {
			return nil, nil, ErrFalseSpine
		}
	}
	if !slices.Equal(g.Frontier(), tips) || !slices.Equal(g.Spine(tips, span, func(Block, []byte) {}).Chunks(), chunks) {
		return nil, nil, ErrFalseSpine
	}
	return spine, g, nil
}
