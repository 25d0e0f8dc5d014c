package servers

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/txn"
)

// This file says when to ask the publisher and the servers.

// Fetch is a request to make of the publisher.
type Fetch struct {
	// URLs are tried in turn: the latest edition's, and the one that the owner pinned.
	URLs      []string
	Validator string
	// Began is the time of day. The answer may be that old, if the device sleeps before it takes it.
	Began int64
	// Own is the edition in use, and Stated names the later ones that peers are on.
	Own    *serverlist.List
	Stated []format.Hash
}

// Due reports whether this device should ask the publisher now. Of the devices that have lately been
// heard, the one with the lowest ID does. A device that is cut off, and reaches nobody, asks for itself.
func (el *Editions) Due(cutOff bool) (Fetch, bool) {
	if el.Serial() == 0 {
		return Fetch{}, false
	}
	every, next := el.Servers().RefreshEvery(), el.current.NextFetch
	// A time too far ahead was set by a clock that was wrong.
	if el.local.Wall < next && next-el.local.Wall <= every.Milliseconds() {
		return Fetch{}, false
	}
	leftToPeer := el.peers.Any(func(p *peers.Peer) bool {
		lags := p.Stated.Edition < el.Serial() || el.current.index(p) >= 0 && el.current.index(p) < len(el.current.Kept)-1
		return p.ID.Compare(el.local.ID) < 0 && el.local.Since(p.Arrived) < every && !lags
	})
	if leftToPeer && !cutOff && el.local.Since(next) < anyoneAfter*every {
		return Fetch{}, false
	}
	return el.Fetch()
}

// Fetch returns the request to make whether or not one is due, if there is any.
func (el *Editions) Fetch() (Fetch, bool) {
	if el.Serial() == 0 || !el.trust.Self().Paired() {
		return Fetch{}, false
	}
	_, pinned := el.trust.PinnedLists(1)
	urls := slices.DeleteFunc(slices.Compact([]string{el.Servers().URL, pinned[0].URL}), func(url string) bool { return url == "" })
	return Fetch{URLs: urls, Validator: el.current.Validator, Began: el.local.Wall, Own: el.Servers(), Stated: el.stated()}, true
}

// Trails reports whether a peer is on a later edition, for which the servers have yet to be asked. They send only the difference.
func (el *Editions) Trails() bool { return slices.ContainsFunc(el.stated(), el.leftToServers) }

func (el *Editions) leftToServers(id format.Hash) bool {
	return !slices.Contains(el.Current().asked, id) && el.Servers().AnyCan(serverlist.Editions)
}

// Asked notes that the servers have had their turn to give some editions.
func (el *Editions) Asked(ids []format.Hash) {
	el.Current().asked = withLatest(el.Current().asked, ids)
}

// Fetched notes the end of a fetch. If it succeeded, the wait for the next counts from when it began,
// and validator is the one to present next time.
func (el *Editions) Fetched(began int64, succeeded bool, validator string) {
	if el.Serial() == 0 {
		return
	}
	wait := el.Servers().RefreshEvery()
	if succeeded {
		el.current.Validator = validator
		for _, a := range el.visits.Abandoned {
			el.local.Tx.MarkIf(a.Leads.Unfetched, txn.State|txn.Upkeep)
			a.Leads.Unfetched = false
		}
	} else {
		began, wait = el.local.Wall, min(wait, refetchAfter) // or one that hangs would be tried with no pause
	}
	el.current.NextFetch, el.current.Slow = began+wait.Milliseconds(), false
	el.Save()
}

// FetchNow makes a fetch due.
func (el *Editions) FetchNow() {
	if el.Serial() != 0 {
		el.current.NextFetch = 0
		el.Save()
	}
}

// Slow reports whether a round should wait for the publisher for as long as it can.
func (el *Editions) Slow() bool { return el.Current().Slow }

// Outwaited notes that a round has stopped waiting for a fetch, which may end with the process. The first time
// earns the next round a long wait. The second is a failure, so that a publisher that hangs does not hold up every round.
func (el *Editions) Outwaited() {
	if el.Slow() {
		el.Fetched(el.local.Wall, false, "")
	} else if el.Serial() != 0 {
		el.current.Slow = true
		el.Save()
	}
}
