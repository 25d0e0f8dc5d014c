package servercmd

import (
	"testing"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server"
	"keystead.example/keystead/internal/server/mailbox"
)

func TestLimitsFollowASmallHostUnlessTheyAreGiven(t *testing.T) {
	fitted := func(role wire.Role, memory uint64) Options {
		o := Options{Role: role, Limits: server.DefaultLimits(), Mailbox: mailbox.Config{Cache: mailbox.DefaultCache, WakeCache: mailbox.DefaultWakeCache}}
		o.fit(memory, func(flag string) bool { return flag == "max-leases" })
		return o
	}
	small, usual := fitted(wire.Mailbox, 448*mebibyte), server.DefaultLimits()
	if l := small.Limits; l.Conns != usual.Conns/8 || l.Memory != usual.Memory/8 || small.Mailbox.WakeCache != mailbox.DefaultWakeCache/8 || l.Leases != usual.Leases {
		t.Errorf("an eighth of the memory gives %+v and %+v", l, small.Mailbox)
	}
	// These are the plan's machines, as their kernels report them.
	if fitted(wire.Relay, 960*mebibyte).Limits != usual || fitted(wire.Mailbox, 3900*mebibyte).Limits != usual {
		t.Error("a host of the planned size has other limits")
	}
}
