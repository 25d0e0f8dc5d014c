package exchange

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/replica"
)

// holdings is what a device held at some moment.
type holdings struct {
	format.Statement
	position, changes uint64
	handovers         uint8
}

func (x *Exchange) holdings() holdings {
	return holdings{x.replica.Statements.Draft(), x.replica.Position(), x.replica.Changes(), x.replica.Editions.Handovers()}
}

// general hashes what a statement says apart from its rows.
func (h holdings) general() format.Hash {
	h.Rows, h.Reach = nil, 0
	return digestOf(h.Statement)
}

// News says who waits to hear of a change to what this device holds.
type News struct {
	// Authors wait for an acknowledgement of their edits.
	Authors []*replica.Peer
	// General says that every peer must have it from this device's own signature: it holds another act or
	// checkpoint, has erased history, has another server list, or has completed an attachment that others can now get from it.
	General bool
}

// TakeNews returns the news since it was last called. This device's own edits are not part of it.
func (x *Exchange) TakeNews() (news News) {
	if x.reported.changes == x.replica.Changes() {
		return news
	}
	before, now := x.reported, x.holdings()
	x.reported = now
	news.General = before.general() != now.general() || before.handovers != now.handovers
	for _, n := range slices.Backward(x.replica.Graph().Log()) {
		if n.Pos <= before.position {
			break
		}
		switch author := x.Peer(n.Author); {
		case n.Kind != format.Edit || author == nil && !n.Local:
			news.General = true
		case author != nil && !slices.Contains(news.Authors, author):
			news.Authors = append(news.Authors, author)
		}
	}
	for _, row := range before.Rows {
		if after := now.Row(row.Device); row.Gap != 0 && (after == nil || after.Gap != row.Gap) {
			news.General = true
			if author := x.Peer(row.Device); author != nil && !slices.Contains(news.Authors, author) {
				news.Authors = append(news.Authors, author)
			}
		}
	}
	return news
}
