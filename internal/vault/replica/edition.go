package replica

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/local"
)

// The owner's act pins a publisher and one edition of its server list. Later editions stay out of the history.
// Each is checked against the one before, whoever brings it: one device fetches it, and its peers see the
// new serial in that device's statement and ask for the edition as they would for a chunk.

const (
	// earlierFor is how long the servers of an edition are kept in use for a peer that is still on it.
	earlierFor = 30 * local.Day
	// refetchAfter is the longest wait after a failed fetch.
	refetchAfter = 15 * time.Minute
	// anyoneAfter is after how many refresh periods each device fetches, in case the usual one keeps editions back.
	anyoneAfter = 4
	// formerKept is of how many replaced lists the editions are kept, besides those that a peer is still on.
	formerKept = 8
)

var (
	editionsKey = []byte("editions")
	gzipMagic   = []byte{0x1f, 0x8b, 8}
)

// editions is what follows from one Servers act.
type editions struct {
	Act format.Hash `cbor:"1,keyasint"`
	// Kept ends with the edition in use. Those before are kept for peers that are still on them.
	Kept []edition `cbor:"2,keyasint,omitempty"`
	// NextFetch is a time of day. Validator lets the publisher answer that nothing has changed.
	NextFetch int64  `cbor:"3,keyasint,omitempty"`
	Validator string `cbor:"4,keyasint,omitempty"`
	// Former holds what followed from other acts, the latest first: a peer may still be there, and such
	// an act is in force again if its successor turns out to be a thief's.
	Former []*editions `cbor:"5,keyasint,omitempty"`

	refused []format.Hash // IDs of peers' editions that did not follow
}

type edition struct {
	Packed []byte `cbor:"1,keyasint"`
	Left   int64  `cbor:"2,keyasint,omitempty"` // the store's age when the next one came

	list *serverlist.List
}

func packList(list *serverlist.List) []byte {
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	_, _ = w.Write(list.Marshal()) // A buffer takes everything.
	_ = w.Close()
	return packed.Bytes()
}

func unpackList(packed []byte) (*serverlist.List, error) {
	unpacker, err := gzip.NewReader(bytes.NewReader(packed))
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(io.LimitReader(unpacker, serverlist.MaxWritten+1))
	if err != nil {
		return nil, err
	}
	return serverlist.ParseWritten(data)
}

// currentEditions returns the editions of the list that the owner has pinned. Kept is empty if there is none.
func (r *Replica) currentEditions() *editions {
	if r.editions != nil && r.editionsOf == r.trust.Roster() {
		return r.editions
	}
	acts, lists := r.trust.PinnedLists(1)
	switch r.editionsOf = r.trust.Roster(); {
	case acts == nil:
		r.editions = new(editions)
	case r.editions == nil || r.editions.Act != acts[0].Hash:
		r.editions = r.loadEditions(acts[0].Hash, lists[0])
	}
	return r.editions
}

// loadEditions returns the editions of an act that has come into force, and puts the others aside.
func (r *Replica) loadEditions(act format.Hash, pinned *serverlist.List) *editions {
	known := r.knownEditions()
	e := r.editionsFor(act, pinned, known)
	for _, other := range known {
		statedBy := func(p *Peer) bool { a := r.statedList(p); return a != nil && a.Hash == other.Act }
		if other.Act != act && len(other.Kept) > 1 && (len(e.Former) < formerKept || r.peers.Any(statedBy)) {
			e.Former = append(e.Former, &editions{Act: other.Act, Kept: other.Kept})
		}
	}
	return e
}

// knownEditions returns what is stored of any act, unchecked.
func (r *Replica) knownEditions() []*editions {
	last := r.editions
	if last == nil || last.Kept == nil {
		data, err := r.tx.Stored().Get(kv.Meta, editionsKey)
		if r.tx.Fail(err); data == nil {
			return nil
		}
		last = new(editions)
		if err := format.DecodeStored(data, last); err != nil {
			r.rejectEditions(err)
			return nil
		}
	}
	return slices.DeleteFunc(append([]*editions{last}, last.Former...), func(e *editions) bool { return e == nil })
}

// editionsFor picks an act's editions from those that are known. It checks them again, since they may have come from a backup.
func (r *Replica) editionsFor(act format.Hash, pinned *serverlist.List, known []*editions) *editions {
	first := &editions{Act: act, Kept: []edition{{list: pinned}}}
	if !pinned.Followed() {
		return first
	}
	if i := slices.IndexFunc(known, func(e *editions) bool { return e.Act == act && len(e.Kept) > 0 }); i >= 0 {
		kept, err := unpackEditions(known[i].Kept, pinned)
		if err == nil {
			return &editions{Act: act, Kept: kept, NextFetch: known[i].NextFetch, Validator: known[i].Validator}
		}
		r.rejectEditions(err)
	}
	first.Kept[0].Packed = packList(pinned)
	return first
}

