package daemon

import (
	"context"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/ops"
)

// The kinds of event that a daemon adds to the vault's.
const (
	// LockChanged begins every stream, and comes again when the daemon is locked or unlocked.
	LockChanged keystead.EventKind = "lock"
	// ApprovalsChanged says that Approvals would now answer differently.
	ApprovalsChanged keystead.EventKind = "approvals"
)

// Event tells a client to look again. Like events merge while the client is slow.
type Event struct {
	keystead.Event
	// Locked is as in Status, and is given with every kind.
	Locked bool
}

var events = define("events", ops.WorksLocked, func(ctx context.Context, s *session, _ ops.None) (ops.None, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ofVault, turned, asked := s.vault.Events(ctx), s.keys.turned.Next(), s.approvals.changed.Next()
	for e, open := (keystead.Event{Kind: LockChanged}), true; open; {
		locked := s.keys.locked()
		if locked && e.Records != nil { // The vault knows the paths while another session has given the passphrase.
			e.Records = &keystead.ChangedRecords{All: true}
		}
		if err := writeValue(s.writer(), frameData, Event{e, locked}); err != nil {
			return ops.None{}, err
		}
		select {
		case e, open = <-ofVault:
		case <-turned:
			e, turned = keystead.Event{Kind: LockChanged}, s.keys.turned.Next()
		case <-asked:
			e, asked = keystead.Event{Kind: ApprovalsChanged}, s.approvals.changed.Next()
		}
	}
	return ops.None{}, ErrInterrupted
})

// Watch calls each with every event, until ctx ends or the daemon goes, and returns the reason. It works
// while the daemon is locked, and does not put off auto-lock. The client serves nothing else meanwhile.
func Watch(ctx context.Context, c *Client, each func(Event)) error {
	_, err := events.Stream(ctx, c, ops.None{}, ops.Streams{Out: eventSink(each)})
	return err
}

// eventSink is an output stream in which each frame is one event.
type eventSink func(Event)

func (each eventSink) Write(body []byte) (int, error) {
	var e Event
	if err := decMode.Unmarshal(body, &e); err != nil {
		return 0, err
	}
	each(e)
	return len(body), nil
}
