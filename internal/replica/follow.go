package replica

import "keystead.example/keystead/internal/wire"

// Peers deposit in a further mailbox for as long as the latest statement that they have of this device asks for it.
// So a request has to outlast a restart, and its end has to be on disk before any peer hears of that.

// Request says that every statement since the counter From has asked peers to go to so many ranks of mailboxes.
type Request struct {
	_     struct{} `cbor:",toarray"`
	From  uint64
	Depth uint8
}

// AskToFollow begins a request for a further mailbox, and reports whether there was none yet.
// Until StopAsking, the caller keeps Reach as deep as AskedDepth.
func (r *Replica) AskToFollow(name wire.Name, depth uint8) bool {
	b := r.Box(name)
	if b.Asked.Depth >= depth {
		return false
	}
	b.Asked, r.restate, r.mustSave = Request{From: r.counter + 1, Depth: depth}, true, true
	return true
}

// StopAsking ends every request.
func (r *Replica) StopAsking() {
	for _, b := range r.state.Boxes {
		if b.Asked.Depth != 0 {
			b.Asked, r.mustSave = Request{}, true
		}
	}
}

// AskedDepth returns how many ranks of mailboxes the requests cover.
func (r *Replica) AskedDepth() (depth uint8) {
	for _, b := range r.state.Boxes {
		depth = max(depth, b.Asked.Depth)
	}
	return depth
}

// LongSilent reports whether no word of a peer has come for a week.
func (r *Replica) LongSilent(p *Peer) bool { return r.isAbsent(p) }

// Follows reports whether a peer's latest statement shows that it has heard the request for a mailbox.
func (r *Replica) Follows(p *Peer, name wire.Name) bool {
	asked, row := r.Box(name).Asked, p.Stated.Row(r.id)
	return asked.Depth != 0 && row != nil && row.Echo >= asked.From
}
