package replica

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/trust"
)

// This file says what a push holds, and what a pushed letter may do. A push service is one more untrusted
// pipe, and nothing depends on it.

// subscribeAllowance keeps an app that subscribes too often from using up what its link key may sign,
// which keeps and evidence need.
const subscribeAllowance = trust.LinkAllowance / 4

var (
	errNotRefilled = errors.New("this device was restored, and must sync with another first")
	errSubscribed  = errors.New("this device has subscribed too many times: renew it")
)

// Subscription returns a device's latest Subscribe act, or nil if it has none in force.
func (r *Replica) Subscription(id format.DeviceID) (latest *format.Revision) {
	for _, a := range r.trust.Roster().Acts {
		if a.Kind == format.Subscribe && a.Author == id && (latest == nil || a.Seq > latest.Seq) {
			latest = a
		}
	}
	if latest == nil || len(latest.Raw.Body) == 0 || !r.trust.Roster().Get(id).Paired() {
		return nil
	}
	return latest
}

// Removals counts the removals in the vault. A subscription from before one is known to a removed device.
func (r *Replica) Removals() uint64 { return uint64(len(r.trust.Roster().Of(format.Remove))) }

// PushSecret returns the secret behind the keys of a subscription that is made after some removals.
func (r *Replica) PushSecret(removals uint64) crypt.Secret {
	return r.link.Seed.Derive("push", binary.BigEndian.AppendUint64(nil, removals))
}

// Subscribe tells the other devices a subscription, unless they have been told. An empty one ends the last.
// removals is how many there had been when its endpoint was first told.
func (r *Replica) Subscribe(body []byte, removals uint64) error {
	r.Tick()
	last := r.Subscription(r.local.ID)
	switch {
	case !r.trust.Self().Paired():
		return ErrNotPaired
	case r.state.Joining != nil:
		return ErrJoining
	case last == nil && len(body) == 0:
		return nil
	case last != nil && bytes.Equal(last.Raw.Body, body) && last.Op.Generation == removals:
		return nil
	case r.IsRestored():
		return errNotRefilled // What it signed now would fork its chain.
	}
	used := len(body)
	for _, a := range r.trust.Roster().Of(format.Subscribe) {
		if a.Author == r.local.ID {
			used += trust.ActSize(a)
		}
	}
	if len(body) > 0 && used > subscribeAllowance {
		return errSubscribed
	}
	_, err := r.write(r.asSelf(), format.Header{Kind: format.Subscribe, Op: &format.Op{Generation: removals}}, body)
	return err
}

// NewsFor names the latest revision written on this device that a peer has not acknowledged and is worth waking
// it for, or returns 0. That includes what the paper key or an earlier identity has signed here.
func (r *Replica) NewsFor(p *Peer) uint64 {
	if !r.trust.Self().Paired() {
		return 0
	}
	if news := r.latestNews(p, true); news != 0 || !r.lacksOwnAttachments(p) {
		return news
	}
	return r.newsName(latestOf(r.local.Graph.Chain(r.local.ID), worthWaking))
}

// OthersNewsFor is NewsFor for what other devices have written.
func (r *Replica) OthersNewsFor(p *Peer) uint64 {
	if !r.trust.Self().Paired() {
		return 0
	}
	return r.latestNews(p, false)
}

// OthersNewsIsLater reports whether the last thing worth waking a peer for was written by another device.
func (r *Replica) OthersNewsIsLater(p *Peer) bool {
	n := latestOf(r.local.Graph.Log(), func(n *history.Node) bool { return worthWaking(n) && n.Author != p.ID })
	return n != nil && !n.Local && n.Author != r.local.ID
}

func (r *Replica) latestNews(p *Peer, own bool) uint64 {
	if !r.compare(p).Excess {
		return 0
	}
	n := latestOf(r.local.Graph.Log(), func(n *history.Node) bool {
		return worthWaking(n) && (n.Local || n.Author == r.local.ID) == own && n.Author != p.ID
	})
	if n == nil || r.local.Graph.Covers(p.Frontier, n, history.Likely) {
		return 0
	}
	return r.newsName(n)
}