func (r *Replica) rejectEditions(err error) {
	r.tx.Reject(fmt.Errorf("the stored edition of the server list, so the device is back on the one that was set: %w", err))
}

func unpackEditions(stored []edition, pinned *serverlist.List) (kept []edition, err error) {
	for _, e := range stored {
		if e.list, err = unpackList(e.Packed); err == nil {
			err = e.list.MayReplace(pinned)
		}
		if err != nil {
			return nil, err
		}
		kept = append(kept, e)
	}
	return kept, nil
}

func (r *Replica) saveEditions() { r.tx.Put(kv.Meta, editionsKey, format.Encode(r.editions)) }

// Servers returns the server list in use, or nil. The caller must not change it.
func (r *Replica) Servers() *serverlist.List {
	if kept := r.currentEditions().Kept; kept != nil {
		return kept[len(kept)-1].list
	}
	return nil
}

// editionSerial goes into statements. It is 0 unless the vault follows a publisher.
func (r *Replica) editionSerial() uint64 {
	if e := r.currentEditions(); e.Kept != nil && e.Kept[0].Packed != nil {
		return r.Servers().Serial
	}
	return 0
}

// TakeEdition moves the vault to a later edition of its list, or says why that does not follow.
func (r *Replica) TakeEdition(list *serverlist.List) error {
	if err := r.follow(list); err != nil {
		return err
	}
	r.takeStock()
	r.cfg.Observer.RosterChanged(nil)
	r.advanced()
	return nil
}

// follow makes a later edition the one in use, or says why that does not follow.
func (r *Replica) follow(list *serverlist.List) error {
	if r.editionSerial() == 0 {
		return serverlist.ErrPublisher
	}
	if err := list.MayFollow(r.Servers()); err != nil {
		return err
	}
	// The next start, like a newcomer, has only the pinned edition to check it against.
	if _, pinned := r.trust.PinnedLists(1); !list.SamePublisher(pinned[0]) {
		return fmt.Errorf("%w: its succession leaves out the key %x", serverlist.ErrPublisher, pinned[0].Publisher)
	} else if err := list.MayReplace(pinned[0]); err != nil {
		return err
	}
	e := r.editions
	e.Kept[len(e.Kept)-1].Left = r.state.Age
	e.Kept = append(e.Kept, edition{Packed: packList(list), list: list})
	var kept []edition
	for i, k := range e.Kept {
		if e.recent(i) || r.peers.Any(func(p *Peer) bool { return e.statedBy(p) == i }) {
			kept = append(kept, k)
		}
	}
	e.Kept = kept
	r.saveEditions()
	return nil
}

// Handovers counts the publisher's keys before the one that signed the edition in use.
func (r *Replica) Handovers() uint8 {
	if r.editionSerial() == 0 {
		return 0
	}
	return handoversOf(r.Servers())
}

func handoversOf(list *serverlist.List) uint8 { return uint8(len(list.Succession)) }

// noteHandovers keeps what a letter with a peer's latest statement says of its edition's key.
func (r *Replica) noteHandovers(p *Peer, m *Mail) {
	if m.Stated != nil && m.Stated.Counter == p.Stated.Counter && m.Handovers != p.Handovers {
		p.Handovers = m.Handovers
		r.cfg.Observer.Unsaved(true)
	}
}

// editionID names an edition by its serial, and with handovers above zero also by its key.
func editionID(serial uint64, handovers uint8) format.Hash {
	name := binary.BigEndian.AppendUint64(nil, serial)
	if handovers > 0 {
		name = append(name, handovers)
	}
	return format.Sum("edition", name)
}

func editionIDs(list *serverlist.List) []format.Hash {
	return []format.Hash{editionID(list.Serial, 0), editionID(list.Serial, handoversOf(list))}
}

// laterEditionOf returns the ID of a peer's edition, if this device should ask for it. One with a lower serial may be a new
// key's, though the peer does not say so. But mostly it is one that this device skipped, so a peer that stays away is not asked for ever.
func (r *Replica) laterEditionOf(p *Peer) (format.Hash, bool) {
	own, theirs := r.editionSerial(), p.Stated.Edition
	if own == 0 || theirs == 0 || p.Stated.Roster != r.trust.Roster().Digest {
		return format.Hash{}, false
	}
	id := editionID(theirs, 0)
	if p.Handovers > r.Handovers() {
		id = editionID(theirs, p.Handovers)
	} else if r.editions.index(p) >= 0 || theirs < own && r.local.Since(p.Arrived) > staleAfter {
		return format.Hash{}, false
	}
	return id, !slices.Contains(r.editions.refused, id)
}

