package keystead

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"keystead.example/keystead/internal/host/paths"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/replica"
	"keystead.example/keystead/internal/vault/reports/status"
)

const (
	// localSearch is how long Sync waits for a link to a peer on the local network.
	localSearch = 200 * time.Millisecond
	// It waits for knockWait at a configured address, and for linkWait if a device answers there.
	knockWait, linkWait = 2 * time.Second, 10 * time.Second
	// It waits for redialWait after connections from before it have turned out to be dead.
	redialWait = 5 * time.Second
	// It waits for lateWait on a mailbox that is connected and has not answered, if nobody else has.
	lateWait = 18 * time.Second
	// A pairing waits for slotWait on the mailboxes.
	slotWait = 2 * time.Second
)

// round is how things stood when a Sync began.
type round struct {
	core    *core.Core
	answers uint64
	servers *serverlist.List
	open    paths.Connections
}

// Sync does one round by every path, connecting for as long as that takes or ctx allows.
// Its error then matches each of these that holds:
//
//   - ErrLocalOnly: an edit is still on this device alone.
//   - ErrUnreached: no other device answered, and the mailboxes do not speak for them. They do once all that answer in time
//     have been read, and show word of each device that is not stale. A device with no peers and no servers has nobody to reach.
//   - ErrBehind: the device knows of changes or attachments that it lacks or cannot read yet.
//
// A failed write ends the round with its error.
func (v *Vault) Sync(ctx context.Context) error { return v.sync(ctx, false) }

// ConnectAndSync is Connect and Sync in one round. Called apart, each would ask every server.
func (v *Vault) ConnectAndSync(ctx context.Context) error { return v.sync(ctx, true) }

func (v *Vault) sync(ctx context.Context, stay bool) error {
	defer v.release(ctx)
	var r round
	err := v.use(func() {
		v.users, v.connected = v.users+1, v.connected || stay
		r, v.pausedUntil = round{v.core, v.core.Scheduler.TellingAnswers(), v.core.Replica.Editions.Servers(), nil}, time.Time{}
		if v.manager != nil {
			r.open = v.manager.Connections()
		}
		r.core.Scheduler.Refresh(true)
	})
	if err == nil {
		err = v.finishRound(ctx, r.core)
	}
	if err == nil && v.awaitSomebody(ctx, r) {
		err = v.repeatRound(ctx, r)
	}
	if err == nil && r.servers.Followed() && v.awaitEdition(ctx, r) {
		err = v.repeatRound(ctx, r)
	}
	if err == nil {
		v.wakePeers(ctx)
	}
	if err != nil && !errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	v.awaitRecords()
	return v.view(func(c *core.Core) error {
		switch {
		case c != r.core:
			return fmt.Errorf("the round was cut short: %w", v.fault)
		case c.Replica.Joining():
			return ErrJoining
		case c.Replica.Roster().Get(c.Replica.ID()).Standing() != paired:
			return ErrNotPaired
		}
		return v.verdict(r)
	})
}

// verdict says in which ways a round fell short. It needs the lock.
func (v *Vault) verdict(r round) error {
	known := v.core.Status()
	peers := slices.DeleteFunc(known.Devices, func(d status.DeviceStatus) bool { return d.ID == v.core.Replica.ID() || !d.Paired() })
	hasServers := v.core.Replica.Editions.Servers() != nil && !v.options.Network.NoServers
	var shortfalls []error
	if known.LocalOnly > v.core.Replica.Acks.Unchecked() { // For those it is only behind.
		shortfalls = append(shortfalls, ErrLocalOnly)
	}
	if !v.reached(r) && (len(peers) > 0 || hasServers) {
		shortfalls = append(shortfalls, v.unreached())
	}
	if lacks := r.lacks(known, peers); len(lacks) > 0 {
		shortfalls = append(shortfalls, fmt.Errorf("%w: it lacks %s", ErrBehind, strings.Join(lacks, ", and ")))
	}
	if len(shortfalls) == 0 {
		return nil
	}
	return sentence(shortfalls)
}

