package replica

import (
	"errors"
	"fmt"
	"slices"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/trust"
)

func addressSecret(r *format.Revision) crypt.Secret { return crypt.Extract(r.Raw.Body, r.Hash[:]) }

// ServerLists is PinnedLists, with the edition in use in place of the first.
func (r *Replica) ServerLists(limit int) (acts []*format.Revision, lists []*serverlist.List) {
	if acts, lists = r.trust.PinnedLists(limit); lists != nil {
		lists[0] = r.editions.Servers()
	}
	return acts, lists
}

// ErrListOrder refuses a server list that does not follow from the vault's.
var ErrListOrder = errors.New("it does not follow the vault's list")

// SetServers makes a server list the vault's, if it follows from the present one.
func (r *Replica) SetServers(data []byte) error { return r.setServers(data, false) }

// ReplaceServers makes any server list the vault's. A publisher is the owner's choice, never the other way round.
func (r *Replica) ReplaceServers(data []byte) error { return r.setServers(data, true) }

func (r *Replica) setServers(data []byte, overrule bool) error {
	if err := r.writable(); err != nil {
		return err
	}
	list, err := serverlist.Parse(data)
	if err != nil {
		return err
	}
	if acts, lists := r.ServerLists(1); lists != nil {
		if slices.Equal(lists[0].Marshal(), list.Marshal()) {
			return nil
		}
		// A list that a thief may have set binds nobody.
		if err := list.MayReplace(lists[0]); err != nil && !overrule && !r.trust.Ousted(r.trust.Roster().Get(acts[0].Author)) {
			return fmt.Errorf("%w: %w", ErrListOrder, err)
		}
	}
	op := &format.Op{Generation: min(list.Serial, format.MaxCount), After: trust.HashesOf(r.trust.Roster().Heads(format.Servers, r.trust.Roster().Counts))}
	if _, err := r.write(r.asSelf(), format.Header{Kind: format.Servers, Op: op}, list.Marshal()); err != nil {
		return fmt.Errorf("server list: %w", err)
	}
	return nil
}

// announceServers tells the owner of a new server list, and whether it has another publisher than those that it replaces.
func (r *Replica) announceServers(rev *format.Revision) {
	list, err := serverlist.ParseWritten(rev.Raw.Body)
	if err != nil || !r.trust.Roster().Counts(rev) || len(r.trust.Roster().Members) <= 2 { // the first device and the paper key
		return
	}
	r.state.VisitedHome = 0 // The mailboxes that the vault leaves must say where it has gone.
	detail := "servers"
	for _, a := range r.trust.Roster().Of(format.Servers) {
		if !slices.Contains(rev.Op.After, a.Hash) {
			continue
		}
		if old, err := serverlist.ParseWritten(a.Raw.Body); err == nil && !list.SamePublisher(old) {
			detail = "publisher"
		}
	}
	r.findings.Report(findings.Finding{Kind: findings.Membership, Devices: []format.DeviceID{rev.Author}, Detail: detail})
}

// Convict writes into the history that the vault leaves a mailbox, with the receipts that prove
// it a liar.
func (r *Replica) Convict(server wire.Server, earlier, later format.Receipt) {
	if r.Convicted(server.Key) {
		return
	}
	fault := &format.Fault{Server: server.Key, Addr: server.Addr, Receipts: []format.Receipt{earlier, later}}
	if !r.trust.Self().Paired() || r.state.Joining != nil {
		r.reportFault(fault)
		return
	}
	// A restored device would sign under a number that it has used before.
	if r.IsRestored() || !r.writeIfAllowed(format.Evidence, &format.Op{Fault: fault}) {
		r.reportFault(fault)
		r.findings.Distrust(server)
	}
}

// reportFault raises the finding for evidence. The address comes from the server
// list, since only the key is proved.
func (r *Replica) reportFault(f *format.Fault) {
	list := r.editions.Servers()
	if list == nil {
		return
	}
	i := slices.IndexFunc(list.Mailboxes, func(s wire.Server) bool { return s.Key == f.Server })
	if i < 0 {
		return
	}
	fault := format.Fault{Server: f.Server, Addr: list.Mailboxes[i].Addr, Receipts: f.Receipts}
	if fault.Proved() {
		r.findings.Report(findings.Finding{Kind: findings.ServerFault, Server: fault.Addr, Proof: (&format.Proof{Fault: &fault}).Marshal()})
	}
}

// Convicted reports whether the history holds proof that a mailbox has lied.
func (r *Replica) Convicted(server wire.Key) bool { return r.trust.Evidence(server) != nil }

// Rendezvous returns the secret from which the vault's current addresses follow, and the removal that
// chose it. Without a removal it is HomeSecret.
func (r *Replica) Rendezvous() (crypt.Secret, *format.Revision) {
	if heads := r.trust.Roster().Heads(format.Remove, (*format.Revision).Whole); len(heads) > 0 {
		return addressSecret(heads[0]), heads[0]
	}
	return r.secret, nil
}
