package exchange

import (
	"math"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
)

// A deposit has only what peers lack, so once they have a content key its grant is in no slot. If they are then lost, a backup from
// before that key opens none of the deposit's edits. So the paper key's share of the grant goes beside the edits, in an
// unsigned Keys revision. Only a sweep fetches it, and a folder that reads what it has forgotten.

// maxKeyLinks bounds the earlier keys to which it leads.
const maxKeyLinks = 16

// paperGrantPart returns that page, for the readers of the edits in some pages. It returns nothing if every backup opens those.
func (x *Exchange) paperGrantPart(acts, revisions []*Part) []*Part {
	all := x.replica.Roster().Of(format.Keys)
	links := slices.DeleteFunc(slices.Clone(all), func(a *format.Revision) bool { return a.Op.Fresh == nil || a.Op.Earlier == nil })
	if len(links) == 0 {
		return nil
	}
	part, oldest := new(Part), uint64(math.MaxUint64)
	for _, p := range revisions {
		if i := slices.IndexFunc(p.nodes, func(n *history.Node) bool { return n.Kind == format.Edit }); i >= 0 {
			oldest = min(oldest, p.nodes[i].Pos)
			for _, reader := range p.For {
				part.add(reader)
			}
		}
	}
	if part.For == nil {
		return nil
	}
	deposited, sealed := map[format.Hash]bool{}, map[format.KeyID]bool{}
	for _, p := range slices.Concat(acts, revisions) {
		for _, a := range p.acts {
			deposited[a.Hash] = true
		}
		for _, n := range p.nodes {
			if n.Kind == format.Keys {
				deposited[n.Hash] = true
			}
		}
	}
	for _, a := range links {
		for _, id := range a.Op.Earlier.IDs {
			sealed[id] = true
		}
	}
	var shares []*format.Revision
	for _, a := range slices.Backward(links) {
		// The latest key leads to the earlier ones, by the acts that were made since the oldest of the edits.
		n, latest := x.replica.Graph().Get(a.Hash), !sealed[*a.Op.Fresh]
		if !deposited[a.Hash] && (latest || n != nil && n.Pos > oldest) && len(shares) < maxKeyLinks {
			shares = append(shares, x.paperShareOf(a, latest))
		}
	}
	if shares == nil {
		return nil
	}
	part.Parcel, part.stated = loosePage(shares), part.For
	part.Kind, part.Last = format.GrantItem, nil
	return []*Part{part}
}

// paperShareOf cuts a Keys revision down to the keys that it seals under its own, and with granted, to the paper key's grant.
func (x *Exchange) paperShareOf(a *format.Revision, granted bool) *format.Revision {
	op, paper := &format.Op{Fresh: a.Op.Fresh, Earlier: a.Op.Earlier}, x.replica.Roster().Paper.ID
	if i := slices.IndexFunc(a.Op.Grants, func(g format.Grant) bool { return g.To == paper }); i >= 0 && granted {
		op.Grants = a.Op.Grants[i : i+1]
	}
	unsigned := func(format.Hash) format.Signature { return format.Signature{} }
	return format.NewRevision(x.replica.Vault(), format.Header{Kind: format.Keys, Author: paper, Seq: 1, Op: op}, nil, unsigned)
}

// neededGrants returns that page of a deposit, unless this device has all that the deposit's writer had, or had parked.
func (x *Exchange) neededGrants(o *Offer) []format.Item {
	if x.replica.Graph().HoldsAll(o.Stated.Frontier()) && !slices.ContainsFunc(o.items, isParked) {
		return nil
	}
	return o.pick(func(item format.Item) bool { return item.Kind == format.GrantItem })
}
