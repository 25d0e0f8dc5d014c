package exchange

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/replica"
)

// paged is the pages that were last cut, and all that they follow from. Each answer of each mailbox calls for a plan, and
// cutting a long backlog anew would take most of a wake's processor time.
type paged struct {
	of      pagedLog
	readers []pagedFor
	pages   []*Part
}

type pagedLog struct {
	changes, position uint64
	stored, limit     int
}

type pagedFor struct {
	peer            *replica.Peer
	frontier, hints []format.Ref
}

// pagesFor is revisionParts, remembered. The caller may append to the list, and must not change its parts.
func (x *Exchange) pagesFor(peers []*replica.Peer, limit int) []*Part {
	last := &x.paged
	same := func(was pagedFor, p *replica.Peer) bool {
		return was.peer == p && p.TwinAt == 0 && slices.Equal(was.frontier, p.Frontier) && slices.Equal(was.hints, p.Hints)
	}
	log := pagedLog{x.replica.Changes(), x.replica.Position(), len(x.replica.Graph().Log()), limit}
	if last.of != log || !slices.EqualFunc(last.readers, peers, same) {
		*last = paged{of: log, pages: x.revisionParts(peers, limit)}
		for _, p := range peers {
			last.readers = append(last.readers, pagedFor{p, slices.Clone(p.Frontier), slices.Clone(p.Hints)})
		}
	}
	return slices.Clip(last.pages)
}
