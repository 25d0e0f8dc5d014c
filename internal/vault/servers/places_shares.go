package servers

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/txn"
)

// A thief with a mailbox of his own could make a sweep fill the disk. So each writer has a share, and his cannot hide an
// honest device's edit. Writers that the roster lacks have one between them, since a thief can make those up.

// Share is what a sweep has taken from one writer's slots.
type Share struct {
	_                struct{} `cbor:",toarray"`
	Bytes, Revisions int
}

const (
	// The bytes of one share are twice the usual quota.
	maxLostBytes, maxLostRevisions = 32 << 20, 4096
	// maxShares bounds the sum, since a thief may have paired any number of devices.
	maxShares = 8
	// maxPages bounds the names of finished pages. To forget one costs a second fetch.
	maxPages = 2048
)

func (pl *Places) accountOf(writer format.DeviceID) format.DeviceID {
	if pl.trust.Roster().Get(writer) == nil {
		return format.DeviceID{}
	}
	return writer
}

// MayTake reports whether a sweep may store more from a writer's slots. Ask only with something to store, since a refusal is a doubt.
func (pl *Places) MayTake(a *Abandoned, writer format.DeviceID) bool {
	var sum Share
	for _, s := range a.Shares {
		sum.Bytes, sum.Revisions = sum.Bytes+s.Bytes, sum.Revisions+s.Revisions
	}
	own := a.Shares[pl.accountOf(writer)]
	if !a.Lost || max(own.Bytes, sum.Bytes/maxShares) < maxLostBytes && max(own.Revisions, sum.Revisions/maxShares) < maxLostRevisions {
		return true
	}
	pl.NoteBound()
	return false
}

// Charge adds to a writer's share.
func (pl *Places) Charge(a *Abandoned, writer format.DeviceID, taken Share) {
	if !a.Lost {
		return
	}
	if a.Shares == nil {
		a.Shares = map[format.DeviceID]Share{}
	}
	account := pl.accountOf(writer)
	a.Shares[account] = Share{Bytes: a.Shares[account].Bytes + taken.Bytes, Revisions: a.Shares[account].Revisions + taken.Revisions}
	pl.observer.Unsaved(true)
}

// HasPage reports whether a page has been read, from any mailbox.
func (a *Abandoned) HasPage(id format.Hash) bool { return slices.Contains(a.Pages, id.Short()) }

// NotePage follows the reading of one by a sweep. Its revisions never enter the history, so nothing else would spare a short sync from fetching it again.
func (pl *Places) NotePage(a *Abandoned, id format.Hash) {
	if a.Lost && !a.HasPage(id) {
		a.Pages = append(a.Pages[max(len(a.Pages)-maxPages+1, 0):], id.Short())
		pl.local.Tx.Mark(txn.State)
	}
}
