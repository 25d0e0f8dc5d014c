package replica

import (
	"errors"
	"fmt"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/servers"
	"keystead.example/keystead/internal/vault/trust"
)

// ErrListOrder refuses a server list that does not follow from the vault's.
var ErrListOrder = errors.New("it does not follow the vault's list")

// SetServers makes a server list the vault's, if it follows from the present one.
func (r *Replica) SetServers(data []byte) error { return r.setServers(data, false) }

// ReplaceServers makes any server list the vault's. A publisher is the owner's choice, never the other way round.
func (r *Replica) ReplaceServers(data []byte) error { return r.setServers(data, true) }

func (r *Replica) setServers(data []byte, overrule bool) error {
	if err := r.changeable(); err != nil {
		return err
	}
	list, err := serverlist.Parse(data)
	if err != nil {
		return err
	}
	if acts, lists := r.places.ServerLists(1); lists != nil {
		if slices.Equal(lists[0].Marshal(), list.Marshal()) {
			return nil
		}
		// A list that a thief may have set binds nobody.
		if err := list.MayReplace(lists[0]); err != nil && !overrule && !r.trust.Ousted(r.trust.Roster().Get(acts[0].Author)) {
			return fmt.Errorf("%w: %w", ErrListOrder, err)
		}
	}
	op := &format.Op{Generation: min(list.Serial, format.MaxCount), After: trust.HashesOf(r.trust.Roster().Heads(format.Servers, r.trust.Roster().Counts))}
	if _, err := r.write(r.asSelf(), format.Header{Kind: format.Servers, Op: op}, list.Written()); err != nil {
		return fmt.Errorf("server list: %w", err)
	}
	return nil
}

// serveAllowance keeps a device whose address often changes from using up what its link key may sign.
const serveAllowance = trust.LinkAllowance / 8

var errServed = errors.New("this device has changed its own servers too many times: renew it")

// SetOwnServers offers the vault the servers of a list file, in place of those that this device has offered. With no data it offers none.
func (r *Replica) SetOwnServers(data []byte) error {
	r.Tick()
	var body []byte
	if len(data) > 0 {
		list, err := serverlist.Parse(data)
		if err != nil {
			return err
		}
		if body, err = servers.OwnBody(list); err != nil {
			return err
		}
	}
	last, used := new(format.Revision), len(body)
	for _, a := range r.trust.Roster().Of(format.Serve) {
		if a.Author != r.local.ID {
			continue
		}
		if used += trust.ActSize(a); last.Seq == 0 || a.Ref().Compare(last.Ref()) > 0 {
			last = a
		}
	}
	switch {
	case !r.trust.Self().Paired():
		return local.ErrNotPaired
	case r.state.Joining != nil:
		return local.ErrJoining
	case slices.Equal(last.Raw.Body, body) && !r.places.HasLapsedOffer():
		return nil
	case r.local.IsRestored():
		return errNotRefilled
	case body != nil && used > serveAllowance:
		return errServed
	}
	_, err := r.write(r.asSelf(), format.Header{Kind: format.Serve, Op: new(format.Op)}, body)
	return err
}

// OwnersOffer returns the servers that this device offers, if that is known to be the owner's wish, and otherwise nil. A thief can make
// an offer with a copy of the keys, or on the device itself while it is locked. So it must have been written here, and been followed
// here by an edit or a pairing.
func (r *Replica) OwnersOffer() []byte {
	offers := r.places.OwnServers()
	i := slices.IndexFunc(offers, func(o servers.Own) bool { return o.Act.Author == r.local.ID })
	if i < 0 || r.local.Backup {
		return nil
	}
	offer := r.local.Graph.Get(offers[i].Act.Hash)
	follows := func(n *history.Node) bool {
		return n.Local && n.Pos > offer.Pos && (n.Kind == format.Edit || n.Kind == format.Admit)
	}
	if offer == nil || !offer.Local || !slices.ContainsFunc(r.local.Graph.Chain(r.local.ID), follows) {
		return nil
	}
	return offers[i].Act.Raw.Body
}

// repeatOffer follows new keys, with the OwnersOffer of the old. The keys stand without it, as they must on a restored device.
func (r *Replica) repeatOffer(offer []byte) {
	if offer != nil {
		_ = r.SetOwnServers(offer)
	}
}

// Convict writes into the history that the vault leaves a mailbox, with the receipts that prove
// it a liar.
func (r *Replica) Convict(server wire.Server, earlier, later format.Receipt) {
	if r.places.Convicted(server.Key) {
		return
	}
	fault := &format.Fault{Server: server.Key, Addr: server.Addr, Receipts: []format.Receipt{earlier, later}}
	if !r.trust.Self().Paired() || r.state.Joining != nil {
		r.places.ReportFault(fault)
		return
	}
	// A restored device would sign under a number that it has used before.
	if r.local.IsRestored() || !r.writeIfAllowed(format.Evidence, &format.Op{Fault: fault}) {
		r.places.ReportFault(fault)
		r.findings.Distrust(server)
	}
}
