package replica

import (
	"errors"
	"fmt"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/recovery"
	"keystead.example/keystead/internal/vault/status"
	"keystead.example/keystead/internal/vault/trust"
)

// A device retires in three steps, each of which rests on what is stored, so that any may be cut short and repeated. The leaver signs a
// request that names all it holds. An heir, once it holds that too, signs the removal. The leaver takes that signature as its proof,
// and only then may its folder be erased. journal/retiring.md has the reasons.

// Why a device does not retire, or not yet.
var (
	ErrRetiring      = errors.New("this device has asked to be retired")
	ErrNoHeir        = errors.New("no other device could take over: that needs one which is no browser, and is not retiring too")
	ErrRetireInDoubt = errors.New("this device has a doubt")
	ErrNotHandedOver = errors.New("some edits are on no other device, or only in browsers")
	ErrSolePurges    = errors.New("this device may be the only one that could undo some purges")
	ErrHostsBrowsers = errors.New("a paired browser gets its code from this device")
	errOnlyServers   = errors.New("the vault's only servers are this device's, and its removal could not come through those: " +
		"set a server list, or stop serving with `keystead config unset serve`, `keystead daemon restart` and `keystead servers own --none`")
	ErrUnanswered = errors.New("no other device has signed this one's removal yet")
	errNotAsked   = errors.New("this device has not asked to be retired")
)

// Retiring reports whether this device's request stands. Saves and pairings are then refused, since they could cross its removal.
func (r *Replica) Retiring() bool { return r.trust.Roster().Request(r.trust.Self()) != nil }

// AskToRetire signs the request, unless the one that stands will do.
func (r *Replica) AskToRetire() error {
	purges, err := r.checkLeaver()
	if err != nil {
		return err
	}
	if err := r.shareKeys(false); err != nil {
		return err
	}
	leaving := &format.Leaving{Tips: r.local.Graph.Frontier(), Purges: purges}
	if purges != nil {
		if leaving.Chunks, err = r.purgedChunks(); err != nil {
			return err
		}
	}
	own := r.inventoryInUse()
	if last := r.trust.Roster().Request(r.trust.Self()); last != nil && r.local.Graph.Holds(last.Ref()) && last.Op.Gaps == own.Gaps &&
		slices.Equal(last.Op.Leaving.Purges, purges) && slices.Equal(last.Op.Leaving.Chunks, leaving.Chunks) {
		return nil
	}
	_, err = r.sign(format.Header{Kind: format.Retire, Op: &format.Op{Leaving: leaving, Gaps: own.Gaps, Missing: own.Missing}})
	return err
}

// CannotRetire says why AskToRetire would refuse.
func (r *Replica) CannotRetire() error {
	_, err := r.checkLeaver()
	return err
}

// checkLeaver says why this device must not ask, or returns the purges that an heir must be able to undo.
func (r *Replica) checkLeaver() (purges []format.Digest, err error) {
	if err := r.writable(); err != nil {
		return nil, err
	}
	roster := r.trust.Roster()
	heirs := r.peers.That(func(p *peers.Peer) bool { return p.Browser == nil && roster.Request(p.Member) == nil })
	switch hosted := roster.HostedBy(r.trust.Self()); {
	case r.inDoubt() || len(r.carried.Entries()) > 0:
		return nil, ErrRetireInDoubt
	case heirs == nil:
		return nil, ErrNoHeir
	case hosted != nil:
		return nil, fmt.Errorf("%w: %q", ErrHostsBrowsers, hosted[0].Name)
	case r.isOnlyServer():
		return nil, errOnlyServers
	}
	notes, err := r.eraser.Purges()
	if err != nil {
		return nil, err
	}
	for _, n := range notes {
		// This only spares a hopeless wait. The heir decides, by what it can undo.
		wasThere := func(p *peers.Peer) bool { return r.folderBegan(p.Member) <= n.Time }
		if n.Unsure || !slices.ContainsFunc(heirs, wasThere) {
			return nil, ErrSolePurges
		}
		purges = append(purges, n.Rev.Short())
	}
	if r.acks.WithoutBrowsers().LocalOnly() > 0 {
		return nil, ErrNotHandedOver
	}
	return purges, nil
}

