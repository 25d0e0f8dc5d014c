package carried

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/old/legacy"
)

// AsksForReach reports whether a carried edit is a previous store that does not say how far its snapshots went.
func (o *Entry) AsksForReach() bool {
	e := o.PreviousStore
	return e != nil && !o.Waiting && !e.Unread && e.Summarizers != nil && e.Summarized == nil && e.Reached == nil
}

func (e *Store) SpineChunks() []format.Hash {
	return slices.Concat(e.Spines...).Chunks()
}

func (e *Store) OldSummaries() (summaries []*legacy.Summary) {
	for _, data := range e.Summaries {
		if s, err := legacy.ParseSummary(data); err == nil {
			summaries = append(summaries, s)
		}
	}
	return summaries
}

// RemovedByAnother reports whether a device was removed other than by a store's renewing itself.
func (e *Store) RemovedByAnother(m *membership.Member) bool {
	return m != nil && slices.ContainsFunc(m.Removals, func(a *format.Revision) bool { return !slices.Contains(e.Lineage, a.Author) })
}

// Store is what decides the fate of the carried edits from one earlier store. It has to be noted at
// once, since that store is set aside before the newcomer knows what the vault holds.
type Store struct {
	// Lineage is the store's device, and then each that it was renewed from.
	Lineage []format.DeviceID `cbor:"1,keyasint"`
	// RemovedBy lists the signers of the removals of its device that the store had heard of.
	RemovedBy []format.DeviceID `cbor:"2,keyasint,omitempty"`
	// Recoveries lists the recoveries that removed all others, and are part of its history.
	Recoveries []format.Hash `cbor:"3,keyasint,omitempty"`
	// Summarizers are the signers of the snapshots that it rested on.
	Summarizers []format.DeviceID `cbor:"4,keyasint,omitempty"`
	// Unproved says that its keys are not those of the device that it claims to be.
	Unproved bool `cbor:"5,keyasint,omitempty"`
	// Names are those of the devices that it knew.
	Names map[format.DeviceID]string `cbor:"6,keyasint,omitempty"`
	// Keys seals its content keys to the newcomer and to the paper key, until they are handed over.
	Keys []format.Grant `cbor:"7,keyasint,omitempty"`
	// OldActs are the acts of version 1 that it had. A seal rests on those, and does not name them as parents.
	OldActs []format.Hash `cbor:"8,keyasint,omitempty"`
	// Summarized are the tips that its snapshots stood for. Release 0.4.0 did not note them.
	Summarized []format.Ref `cbor:"9,keyasint,omitempty"`
	// Lacks numbers the edits under those tips that they had given up, and Summaries say what they had seen of version 1.
	Lacks     []format.Run `cbor:"60,keyasint,omitempty"`
	Summaries [][]byte     `cbor:"61,keyasint,omitempty"`
	// Spines prove which revisions lie under those tips. Their chunks are the carried edit's.
	Spines []history.Spine `cbor:"73,keyasint,omitempty"`
	// Unnumbered says that they gave up edits which Lacks does not number, and Unread that they could not be read.
	Unnumbered bool `cbor:"74,keyasint,omitempty"`
	Unread     bool `cbor:"75,keyasint,omitempty"`
	// Reached stands in for Summarized, where that was read from the earlier store after the carried edits were made.
	Reached []format.Ref `cbor:"76,keyasint,omitempty"`
	// Sponsors are the devices through which its own was admitted, the nearest first.
	Sponsors []format.DeviceID `cbor:"20,keyasint,omitempty"`
	// Earlier are all of the folder's identities before its own, those that a recovery replaced too.
	Earlier []format.DeviceID `cbor:"56,keyasint,omitempty"`
}
