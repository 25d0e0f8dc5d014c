package rounds

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"keystead.example/keystead/internal/device/driver"
	"keystead.example/keystead/internal/device/errs"
	"keystead.example/keystead/internal/lists"
	"keystead.example/keystead/internal/vault/replica"
	"keystead.example/keystead/internal/vault/reports/status"
)

// verdict says in which ways a round fell short. It needs the lock.
func verdict(d *driver.Driver, r round) error {
	known := d.Core().Status()
	peers := slices.DeleteFunc(known.Devices, func(s status.DeviceStatus) bool { return s.ID == d.Replica().ID() || !s.Paired() })
	hasServers := d.Replica().Editions.Servers() != nil && !d.Options().Network.NoServers
	var shortfalls []error
	if known.LocalOnly > d.Replica().Acks.Unchecked() { // For those it is only behind.
		shortfalls = append(shortfalls, errs.ErrLocalOnly)
	}
	if !reached(d, r) && (len(peers) > 0 || hasServers) {
		shortfalls = append(shortfalls, unreached(d))
	}
	if lacks := r.lacks(known, peers); len(lacks) > 0 {
		shortfalls = append(shortfalls, fmt.Errorf("%w: it lacks %s", errs.ErrBehind, strings.Join(lacks, ", and ")))
	}
	if len(shortfalls) == 0 {
		return nil
	}
	return errs.Sentence(shortfalls)
}

// unreached says why the mailboxes that answered, if any, were not enough. It needs the lock.
func unreached(d *driver.Driver) error {
	quoted := func(peers []*replica.Peer) string {
		return strings.Join(lists.Map(peers, func(p *replica.Peer) string { return strconv.Quote(p.Name) }), ", ")
	}
	unfound := d.Core().Scheduler.Unfound()
	stranded := slices.DeleteFunc(slices.Clone(unfound), func(p *replica.Peer) bool { return !d.Core().Scheduler.OnEarlierList(p) })
	switch {
	case len(stranded) > 0:
		return fmt.Errorf("%w on the earlier list of servers that is still used by %s (if those servers are gone, sync with each such device nearby or by bundle, or remove it)",
			errs.ErrUnreached, quoted(stranded))
	case !d.Core().Scheduler.MailboxAnswered():
		return errs.ErrUnreached
	case len(unfound) > 0:
		return unreachedError("no other device answered, and no mailbox that did has word from " + quoted(unfound) + " (sync there, or remove a device that you no longer use)")
	}
	return unreachedError("no other device answered, and the time was up before every mailbox had been heard")
}

// unreachedError is ErrUnreached in other words.
type unreachedError string

func (e unreachedError) Error() string { return string(e) }
func (unreachedError) Unwrap() error   { return errs.ErrUnreached }

// reached reports whether a peer has answered in a round, or the mailboxes have spoken for them. It needs the lock.
// An open connection is not enough: a relay holds nothing, and a dead network may look open.
func reached(d *driver.Driver, r round) bool {
	return r.core.Scheduler.TellingAnswers() > r.answers || slices.ContainsFunc(r.core.Replica.Peers.All(), func(p *replica.Peer) bool { return r.core.Scheduler.Answered(p.ID) })
}

// heard reports whether a peer has provably spoken during the round.
func (r round) heard(peer status.DeviceStatus) bool { return r.core.Scheduler.Answered(peer.ID) }

// lacks names what the device knows that it has yet to receive.
func (r round) lacks(status status.Status, peers []status.DeviceStatus) (what []string) {
	if status.Restored {
		what = append(what, "what it held before it was restored")
	} else if r.core.Replica.Rollback.KnowsOnlyRestoredSponsor() {
		what = append(what, "what the device that paired it held before that was restored")
	}
	for _, peer := range peers {
		// Ahead does not count a change of membership, but Current does.
		if peer.Ahead > 0 || r.heard(peer) && !peer.Current && !status.Restored {
			what = append(what, fmt.Sprintf("changes that %q has", peer.Name))
		} else if peer.Unopened {
			what = append(what, fmt.Sprintf("any changes that %q made before it heard of this device's new keys", peer.Name))
		} else if peer.CopyAhead {
			what = append(what, fmt.Sprintf("changes made on another copy of %q (sync there; if that copy is gone, renew the keys of the one that is left)", peer.Name))
		}
	}
	if twin := r.core.Replica.Rollback.Twin(); twin != nil && !status.Restored && !r.core.Replica.Graph().HoldsAll(twin.Frontier) {
		what = append(what, "changes that another copy of this folder has (sync there; if that copy is gone, renew this one's keys)")
	}
	for _, m := range r.core.Replica.Strangers.Unapproved() {
		what = append(what, fmt.Sprintf("any changes made by %q, which was paired unknown to the paper key and may have been removed since (approve it if it is still yours, or else remove it)", m.Name))
	}
	if r.core.Replica.Unread.HasUnmet() {
		what = append(what, "any changes made by a device that it has yet to meet, which must sync again first")
	}
	if r.core.Replica.Basis.RestsOnRot() {
		what = append(what, "a sound copy of data that has rotted on its disk")
	} else if status.MissingChunks > 0 {
		what = append(what, "parts of attachments")
	}
	if status.Absent > 0 {
		what = append(what, "part of the vault's history")
	}
	if status.Unreadable > status.Absent {
		what = append(what, "the key to some edits")
	}
	return what
}