// isOnlyServer reports whether the vault would be left with no server. The heir leaves a removed device's at once.
func (r *Replica) isOnlyServer() bool {
	offers := r.places.OwnServers()
	return r.editions.Servers() == nil && len(offers) == 1 && offers[0].Act.Author == r.local.ID
}

// folderBegan returns the time of the pairing from which a device's folder comes, through any renewals and copies.
func (r *Replica) folderBegan(m *membership.Member) int64 {
	for range r.trust.Roster().Members { // Admissions could form a ring.
		if !trust.IsRenewal(m.Admission) {
			break
		}
		m = r.trust.Roster().Get(m.Admission.Author)
	}
	return m.Admission.Time
}

// inDoubt reports whether this device may lack something, or is not the only one with its keys.
func (r *Replica) inDoubt() bool {
	counts := func(l status.Lack) bool { return l.Reason.Scope() != status.OfRound }
	return !r.local.IsSound() || r.local.IsCopied() || slices.ContainsFunc(r.status.Lacks(), counts)
}

// CancelRetiring takes the request back. A removal that has crossed this still removes the device.
func (r *Replica) CancelRetiring() error {
	if err := r.writable(); err != nil {
		return err
	}
	if !r.Retiring() {
		return errNotAsked
	}
	_, err := r.sign(format.Header{Kind: format.Retire, Op: &format.Op{Stays: true}})
	return err
}

// AnswerRetirements signs the removal of each peer whose request this device can answer, and returns those.
// hasRead says whether that peer's mailboxes have just been read. It is asked only while nothing else stands in the way.
func (r *Replica) AnswerRetirements(hasRead func(*peers.Peer) bool) (removed []format.DeviceID) {
	if r.local.Locked {
		return nil
	}
	for _, p := range r.peers.That(func(p *peers.Peer) bool { return r.trust.Roster().Request(p.Member) != nil }) {
		if r.checkHeir(p.Member) != nil || !hasRead(p) || r.CannotTakeOver(p.Member) != nil {
			continue
		}
		err := r.remove(r.asSelf(), format.Op{Request: &r.trust.Roster().Request(p.Member).Hash}, p.ID)
		if err == nil {
			err = r.shareKeys(true)
		}
		r.tx.Fail(err)
		removed = append(removed, p.ID)
	}
	return removed
}

// CannotTakeOver says why this device does not sign the removal for which a paired one has asked. The signature lets
// that erase its folder, so it vouches for all that the request names.
func (r *Replica) CannotTakeOver(m *membership.Member) error {
	if err := r.checkHeir(m); err != nil {
		return err
	}
	if err := r.readBack(r.trust.Roster().Request(m)); err != nil {
		return err
	}
	return r.checkHeir(m) // What has rotted is now missing.
}

func (r *Replica) checkHeir(m *membership.Member) error {
	request := r.trust.Roster().Request(m)
	if err := r.writable(); err != nil {
		return err
	}
	p := r.peers.Get(m.ID)
	switch {
	case request == nil || p == nil:
		return errors.New("that device has not asked to be retired")
	case r.trust.Self().Browser != nil:
		return errors.New("a browser cannot take over, since it may lose its storage")
	case r.Retiring():
		return ErrRetiring
	}
	switch lost := r.auditor.Lost(inventoryIn(request), r.inventoryInUse()); {
	case !lost.IsNone():
		return fmt.Errorf("this device does not have all that the other holds yet, and lacks %s", lost)
	case !r.hasKeysOf(m):
		return errors.New("this device does not have all the keys of that one yet")
	case r.inDoubt():
		return ErrRetireInDoubt
	case len(p.Copies) > 0 || p.Stated.Restored:
		return errors.New("that device is restored, or a copy of it is in use")
	case r.trust.Roster().HostedBy(m) != nil:
		return errors.New("a paired browser gets its code from that device")
	}
	return r.canUndo(request.Op.Leaving)
}

