package servers

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/trust"
)

// The owner's act pins a publisher and one edition of its server list. Later editions stay out of the history.
// Each is checked against the one before, whoever brings it: one device fetches it, and its peers see the
// new serial in that device's statement and ask for the edition as they would for a chunk.

// Editions is one device's editions. It puts each change into the store's transaction.
type Editions struct {
	local  *local.Store
	trust  *trust.Acts
	peers  *peers.List
	age    func() int64
	visits *StoredVisits

	current *Series
	roster  *membership.Roster // that current was last checked against
}

const (
	// refetchAfter is the longest wait after a failed fetch.
	refetchAfter = 15 * time.Minute
	// anyoneAfter is after how many refresh periods each device fetches, in case the usual one keeps editions back.
	anyoneAfter = 4
	// formerKept is of how many replaced lists the editions are kept, besides those that a peer is still on.
	formerKept = 8
)

var editionsKey = []byte("editions")

// Series is what follows from one Servers act.
type Series struct {
	Act format.Hash `cbor:"1,keyasint"`
	// Kept ends with the edition in use. Those before are kept for peers that are still on them.
	Kept []Edition `cbor:"2,keyasint,omitempty"`
	// NextFetch is a time of day. Validator lets the publisher answer that nothing has changed.
	NextFetch int64  `cbor:"3,keyasint,omitempty"`
	Validator string `cbor:"4,keyasint,omitempty"`
	// Former holds what followed from other acts, the latest first: a peer may still be there, and such
	// an act is in force again if its successor turns out to be a thief's.
	Former []*Series `cbor:"5,keyasint,omitempty"`
	// Slow says that a fetch has outlasted the short wait that a round gives it.
	Slow bool `cbor:"6,keyasint,omitempty"`

	// IDs of peers' editions that did not follow, and of those for which the servers have been asked.
	refused, asked []format.Hash
}

// Edition is one of a series.
type Edition struct {
	Packed []byte `cbor:"1,keyasint"`
	Left   int64  `cbor:"2,keyasint,omitempty"` // the store's age when the next one came
	// Unused marks the pinned edition on a device whose welcome had a later one. No peer has heard this device state it.
	Unused bool `cbor:"3,keyasint,omitempty"`

	List *serverlist.List `cbor:"-"`
}

// Current returns the editions of the list that the owner has pinned. Kept is empty if there is none.
func (el *Editions) Current() *Series {
	if el.current != nil && el.roster == el.trust.Roster() {
		return el.current
	}
	acts, lists := el.trust.PinnedLists(1)
	switch el.roster = el.trust.Roster(); {
	case acts == nil:
		el.current = new(Series)
	case el.current == nil || el.current.Act != acts[0].Hash:
		el.current = el.loadEditions(acts[0].Hash, lists[0])
	}
	return el.current
}

// loadEditions returns the editions of an act that has come into force, and puts the others aside.
func (el *Editions) loadEditions(act format.Hash, pinned *serverlist.List) *Series {
	known := el.knownEditions()
	e := el.For(act, pinned, known)
	for _, other := range known {
		statedBy := func(p *peers.Peer) bool { a := el.StatedList(p); return a != nil && a.Hash == other.Act }
		// With anchors, a series may have only its last edition left. That is not the pinned one, so the act does not give it back.
		followed := len(other.Kept) > 0 && other.Kept[0].Packed != nil
		if other.Act != act && followed && (len(e.Former) < formerKept || el.peers.Any(statedBy)) {
			e.Former = append(e.Former, &Series{Act: other.Act, Kept: other.Kept})
		}
	}
	return e
}

// knownEditions returns what is stored of any act, unchecked.
func (el *Editions) knownEditions() []*Series {
	last := el.current
	if last == nil || last.Kept == nil {
		data, err := el.local.Tx.Stored().Get(kv.Meta, editionsKey)
		if el.local.Tx.Fail(err); data == nil {
			return nil
		}
		last = new(Series)
		if err := format.DecodeStored(data, last); err != nil {
			el.rejectEditions(err)
			return nil
		}
	}
	return slices.DeleteFunc(append([]*Series{last}, last.Former...), func(e *Series) bool { return e == nil })
}

// For picks an act's editions from those that are known. It checks them again, since they may have come from a backup.
func (el *Editions) For(act format.Hash, pinned *serverlist.List, known []*Series) *Series {
	first := &Series{Act: act, Kept: []Edition{{List: pinned}}}
	if !pinned.Followed() {
		return first
	}
	if i := slices.IndexFunc(known, func(e *Series) bool { return e.Act == act && len(e.Kept) > 0 }); i >= 0 {
		kept, err := unpackEditions(known[i].Kept, pinned)
		if err == nil {
			return &Series{Act: act, Kept: kept, NextFetch: known[i].NextFetch, Validator: known[i].Validator, Slow: known[i].Slow}
		}
		el.rejectEditions(err)
	}
	first.Kept[0].Packed = pinned.Pack()
	return first
}

