package sim

import "keystead.example/keystead/internal/proto/wire"

// pinching is a server that passes greetings and heads, and nothing large. Its receipts stay true, so it cannot be convicted.
type pinching struct {
	// largest is the size above which packets are dropped, or 0 if the server passes everything.
	largest int
	// mute says that a request for a range gets no answer, and not the word that the part is missing.
	mute bool
}

// pinch returns what the server sends in place of a message, or nil.
func (p *pinching) pinch(message wire.Message) wire.Message {
	if p.largest == 0 {
		return message
	}
	switch m := message.(type) {
	case *wire.Packet:
		if len(m.Data) > p.largest {
			return nil
		}
	case *wire.Forwarded:
		if len(m.Data) > p.largest {
			return nil
		}
	case *wire.Range:
		if p.mute {
			return nil
		}
		return &wire.Range{Slot: m.Slot, Part: m.Part, Offset: m.Offset}
	case *wire.CheckedIn:
		bare := *m
		bare.Backlog = nil
		return &bare
	}
	return message
}