// unreached says why the mailboxes that answered, if any, were not enough. It needs the lock.
func (v *Vault) unreached() error {
	quoted := func(peers []*replica.Peer) string {
		return strings.Join(mapped(peers, func(p *replica.Peer) string { return strconv.Quote(p.Name) }), ", ")
	}
	unfound := v.core.Scheduler.Unfound()
	stranded := slices.DeleteFunc(slices.Clone(unfound), func(p *replica.Peer) bool { return !v.core.Scheduler.OnEarlierList(p) })
	switch {
	case len(stranded) > 0:
		return fmt.Errorf("%w on the earlier list of servers that is still used by %s (if those servers are gone, sync with each such device nearby or by bundle, or remove it)",
			ErrUnreached, quoted(stranded))
	case !v.core.Scheduler.MailboxAnswered():
		return ErrUnreached
	case len(unfound) > 0:
		return unreachedError("no other device answered, and no mailbox that did has word from " + quoted(unfound) + " (sync there, or remove a device that you no longer use)")
	}
	return unreachedError("no other device answered, and the time was up before every mailbox had been heard")
}

// unreachedError is ErrUnreached in other words.
type unreachedError string

func (e unreachedError) Error() string { return string(e) }
func (unreachedError) Unwrap() error   { return ErrUnreached }

// reached reports whether a peer has answered in a round, or the mailboxes have spoken for them. It needs the lock.
// An open connection is not enough: a relay holds nothing, and a dead network may look open.
func (v *Vault) reached(r round) bool {
	return r.core.Scheduler.TellingAnswers() > r.answers || slices.ContainsFunc(r.core.Replica.Peers(), func(p *replica.Peer) bool { return r.core.Scheduler.Answered(p.ID) })
}

// awaitSomebody gives a round that has reached nobody a while longer, and reports whether there was a reason to.
// A round ends sooner than a silent connection is given up, and sooner than a mailbox with a busy disk or a third name server may answer.
func (v *Vault) awaitSomebody(ctx context.Context, r round) bool {
	over := func(c *core.Core) bool { return c != r.core || v.reached(r) }
	done, late := true, false
	_ = v.view(func(c *core.Core) error {
		done, late = over(c), c.Scheduler.AwaitsMailbox() || v.manager != nil && v.manager.AwaitsNames()
		return nil
	})
	if done {
		return false
	}
	wait := lateWait
	if r.open.Verify(ctx) {
		wait = redialWait
	} else if !late {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	_ = v.await(ctx, over)
	return true
}

// awaitSlots gives a device that has just been paired, or has paired another, time to leave word in its mailboxes.
// The process may end next, and without that word its peers' Sync would fail for as long as it stays off.
func (v *Vault) awaitSlots(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, slotWait)
	defer cancel()
	_ = v.await(ctx, func(c *core.Core) bool { return !c.Scheduler.LacksSlot() })
}

func (v *Vault) repeatRound(ctx context.Context, r round) error {
	_ = v.do(func(c *core.Core) error { c.Scheduler.Refresh(true); return nil })
	return v.finishRound(ctx, r.core)
}

// sentence is several errors on one line.
type sentence []error

func (s sentence) Error() string   { return strings.Join(mapped(s, error.Error), "; ") }
func (s sentence) Unwrap() []error { return s }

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
		}
	}
	for _, m := range r.core.Replica.Strangers.Unapproved() {
		what = append(what, fmt.Sprintf("any changes made by %q, which was paired unknown to the paper key and may have been removed since (approve it if it is still yours, or else remove it)", m.Name))
	}
	if r.core.Replica.Boxes.HasUnmet() {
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

// finishRound waits for the servers, and then looks on the local network and at the configured
// addresses for the peers that they have not brought.
func (v *Vault) finishRound(ctx context.Context, began *core.Core) error {
	over := func(c *core.Core) bool { return c != began || c.Scheduler.Idle() && !v.busyAside() }
	start := time.Now()
	err := v.await(ctx, over)
	for first := true; err == nil; first = false {
		var searching, linking, idle bool
		err = v.view(func(c *core.Core) error {
			searching = first && c == began && !v.options.Network.NoDiscovery && v.seek(true)
			// The core waits for the first answer on a link, which may have come up since it was last idle.
			linking, idle = c == began && v.isLinking(time.Since(start)), over(c)
			return nil
		})
		if err != nil || !searching && !linking && idle {
			break
		}
		select {
		case <-time.After(localSearch):
			err = v.await(ctx, over)
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	return err
}

// isLinking reports whether a configured address may yet bring a peer that has not answered. It needs the lock.
func (v *Vault) isLinking(waited time.Duration) bool {
	if v.manager == nil || !slices.ContainsFunc(v.core.Replica.Peers(), func(p *replica.Peer) bool { return !v.core.Scheduler.Answered(p.ID) }) {
		return false
	}
	some, answered := v.manager.Unlinked()
	return some && (waited < knockWait || answered && waited < linkWait)
}
