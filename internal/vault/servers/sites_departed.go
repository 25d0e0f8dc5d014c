package servers

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/txn"
)

// Sites follow from peers' statements, and a removed peer has none, just when its sites are needed. So they are noted as it goes.

// maxDepartures is as many as one roll can remove. Without its note a device is taken to have been anywhere.
const maxDepartures = format.MaxPaired

// Departure says which sites joined this device to a peer when that went out of the vault.
type Departure struct {
	Device format.DeviceID `cbor:"1,keyasint"`
	// At is the time of day then, and Age the store's.
	At   int64 `cbor:"2,keyasint"`
	Age  int64 `cbor:"3,keyasint"`
	Used []Use `cbor:"4,keyasint,omitempty"`
	// Absent says that it had long been silent, or was never heard here. Those sites may then be long gone, and to remove it is how the owner says so.
	Absent bool `cbor:"5,keyasint,omitempty"`
}

// Use names the act that set a list or made an offer, and the serials of the first and last of its editions that were in question.
type Use struct {
	Act  format.Hash `cbor:"1,keyasint"`
	From uint64      `cbor:"2,keyasint,omitempty"`
	To   uint64      `cbor:"3,keyasint,omitempty"`
}

// NoteDepartures comes before the list of peers gives way to the next.
func (pl *Places) NoteDepartures(next []*peers.Peer) {
	leaving := pl.peers.That(func(p *peers.Peer) bool { return !slices.Contains(next, p) && p.ID != pl.local.ID })
	if len(leaving) == 0 {
		return
	}
	sites, all := pl.Sites(), pl.editions.departures()
	for _, p := range leaving {
		d := Departure{Device: p.ID, At: pl.local.Wall, Age: pl.age(), Absent: pl.peers.IsAbsent(p) || p.Stated.Counter == 0}
		for _, s := range sites {
			if s.Joins(p) {
				d.use(s, p)
			}
		}
		all = append(slices.DeleteFunc(all, func(o Departure) bool { return o.Device == p.ID }), d)
	}
	pl.state.Departed = all[max(len(all)-maxDepartures, 0):]
	pl.local.Tx.Mark(txn.State)
}

func (d *Departure) use(s Site, p *peers.Peer) {
	u := Use{Act: s.act.Hash, From: s.List.Serial, To: s.List.Serial}
	if s.since != nil && s.Anchors != nil {
		u.From = min(u.From, s.since(p))
	}
	if i := slices.IndexFunc(d.Used, func(o Use) bool { return o.Act == u.Act }); i >= 0 {
		d.Used[i].From, d.Used[i].To = min(d.Used[i].From, u.From), max(d.Used[i].To, u.To)
	} else {
		d.Used = append(d.Used, u)
	}
}

// mayHaveUsed reports whether the device may have been on one of an act's editions, of those from one serial to another.
func (d Departure) mayHaveUsed(act format.Hash, from, to uint64) bool {
	return slices.ContainsFunc(d.Used, func(u Use) bool { return u.Act == act && u.From <= to && from <= u.To })
}

// departures returns those whose deposits a mailbox may still have. No step of the clock shortens that time.
func (el *Editions) departures() []Departure {
	return slices.DeleteFunc(slices.Clone(el.visits.Departed), func(d Departure) bool {
		return el.local.Since(d.At).Abs() > wire.Retention && el.age()-d.Age > wire.Retention.Milliseconds()
	})
}
