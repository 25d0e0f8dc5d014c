package peering

import "slices"

// An attachment is lost if its edit left a device and its chunks did not, before that device was restored or removed.
// No device can know that, since any word of a peer's is old when it is used. So a checkpoint keeps the value and names
// its chunks, and devices go on asking for them. Unless it is a present value that applies, the checkpoint marks them as
// unawaited, which only stops them being shown as still to come.

// Outlook is what is known of the missing chunks. A checkpoint may be waiting for either part to change.
type Outlook struct{ noHolder, Lost bool }

func (ct *Contact) Outlook() Outlook {
	noHolder := ct.missingHaveNoHolder()
	return Outlook{noHolder, noHolder && slices.ContainsFunc(ct.chunks.Missing(), ct.peers.AllLack)}
}

// missingHaveNoHolder reports whether chunks are missing that neither their author nor any peer is known to have.
func (ct *Contact) missingHaveNoHolder() bool {
	return ct.MissingHaveNoAuthor() && ct.Informed() && !ct.peers.Any(ct.wanted.HasChunksFor)
}

// MissingHaveNoAuthor reports whether chunks are missing, and none can be expected from the author of its edit.
func (ct *Contact) MissingHaveNoAuthor() bool {
	return len(ct.chunks.Missing()) > 0 && !ct.local.IsRestored() && !slices.ContainsFunc(ct.chunks.Incomplete(), ct.checkpoints.Awaited)
}

// LacksOnlyLostAttachments reports whether every missing chunk is part of an attachment that no device is known to hold.
func (ct *Contact) LacksOnlyLostAttachments() bool {
	return ct.missingHaveNoHolder() && ct.checkpoints.Holes().Wanted == nil && !slices.ContainsFunc(ct.chunks.Missing(), ct.wanted.InSnapshot)
}
