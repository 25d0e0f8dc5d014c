package recovery

import (
	"slices"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/carried"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/txn"
)

// attachStranded puts back into the history the revisions of a salvaged store whose parents have come. It needs no key.
// What is still stranded when the device has caught up is handed over as copies.
func (rj *Rejoiner) attachStranded() {
	if !slices.ContainsFunc(rj.carried.Entries(), func(o carried.Entry) bool { return o.Stranded }) {
		return
	}
	defer rj.replica.Enact()
	var left []carried.Entry
	for _, o := range rj.carried.Entries() {
		if o.Stranded && !rj.local.Graph.Holds(o.Ref) {
			if rev := rj.carried.Revision(&o); rev != nil && rj.local.Graph.HoldsAll(rev.Parents) && rj.gate.Authentic(rj.trust.Roster(), rev) == nil {
				_ = rj.replica.Attach(rev, false) // Otherwise it stays stranded.
			}
		}
		if o.Stranded && rj.hasRevision(o.Ref) {
			rj.tx.Put(kv.CarriedEdits, o.Key(), nil)
			rj.tx.Mark(txn.Status)
		} else {
			left = append(left, o)
		}
	}
	rj.carried.Keep(left)
}

// openBody decrypts a body whose header is lost, and notes whose it is.
func (rj *Rejoiner) openBody(o *carried.Entry, keys crypt.Keyring) (data []byte, err error) {
	for _, m := range rj.trust.Roster().Members {
		if data, err = keys.Open(rj.local.ContentContext("body", m.ID), o.Body); err == nil {
			o.Ref.Author = m.ID
			break
		}
	}
	return data, err
}

// copyApplies reports whether a stranded revision's copy takes effect. A removal that is still on its way would hold the
// original, but has no say over a copy. So there must be no device left to sign one, or the revision must be this folder's own.
func (h *HandOver) copyApplies(stranded format.Ref) bool {
	own := slices.Concat(h.trust.OwnIdentities(), h.was)
	return h.strandedApplies(stranded) && (slices.Contains(own, stranded.Author) || h.isAlone())
}

func (h *HandOver) isAlone() bool {
	return !slices.ContainsFunc(h.trust.Roster().Members, func(m *membership.Member) bool {
		return m.Paired() && !m.Paper && m.ID != h.local.ID && !slices.Contains(h.was, m.ID)
	})
}

// copyBase drafts copies of the values in a stranded base, unless a peer has brought that back.
func (h *HandOver) copyBase(state *records.State, base *carried.Entry) (copies []Copied) {
	if h.hasRevision(base.Ref) {
		return nil
	}
	values, err := h.reader.ReplaySound(nil, nil, h.carried.SnapshotsAmong([]carried.Entry{*base}), nil)
	if h.tx.Fail(err); err != nil {
		return nil
	}
	applies := h.applies(base)
	for _, b := range values.BareWithPast() {
		if o := entryOf(b); !h.hasRevision(o.Ref) {
			copies = append(copies, h.copy(state, &o, b.Body, applies && !b.Held))
		}
	}
	return copies
}
