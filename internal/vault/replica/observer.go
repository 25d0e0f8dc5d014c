package replica

import (
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/peers"
)

// Observer is told of each change as it happens, so that it can plan what to send and when.
// It may read the replica, but must not change it. No promise rests on what it does.
type Observer interface {
	// Advanced says that what the device holds has changed.
	Advanced()
	// Wrote says that this device has signed a revision.
	Wrote(*history.Node)
	// Rebased says that revisions have been erased, or that some which lacked their parents may have them now.
	Rebased()
	// RosterChanged follows each new act. admitted lists the peers that were not known before.
	RosterChanged(admitted []*peers.Peer)
	// Renewed says that the device has new keys, and Readmitted that its suspension has ended.
	Renewed()
	Readmitted()
	// RolledBack says that the device has met a later statement under its own key. With again,
	// a copy that it knows of explains that.
	RolledBack(again bool)
	// CopiesChanged says that it has found itself copied, or waits for no copy any more, which its peers have yet to hear.
	CopiesChanged()

	// Signed says that the device has signed a new statement.
	Signed(*format.SignedStatement)
	// Heard says that a peer's newer statement has been taken in, and moved that the peer holds something else.
	Heard(p *peers.Peer, moved bool)
	// Echoed says that a peer has heard a later statement of this device's.
	Echoed(*peers.Peer)
	// Diverged says that the next statement has a fork to report to a peer.
	Diverged()

	// Unsaved says that state has changed which a crash may lose without harm. With soon, the
	// change is an acknowledgement, and losing it would show an edit as local-only again.
	Unsaved(soon bool)
	// CheckpointDue asks for a call of WriteCheckpoint, once urgent work is done.
	CheckpointDue()
}
