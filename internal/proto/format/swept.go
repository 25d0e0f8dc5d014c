package format

import "keystead.example/keystead/internal/proto/wire"

// Swept is a device's word on what removed devices had left in mailboxes. A reader takes it once it holds the sender's frontier.
type Swept struct {
	// Removals names the removals and rolls after which the sender has read enough mailboxes, and has held all that it found.
	Removals Digest `cbor:"1,keyasint,omitzero"`
	// Writers are those whose slots have been read to the end.
	Writers []SweptWriter `cbor:"2,keyasint,omitempty"`
}

// SweptWriter names a link key, and the statement counter up to which its deposits have been read.
type SweptWriter struct {
	_   struct{} `cbor:",toarray"`
	Key Digest
	// Counter is AllCounters if no deposit of its need be read any more.
	Counter uint64
	// Day is when that was first said, in days since 1970, so that passing the word on does not prolong it.
	Day uint32
}

const (
	// AllCounters is above every counter.
	AllCounters = MaxCount + 1
	// CounterEra is more counters than years of use take. A restored device leaps into another.
	CounterEra = 1 << 26
	// MaxSwept bounds Swept.Writers.
	MaxSwept = wire.MaxSlots
)

// NameOfWriter returns the Key of a SweptWriter.
func NameOfWriter(key PublicKey) Digest { return Sum("swept writer", key[:]).Short() }
