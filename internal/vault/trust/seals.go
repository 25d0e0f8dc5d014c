package trust

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/old/legacy"
)

// Seals reads one device's seals, and remembers what it has worked out of them.
type Seals struct {
	local *local.Store
	trust *Acts

	reader  *legacy.Reader
	chunks  map[format.Hash]SealChunks
	members map[format.DeviceID]bool // those that version 1 admitted, as of roster
	roster  *membership.Roster
	urgent  map[format.Hash]bool // the answers of UrgentInSeal
}

// NewSeals returns a Seals.
func NewSeals(store *local.Store, acts *Acts) *Seals {
	return &Seals{local: store, trust: acts}
}

// Changed follows the arrival of a seal, or of one of its chunks.
func (sr *Seals) Changed() { sr.urgent = nil }

func (sr *Seals) ShowBranch(author format.DeviceID, tips []format.Ref) bool {
	tips = slices.DeleteFunc(slices.Clone(tips), sr.isFirstSeal)
	branches := func(t format.Ref) bool {
		return !sr.local.Graph.Holds(t) && (len(tips) > 1 || t.Seq <= sr.local.Graph.Top(author))
	}
	return slices.ContainsFunc(tips, branches) && !sr.trust.ForkExplained(author, tips)
}

// SealChunks are a seal's chunks. The records wait for the essential ones: the pack and the snapshots.
type SealChunks struct{ Pack, Essential, Attachments []format.Hash }

// AdmittedOld reports whether version 1 admitted a device. No other can have written anything of that version.
func (sr *Seals) AdmittedOld(id format.DeviceID) bool {
	if sr.roster != sr.trust.Roster() {
		sr.roster, sr.members = sr.trust.Roster(), map[format.DeviceID]bool{}
		for _, a := range sr.trust.Roster().Acts {
			if a.Version == legacy.Version && (a.Kind == format.Genesis || a.Kind == format.Admit) {
				sr.members[a.Op.Device.ID()], sr.members[sr.trust.Roster().Paper.ID] = true, true
			}
		}
	}
	return sr.members[id]
}

func SealsAmong(nodes []*history.Node) (seals []*history.Node) {
	for _, n := range nodes {
		if n.Kind == format.Seal {
			seals = append(seals, n)
		}
	}
	return seals
}

func (sr *Seals) ChunksOf(n *history.Node) SealChunks {
	chunks, ok := sr.chunks[n.Hash]
	if ok {
		return chunks
	}
	rev, err := format.ParseRevision(sr.local.Vault, sr.local.Header(n))
	if sr.local.Tx.Fail(err); err != nil {
		return chunks
	}
	if sr.chunks == nil {
		sr.chunks = map[format.Hash]SealChunks{}
	}
	essential := rev.Op.Packed + rev.Op.Snapshot
	sr.chunks[n.Hash] = SealChunks{n.Chunks[:rev.Op.Packed], n.Chunks[:essential], n.Chunks[essential:]}
	return sr.chunks[n.Hash]
}

// InSeal reports whether a missing chunk is one that the records wait for.
func (sr *Seals) InSeal(h format.Hash) bool {
	return slices.ContainsFunc(sr.local.Chunks.Incomplete(), func(n *history.Node) bool {
		return n.Kind == format.Seal && slices.Contains(sr.ChunksOf(n).Essential, h)
	})
}

func (sr *Seals) SealReader() *legacy.Reader {
	if sr.reader == nil {
		sr.reader = &legacy.Reader{Vault: sr.local.Vault, Identity: func(id format.DeviceID) *format.Identity {
			if !sr.AdmittedOld(id) {
				return nil
			}
			return sr.trust.Roster().Get(id).Identity
		}}
	}
	return sr.reader
}

// isFirstSeal reports whether a revision is the one with which a device was upgraded, or may be if it has not
// arrived. A folder that is put back as it was before its upgrade signs that again, with no edit.
func (sr *Seals) isFirstSeal(ref format.Ref) bool {
	if ref.Seq != 1 || !sr.AdmittedOld(ref.Author) {
		return false
	}
	link, held := sr.local.Graph.Link(ref)
	return !held || link.Imprint.Kind() == format.Seal
}

// OnlySealedTwice reports whether first seals account for every number that an author has used again.
func (sr *Seals) OnlySealedTwice(author format.DeviceID) bool {
	if !sr.AdmittedOld(author) {
		return false
	}
	var seals uint64
	for l := range sr.local.Graph.Between(author, nil, sr.local.Graph.Tips(author)) {
		if sr.isFirstSeal(l.Ref) {
			seals++
		}
	}
	return seals > 1 && sr.local.Graph.Repeats(author) == seals-1
}

const (
	// SealPatience is how long checkpoints wait for a seal. After that they leave it out of their
	// sets, so that it stays stored, and merges like any late seal once it can be read.
	SealPatience = 24 * time.Hour
	// UrgentSealChunks is how many chunks of one signer's seals may go where attachments have no room.
	UrgentSealChunks = 256
	// maxSealedChunks bounds the essential chunks that one signer's stored seals name. An honest one has fewer than half as many.
	maxSealedChunks = 2 * format.MaxChunksPerCheckpoint
	// MaxUnseenAttachments bounds the other chunks of its stored seals that are missing here. Unerased history can name
	// any number, so there is no bound on the rest: a further seal waits until enough of these have come.
	MaxUnseenAttachments = 8 * format.MaxChunksPerCheckpoint
)

// UrgentInSeal reports whether the records wait for a chunk, and its seal's signer is within UrgentSealChunks.
func (sr *Seals) UrgentInSeal(h format.Hash) bool {
	if sr.urgent == nil {
		sr.urgent = map[format.Hash]bool{}
		used := map[format.DeviceID]int{}
		for _, n := range SealsAmong(sr.local.Graph.Log()) {
			for _, chunk := range sr.ChunksOf(n).Essential {
				if used[n.Author]++; used[n.Author] <= UrgentSealChunks {
					sr.urgent[chunk] = true
				}
			}
		}
	}
	return sr.urgent[h]
}

// CheckSealSize says why a seal that comes from its own signer names too much.
func (sr *Seals) CheckSealSize(seal *format.Revision) error {
	named, unseen := seal.Op.Packed+seal.Op.Snapshot, 0
	for _, n := range SealsAmong(sr.local.Graph.Chain(seal.Author)) {
		chunks := sr.ChunksOf(n)
		named += len(chunks.Essential)
		for _, h := range chunks.Attachments {
			if !sr.local.Chunks.Has(h) {
				unseen++
			}
		}
	}
	if named > maxSealedChunks || unseen >= MaxUnseenAttachments {
		return ErrSeal
	}
	return nil
}
