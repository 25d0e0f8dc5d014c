package paths

import (
	"errors"
	"fmt"
	"time"

	"keystead.example/keystead/internal/host/transport"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/delivery"
)

var errNotMailbox = errors.New("this server is a relay, but the server list has it as a mailbox")

// errNearCap says that a server still serves, but not for long.
var errNearCap = errors.New("the server is close to its operator's monthly cap on traffic, and will then stop until its month ends")

// bulkRefused says that a mailbox took a deposit without some of its parts.
type bulkRefused struct{ limit wire.Limit }

func (e *bulkRefused) Error() string {
	return "the mailbox refuses attachments and backlogs: " + e.limit.String()
}

// trouble is what a server has said about why it does not serve. It outlasts the
// connection, which the device itself often ends, and so explains what came after.
type trouble struct {
	err error
	at  time.Time
}

func (t *trouble) set(err error) { t.err, t.at = err, time.Now() }

// hear takes note of a message from the server.
func (t *trouble) hear(role wire.Role, message wire.Message) {
	switch m := message.(type) {
	case *wire.Welcome:
		if wrongRole(role, m) {
			t.set(errNotMailbox)
		} else if m.NearCap {
			t.set(errNearCap)
		} else if role != wire.Mailbox || !t.awaitsDeposit() {
			t.set(nil)
		}
	case *wire.Refusal:
		if !errors.Is(t.err, errNotMailbox) {
			t.set(&transport.RefusedError{Refusal: *m})
		}
	case *wire.Uploaded:
		t.deposited(m.Limit, true)
	case *wire.CheckedIn:
		if !m.ReadOnly {
			t.deposited(m.Limit, len(m.Missing) == 0)
		}
	}
}

// deposited takes note of the answer to a write. Whole says that no part is left waiting for room.
func (t *trouble) deposited(limit wire.Limit, whole bool) {
	_, bulk := errors.AsType[*bulkRefused](t.err)
	if limit != 0 {
		t.set(&bulkRefused{limit})
	} else if (!bulk || whole) && !errors.Is(t.err, errNearCap) {
		t.set(nil)
	}
}

// awaitsDeposit reports whether only a deposit can show that the trouble is over.
func (t *trouble) awaitsDeposit() bool {
	if refused, ok := errors.AsType[*transport.RefusedError](t.err); ok {
		return refused.Code == wire.RefusedFull || refused.Code == wire.RefusedStorage
	}
	_, bulk := errors.AsType[*bulkRefused](t.err)
	return bulk || errors.Is(t.err, errStalled)
}

// explain returns what is wrong with a path, given why it is down, or nil if it is up.
func (t *trouble) explain(down error) error {
	_, dialling := errors.AsType[*transport.Error](down)
	_, refused := errors.AsType[*transport.RefusedError](down)
	switch {
	case t.err == nil:
		return down
	case dialling && !refused:
		return fmt.Errorf("%w (it last said, at %s: %s)", down, t.at.Format(time.DateTime), t.err.Error())
	}
	return t.err
}

func wrongRole(listed wire.Role, welcome *wire.Welcome) bool {
	return listed == wire.Mailbox && welcome.Quota == 0
}

var errStalled = errors.New("it answers, but a transfer has just stood still or broken off")

// transfer outlasts the connection, for a network that lets each carry only a few kilobytes passes every handshake.
type transfer struct {
	awaited   bool      // a piece has been asked of the mailbox or sent to it, since it last answered for one
	stalledAt time.Time // when the path last went down meanwhile
}

func (t *transfer) note(a delivery.Action) {
	switch a.Message.(type) {
	case *wire.FetchRange, *wire.Upload:
		t.awaited = true
	case *wire.Range, *wire.Uploaded, *wire.Refusal:
		t.awaited = false
	}
	if a.Verb == delivery.Down && t.awaited {
		*t = transfer{stalledAt: time.Now()}
	}
}

func (t *transfer) stalled() bool { return time.Since(t.stalledAt) <= MaxBackoff }