// worthWaking leaves out upkeep, or devices would wake each other in turn.
func worthWaking(n *history.Node) bool {
	return n.Kind == format.Edit || n.Kind == format.Servers || n.Kind.IsMembership()
}

func latestOf(nodes []*history.Node, pass func(*history.Node) bool) *history.Node {
	for _, n := range slices.Backward(nodes) {
		if pass(n) {
			return n
		}
	}
	return nil
}

// newsName is stored between runs, so for this device's own chain it stays the revision's number.
func (r *Replica) newsName(n *history.Node) uint64 {
	switch {
	case n == nil:
		return 0
	case n.Author == r.local.ID:
		return n.Seq
	}
	return format.MaxCount + n.Pos
}

// lacksOwnAttachments reports whether a peer has stated that it lacks an attachment of this device's edits, and could be given it.
func (r *Replica) lacksOwnAttachments(p *Peer) bool {
	row := p.Stated.Row(r.local.ID)
	if row == nil || row.Gap == 0 {
		return false
	}
	for _, n := range slices.Backward(r.local.Graph.Chain(r.local.ID)) {
		if n.Seq < row.Gap {
			break
		}
		if n.Kind == format.Edit && len(n.Chunks) > 0 && r.chunks.HasAll(n.Chunks) && r.mayLackChunks(p, row, n) {
			return true
		}
	}
	return false
}

// Push returns an envelope of at most limit bytes for a peer. It holds this device's statement and all that
// the peer lacks, if that is only edits and fits. Otherwise it is a hint to sync, with the statement if that fits.
// Like anything signed, it must not leave before the next Commit is durable.
func (r *Replica) Push(p *Peer, limit int) []byte {
	r.Tick()
	statement := r.Statement().Raw
	letters := []*format.Letter{{Statement: statement}}
	if edits := Whole(r.RevisionsFor(p), limit); !slices.ContainsFunc(edits, func(n *history.Node) bool { return n.Kind != format.Edit }) {
		letters = slices.Insert(letters, 0, r.Enclose(&format.Letter{Statement: statement}, nil, edits))
	}
	for _, letter := range letters {
		if envelope := r.Seal(letter, p.LinkDH); len(envelope) <= limit {
			return envelope
		}
	}
	return r.Seal(new(format.Letter), p.LinkDH)
}

// TakePush takes in a pushed envelope, and returns its sender if that is known. Unless it fails, the device
// should now sync, to acknowledge it or to fetch what it hints at.
//
// Only a statement and edits are taken. A push reaches a phone before anything else does, so acts or a checkpoint
// would let a thief remove the owner's devices there before the phone had read the mailboxes.
func (r *Replica) TakePush(envelope []byte) (sender format.DeviceID, err error) {
	r.Tick()
	m, err := r.Open(envelope)
	switch {
	case err != nil:
		return sender, err
	case m.Letter == nil:
		return sender, crypt.ErrNotForUs
	case m.Sender == nil:
		return sender, nil // It may have been paired while this device slept.
	case m.Sender.Standing() == membership.Removed || m.Sender.ID == r.local.ID:
		return sender, errUnpaired
	}
	notEdit := func(rev *format.Revision) bool { return rev.Kind != format.Edit }
	plain := m.Purpose == format.Tell && len(m.Acts)+len(m.Chunks)+len(m.Gossip) == 0 && !slices.ContainsFunc(m.revisions, notEdit)
	if plain && m.Stated != nil && m.Sender.Paired() && r.Vet(m, false) {
		if p := r.Take(m); p != nil && m.Progress {
			p.Route = "push"
		}
	}
	return m.Sender.ID, errors.Join(m.Refused...)
}

// Awaits reports whether a device is a peer that has said that it holds revisions which this one lacks.
func (r *Replica) Awaits(id format.DeviceID) bool {
	p := r.peers.Get(id)
	return p != nil && r.MustFetchFrom(p)
}
