package legacy

import (
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
)

// State is the part of a version-1 store's state that version 2 does not keep.
type State struct {
	Head  format.Hash   `cbor:"1,keyasint"`
	Bases []format.Hash `cbor:"7,keyasint"`
	// Upkeep counts the erased revisions that are not edits, for each identity that the device has had.
	Upkeep map[format.DeviceID]int `cbor:"21,keyasint"`
}

// Intact reports whether a store's history lacks no revision, as far as version 1 could tell.
func (s *Seal) Intact(head format.Hash) bool {
	stored, tips := map[format.Ref]bool{}, map[format.Ref]bool{}
	for _, k := range s.Bases {
		for _, t := range k.Parents {
			tips[t] = true
		}
	}
	for _, rev := range s.Revisions {
		stored[rev.Ref()], tips[rev.Ref()] = true, true
	}
	floors := s.floors()
	for _, rev := range s.Revisions {
		for _, p := range rev.Parents {
			if !stored[p] && p.Seq > floors[p.Author] {
				return false
			}
			if p.Author == rev.Author {
				delete(tips, p)
			}
		}
	}
	// The releases differed over which tips of several bases stand.
	return len(s.Bases) > 1 || head == format.Sum("head", format.Encode(slices.SortedFunc(maps.Keys(tips), format.Ref.Compare)))
}

// floors returns each author's highest erased number.
func (s *Seal) floors() map[format.DeviceID]uint64 {
	floors := map[format.DeviceID]uint64{}
	for _, k := range s.Bases {
		for _, t := range k.Parents {
			floors[t.Author] = max(floors[t.Author], t.Seq)
		}
	}
	return floors
}

// Statement is a statement of version 1.
type Statement struct {
	_        struct{} `cbor:",toarray"`
	Device   format.DeviceID
	Counter  uint64
	Time     int64
	Restored bool
	Beacon   uint32
	Reach    uint8
	Rows     []row
	Acts     uint32
	Roster   format.Digest
	Bases    []format.Digest
}

type row struct {
	_        struct{} `cbor:",toarray"`
	Device   format.DeviceID
	Tips     []format.Tip
	Gap      uint64
	Echo     uint64
	EchoTime int64
	Diverged uint64
}

// ParseStatement decodes a statement, and does not check its signature.
// What does not decode says that its device holds nothing.
func ParseStatement(raw []byte) *Statement {
	s, end := new(Statement), len(raw)-len(format.Signature{})
	if end < 1 || format.Decode(raw[1:end], s) != nil {
		return new(Statement)
	}
	return s
}

func (s *Statement) row(author format.DeviceID) (tips []format.Ref, top, gap uint64) {
	for _, r := range s.Rows {
		if r.Device == author && !s.Restored {
			tips, gap = r.tips(), r.Gap
		}
	}
	return tips, history.TopOf(tips, author), gap
}

func (r row) tips() (tips []format.Ref) {
	for _, t := range r.Tips {
		tips = append(tips, format.Ref{Author: r.Device, Seq: t.Seq, Hash: t.Hash})
	}
	return tips
}

// Reaches reports whether the statement's device has an author's revisions up to some number.
func (s *Statement) Reaches(r format.Ref) bool {
	_, top, _ := s.row(r.Author)
	return r.Seq <= top
}

// Acknowledged returns those of an author's revisions in a store that a peer has signed for, attachments included.
func (s *Statement) Acknowledged(store *Seal, lineage *Lineage, author format.DeviceID) (digests []format.Digest) {
	tips, _, gap := s.row(author)
	// Revisions that were saved together have one time, and count only together.
	times, hasChunks := map[name]int64{}, map[int64]bool{}
	for _, rev := range store.Revisions {
		if rev.Author == author {
			times[nameOf(rev.Ref())], hasChunks[rev.Time] = rev.Time, hasChunks[rev.Time] || len(rev.Chunks) > 0
		}
	}
	erasedGap := gap > history.TopOf(tips, author) // It stands for attachments of edits that the peer has erased.
	for _, n := range slices.SortedFunc(maps.Keys(lineage.Cover(tips).has), name.compare) {
		time, stored := times[n]
		if gap == 0 || stored && (!hasChunks[time] || n.seq < gap && !erasedGap) {
			digests = append(digests, n.digest)
		}
	}
	return digests
}

// Lacks counts an author's edits in a store that a peer has not acknowledged. upkeep is as in State.
func (s *Statement) Lacks(store *Seal, lineage *Lineage, author format.DeviceID, upkeep int) (count int) {
	tips, top, gap := s.row(author)
	cover, floor := lineage.Cover(tips), store.floors()[author]
	for _, rev := range store.Revisions {
		lacksChunks := len(rev.Chunks) > 0 && gap != 0 && rev.Seq >= gap
		if rev.Author == author && rev.Kind == format.Edit && (lacksChunks || !cover.Has(rev.Ref())) {
			count++
		}
	}
	unproved := func(t format.Ref) bool { return t.Author == author && !cover.Has(t) }
	lacksErased := slices.ContainsFunc(store.Bases, func(k *format.Revision) bool { return slices.ContainsFunc(k.Parents, unproved) })
	switch {
	case !lacksErased && (gap == 0 || gap > floor):
		return count
	case top == 0:
		return count + max(int(floor)-upkeep, 1)
	}
	// Which of the erased revisions were edits is no longer known.
	return count + int(max(floor-min(top, floor), 1))
}
