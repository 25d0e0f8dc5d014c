package format

// Seal brings version-1 history into a vault. It has no body: its chunks are a pack of signed version-1
// revisions, then their snapshots, then their attachments. It is stored and erased as an edit is.
const Seal Kind = 11

// MaxSeals bounds the seals of one device, since a locked one can sign them.
const MaxSeals = 256

// HasValues reports whether revisions of this kind add to the records.
func (k Kind) HasValues() bool { return k == Edit || k == Seal }

func (h *Header) validSeal() bool {
	op := h.Op
	if op == nil || len(h.Chunks) > MaxChunksPerCheckpoint {
		return false
	}
	return op.Packed >= 0 && op.Packed <= len(h.Chunks) && op.Snapshot >= 0 && op.Snapshot <= len(h.Chunks)-op.Packed
}

// LaterVersion returns the version of an encoded header or statement if this release cannot read it, and otherwise 0.
func LaterVersion(encoded []byte) uint8 {
	if len(encoded) == 0 || encoded[0] <= Protocol {
		return 0
	}
	return encoded[0]
}