// AwaitsEditionOf reports whether this device asks for the edition that a peer is on.
func (r *Replica) AwaitsEditionOf(p *Peer) bool {
	return slices.Contains(r.awaitedEditions, editionID(p.Stated.Edition, 0)) ||
		slices.Contains(r.awaitedEditions, editionID(p.Stated.Edition, p.Handovers))
}

func (r *Replica) wantedEditions() (ids []format.Hash) {
	for _, p := range r.peers.All() {
		if id, ok := r.laterEditionOf(p); ok && !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	return ids
}

// wantEditions follows a letter, whose statements may show other editions than before.
func (r *Replica) wantEditions() {
	if !slices.Equal(r.wantedEditions(), r.awaitedEditions) {
		r.takeStock()
	}
}

// packedEdition returns the edition in use if that has the ID, and otherwise nil.
func (r *Replica) packedEdition(id format.Hash) []byte {
	if r.editionSerial() == 0 || !slices.Contains(editionIDs(r.Servers()), id) {
		return nil
	}
	return r.editions.Kept[len(r.editions.Kept)-1].Packed
}

// takePackedEdition takes an edition that has come in place of a chunk, and reports whether it was one that is wanted.
func (r *Replica) takePackedEdition(m *Mail, data []byte) bool {
	wanted := r.awaitedEditions
	if wanted == nil || m.hadEdition || !bytes.HasPrefix(data, gzipMagic) {
		return false
	}
	m.hadEdition = true // A peer has only one to give, and each can unpack to a thousand times its size.
	list, err := unpackList(data)
	if err != nil {
		return false
	}
	asked := slices.DeleteFunc(editionIDs(list), func(id format.Hash) bool { return !slices.Contains(wanted, id) })
	if len(asked) == 0 {
		return false
	}
	if err := r.TakeEdition(list); err != nil {
		if !errors.Is(err, serverlist.ErrOlder) {
			m.refuse(err)
		}
		r.refuseEditions(asked)
		r.takeStock()
	}
	return true
}

// EditionFetch is a request to make of the publisher.
type EditionFetch struct {
	// URLs are tried in turn: the latest edition's, and the one that the owner pinned.
	URLs      []string
	Validator string
}

// EditionDue reports whether this device should ask the publisher now. Of the devices that have lately been
// heard, the one with the lowest ID does. A device that is cut off, and reaches nobody, asks for itself.
func (r *Replica) EditionDue(cutOff bool) (EditionFetch, bool) {
	if r.editionSerial() == 0 || !r.trust.Self().Paired() {
		return EditionFetch{}, false
	}
	every, next := r.Servers().RefreshEvery(), r.editions.NextFetch
	// A time too far ahead was set by a clock that was wrong.
	if r.local.Wall < next && next-r.local.Wall <= every.Milliseconds() {
		return EditionFetch{}, false
	}
	leftToPeer := r.peers.Any(func(p *Peer) bool {
		lags := p.Stated.Edition < r.editionSerial() || r.editions.index(p) >= 0 && r.editions.index(p) < len(r.editions.Kept)-1
		return p.ID.Compare(r.local.ID) < 0 && r.local.Since(p.Arrived) < every && !lags
	})
	if leftToPeer && !cutOff && r.local.Since(next) < anyoneAfter*every {
		return EditionFetch{}, false
	}
	_, pinned := r.trust.PinnedLists(1)
	urls := slices.DeleteFunc(slices.Compact([]string{r.Servers().URL, pinned[0].URL}), func(url string) bool { return url == "" })
	return EditionFetch{URLs: urls, Validator: r.editions.Validator}, true
}

// EditionFetched notes the end of a fetch. If it succeeded, validator is the one to present next time.
func (r *Replica) EditionFetched(succeeded bool, validator string) {
	if r.editionSerial() == 0 {
		return
	}
	wait := r.Servers().RefreshEvery()
	if succeeded {
		r.editions.Validator = validator
	} else {
		wait = min(wait, refetchAfter)
	}
	r.editions.NextFetch = r.local.Wall + wait.Milliseconds()
	r.saveEditions()
}

// refuseEditions ends the asking for some that did not follow.
func (r *Replica) refuseEditions(asked []format.Hash) {
	r.editions.refused = append(r.editions.refused[max(len(r.editions.refused)-2*format.MaxPaired, 0):], asked...)
}
