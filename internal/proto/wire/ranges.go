package wire

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"keystead.example/keystead/internal/proto/signature"
)

// MaxPart bounds a part that is uploaded in ranges.
const MaxPart = 8 << 20

// Extent is how much of a part a mailbox holds, counted from the part's start.
type Extent struct {
	Part PartID
	Size uint32
}

// Upload adds one range to a part of the sender's slot. A range at offset 0
// starts the part anew, and one at the part's end extends it. Any other changes
// nothing. The mailbox has no notion of a finished part.
type Upload struct {
	Slot   SlotID
	Part   PartID
	Offset uint32
	Sig    [64]byte // by the slot's key
	Data   []byte
}

// Uploaded answers Upload, once the range is durable.
type Uploaded struct {
	Extent
	Limit Limit // why the range was not taken
}

// FetchRange asks for some bytes of a part.
type FetchRange struct {
	Slot           SlotID
	Part           PartID
	Offset, Length uint32
}

// Range answers FetchRange with as many of those bytes as the mailbox holds.
type Range struct {
	Slot   SlotID
	Part   PartID
	Offset uint32
	Size   uint32 // of all that it holds of the part
	Data   []byte
}

// NewUpload signs data as the range of a part that starts at offset.
func NewUpload(key ed25519.PrivateKey, box Name, part PartID, offset int, data []byte) *Upload {
	u := &Upload{Slot: SlotID(key[ed25519.SeedSize:]), Part: part, Offset: uint32(offset), Data: data}
	u.Sig = signature.Make(key, u.signed(box))
	return u
}

func (u *Upload) signed(box Name) []byte {
	digest := sha256.Sum256(u.Data)
	b := slices.Concat([]byte("keystead v2 upload\x00"), box[:], u.Part[:], digest[:])
	return binary.BigEndian.AppendUint32(b, u.Offset)
}

// Verify checks that the range is within the limits, and that the slot's key signed it.
func (u *Upload) Verify(box Name, key Key) bool {
	if len(u.Data) == 0 || len(u.Data) > MaxData || int64(u.Offset)+int64(len(u.Data)) > MaxPart {
		return false
	}
	return signature.Check(key, u.signed(box), u.Sig)
}