func (el *Editions) rejectEditions(err error) {
	el.local.Tx.Reject(fmt.Errorf("the stored edition of the server list, so the device is back on the one that was set: %w", err))
}

func unpackEditions(stored []Edition, pinned *serverlist.List) (kept []Edition, err error) {
	for _, e := range stored {
		if e.List, err = serverlist.Unpack(e.Packed); err == nil {
			err = e.List.MayReplace(pinned)
		}
		if err != nil {
			return nil, err
		}
		kept = append(kept, e)
	}
	return kept, nil
}

func (el *Editions) Save() { el.local.Tx.Put(kv.Meta, editionsKey, format.Encode(el.current)) }

// Servers returns the server list in use, or nil. The caller must not change it.
func (el *Editions) Servers() *serverlist.List {
	if kept := el.Current().Kept; kept != nil {
		return kept[len(kept)-1].List
	}
	return nil
}

// Serial goes into statements. It is 0 unless the vault follows a publisher.
func (el *Editions) Serial() uint64 {
	if e := el.Current(); e.Kept != nil && e.Kept[0].Packed != nil {
		return el.Servers().Edition()
	}
	return 0
}

// Follow makes a later edition the one in use, or says why that does not follow.
func (el *Editions) Follow(list *serverlist.List) error {
	if el.Serial() == 0 {
		return serverlist.ErrPublisher
	}
	if err := list.MayFollow(el.Servers()); err != nil {
		return err
	}
	// The next start, like a newcomer, has only the pinned edition to check it against.
	if _, pinned := el.trust.PinnedLists(1); !list.SamePublisher(pinned[0]) {
		return fmt.Errorf("%w: its succession leaves out the key %x", serverlist.ErrPublisher, pinned[0].Publisher)
	} else if err := list.MayReplace(pinned[0]); err != nil {
		return err
	}
	e := el.current
	e.Kept[len(e.Kept)-1].Left = el.age()
	e.Kept = append(e.Kept, Edition{Packed: list.Pack(), List: list})
	e.Kept = el.needed(e)
	el.Save()
	return nil
}

// NoteWelcomed says that the edition in use came with this device's welcome.
func (el *Editions) NoteWelcomed() {
	if e := el.Current(); len(e.Kept) > 1 {
		e.Kept[0].Unused = true
		el.Save()
	}
}

// Handovers counts the publisher's keys before the one that signed the edition in use.
func (el *Editions) Handovers() uint8 {
	if el.Serial() == 0 {
		return 0
	}
	return handoversOf(el.Servers())
}

func handoversOf(list *serverlist.List) uint8 { return uint8(len(list.Succession)) }

// EditionID names an edition by its serial, and with handovers above zero also by its key.
func EditionID(serial uint64, handovers uint8) format.Hash {
	name := binary.BigEndian.AppendUint64(nil, serial)
	if handovers > 0 {
		name = append(name, handovers)
	}
	return format.Sum("edition", name)
}

func EditionIDs(list *serverlist.List) []format.Hash {
	return []format.Hash{EditionID(list.Edition(), 0), EditionID(list.Edition(), handoversOf(list))}
}

// laterEditionOf returns the ID of a peer's edition, if this device should ask for it. A new key may start at a lower serial.
func (el *Editions) laterEditionOf(p *peers.Peer) (format.Hash, bool) {
	own, theirs := el.Serial(), p.Stated.Edition
	if own == 0 || theirs == 0 || p.Stated.Roster != el.trust.Roster().Digest {
		return format.Hash{}, false
	}
	id := EditionID(theirs, 0)
	if p.Handovers > el.Handovers() {
		id = EditionID(theirs, p.Handovers)
	} else if theirs <= own || el.current.index(p) >= 0 {
		return format.Hash{}, false
	}
	return id, !slices.Contains(el.current.refused, id)
}

// Wanted returns the editions to ask of peers.
func (el *Editions) Wanted() []format.Hash { return slices.DeleteFunc(el.stated(), el.leftToServers) }

func (el *Editions) stated() (ids []format.Hash) {
	for _, p := range el.peers.All() {
		if id, ok := el.laterEditionOf(p); ok && !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	return ids
}

// Packed returns the edition in use if that has the ID, and otherwise nil.
func (el *Editions) Packed(id format.Hash) []byte {
	if el.Serial() == 0 || !slices.Contains(EditionIDs(el.Servers()), id) {
		return nil
	}
	return el.current.Kept[len(el.current.Kept)-1].Packed
}

// Refuse ends the asking for some that did not follow.
func (el *Editions) Refuse(asked []format.Hash) {
	el.current.refused = withLatest(el.current.refused, asked)
}

func withLatest(ids, more []format.Hash) []format.Hash {
	return append(ids[max(len(ids)-2*format.MaxPaired, 0):], more...)
}
