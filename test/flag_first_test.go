package keystead_test

import (
	"sync/atomic"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/labhook"
	"keystead.example/keystead/internal/proto/wire"
)

// A datagram is sent within the step, and on a starved machine that can take seconds.
func TestAForkIsFlaggedBeforeItIsAnswered(t *testing.T) {
	virtual(t, testAForkIsFlaggedBeforeItIsAnswered)
}

func testAForkIsFlaggedBeforeItIsAnswered(t *testing.T) {
	w := newWorld(t, 2, 3)
	laptop, phone := w.takingTurns()
	w.set(laptop, "bank", "the laptop's")
	w.is(laptop.Sync(w.context(laptop)), keystead.ErrLocalOnly)
	w.set(phone, "mail", "the phone's")

	var heard, flagged, answered atomic.Bool
	var events <-chan keystead.Event
	phone.hooks.OnCommit = func(step labhook.Commit) {
		if len(step.Exchanges) > 0 {
			heard.Store(true)
		}
	}
	phone.hooks.OnSend = func(wire.Path, wire.Message) {
		if !heard.Load() || answered.Load() {
			return
		}
		defer answered.Store(true)
		for len(events) > 0 {
			if e := <-events; e.Kind == keystead.Found && e.Finding.Kind == keystead.FindingDiverged {
				flagged.Store(true)
			}
		}
	}
	w.withoutTCP(phone)
	w.reopen(phone)
	events = phone.Events(t.Context())
	phone.Connect()
	if w.eventually("an answer", answered.Load); !flagged.Load() {
		t.Error("the phone answered before its app had the flag")
	}
}