// inventoryIn returns the inventory that a request states. A device that carries edits does not ask.
func inventoryIn(request *format.Revision) recovery.Inventory {
	op := request.Op
	return recovery.Inventory{Frontier: append(slices.Clip(op.Leaving.Tips), request.Ref()), Gaps: op.Gaps, Missing: op.Missing, AllGaps: true}
}

func (r *Replica) hasKeysOf(m *membership.Member) bool {
	for _, a := range r.trust.Roster().Of(format.Keys) {
		for _, g := range a.Op.Grants {
			// What an unpaired device sealed may be rubbish. If it was not, the leaver has granted it again.
			if (g.To == m.ID || a.Author == m.ID) && r.trust.Roster().Get(a.Author).Paired() && !r.access.HasKeys(g.IDs) {
				return false
			}
		}
	}
	return true
}

// Heir returns the device whose signature proves that nothing would be lost with this one's folder, or says why there is none.
// No flag can make it succeed: a restored or copied folder is judged by what it holds.
func (r *Replica) Heir() (*membership.Member, error) {
	r.review()
	roster, self := r.trust.Roster(), r.trust.Self()
	switch {
	case self.Paired() && r.Retiring():
		return nil, ErrUnanswered
	case self.Paired():
		return nil, errNotAsked
	}
	why := fmt.Errorf("%w, and no device has said that it has taken over", local.ErrNotPaired)
	for _, removal := range self.Removals {
		request, heir := roster.Answered(removal), roster.Get(removal.Author)
		if request == nil || request.Author != self.ID || !heir.Paired() || heir.Browser != nil {
			continue
		}
		if r.isHandedOver(request) {
			return heir, r.tx.Err()
		}
		why = fmt.Errorf("%w, and may have changes that no other has", local.ErrNotPaired)
	}
	return nil, why
}

// isHandedOver reports whether every removal of this device lets all its changes apply, and all else that it holds is under a
// request, or with a peer. What it has signed by itself since, such as a grant, is no change.
func (r *Replica) isHandedOver(request *format.Revision) bool {
	graph, self := r.local.Graph, r.trust.Self()
	if len(r.carried.Entries()) > 0 || !graph.Holds(request.Ref()) {
		return false
	}
	if r.hasGainedSince(request) {
		return false
	}
	var allowed []history.Set
	for _, b := range self.Bounds {
		allowed = append(allowed, graph.Under(r.trust.AllowedBy(b)))
	}
	named, acks := graph.Under(request.Op.Leaving.Tips), r.acks.WithoutBrowsers()
	return !slices.ContainsFunc(graph.Log(), func(n *history.Node) bool {
		own, change := n.Author == self.ID, n.Kind.HasValues() || n.Kind.IsJudged()
		if own && change && slices.ContainsFunc(allowed, func(set history.Set) bool { return !set.Has(n.Ref) }) {
			return true
		}
		return n.Kind.HasValues() && !named.Has(n.Ref) && (own || !acks.Synced(n.Hash))
	})
}

// hasGainedSince reports whether a chunk that a request gave as missing may have come since, and no peer has said that it lacks none.
// The heir has signed without that chunk.
func (r *Replica) hasGainedSince(request *format.Revision) bool {
	if lost := r.auditor.Lost(r.inventoryInUse(), inventoryIn(request)); lost.Parts == 0 && !lost.Unlisted {
		return false
	}
	return !r.peers.Any(func(p *peers.Peer) bool { return p.Browser == nil && r.peers.Confirmed(p, request) && !p.HasGap() })
}
