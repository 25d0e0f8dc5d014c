package schedule

import (
	"crypto/rand"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/schedule/link"
	"keystead.example/keystead/internal/sync/schedule/peer"
	"keystead.example/keystead/internal/sync/schedule/tuning"
	"keystead.example/keystead/internal/vault/replica"
	"keystead.example/keystead/internal/vault/replica/replicatest"
)

// device is a scheduler with one peer and no servers, whose clocks a test moves.
type device struct {
	*Scheduler
	vault *replicatest.Vault
	mono  time.Duration
}

func newDevice(t *testing.T) *device {
	vault, devices := replicatest.NewVault(t, 2)
	d := &device{vault: vault}
	cfg := Config{Wall: func() time.Time { return time.UnixMilli(vault.Wall) }, Mono: func() time.Duration { return d.mono }, Rand: rand.Reader, NoServers: true}
	s, _, err := New(cfg, replica.Config{Disk: devices[0].Disk}, (*replica.Replica).Load)
	vault.OK(err)
	d.Scheduler = s
	d.SetOnline(true)
	d.flushAfter(0)
	return d
}

func (d *device) flushAfter(while time.Duration) Output {
	d.mono += while
	d.vault.Wall += while.Milliseconds()
	out, err := d.Flush()
	d.vault.OK(err)
	return out
}

func TestWhatBeginsARound(t *testing.T) {
	for _, c := range []struct {
		name         string
		passes, jump time.Duration
		want         bool
	}{
		{"an hour awake", time.Hour, 0, false},
		{"the beacon", tuning.Beacon, 0, true},
		{"a clock that is corrected", time.Second, tuning.ClockJump / 2, false},
		{"a sleep", time.Second, 2 * tuning.ClockJump, true},
		{"a date that is put back", time.Second, -2 * tuning.ClockJump, true},
	} {
		d := newDevice(t)
		d.vault.Wall += c.jump.Milliseconds()
		if d.flushAfter(c.passes).Wake == 0 {
			d.flushAfter(0)
		}
		if begun := d.round.roundAt == d.clock.Now; begun != c.want {
			t.Errorf("%s: begun is %v", c.name, begun)
		}
	}
}

func TestASilentPeerIsCalledAtTheSchedulersOwnWakes(t *testing.T) {
	d := newDevice(t)
	d.Up(wire.Path{Role: wire.Direct}, nil)
	var sentAt time.Duration
	for wake, flushes := time.Duration(0), 0; d.mono+wake < tuning.CallSilent; flushes++ {
		out := d.flushAfter(wake)
		if d.mono-sentAt > tuning.AwayGap+tuning.CallSlack || flushes > 100 {
			t.Fatalf("after %v and %d flushes, the last call was at %v", d.mono, flushes, sentAt)
		}
		if wake = out.Wake; len(out.Sends) > 0 {
			sentAt = d.mono
		}
	}
	if p := d.peers.All[0]; p.Presence != peer.Away || d.Answered(p.Known.ID) || !d.Idle() {
		t.Errorf("presence %v, answered %v, idle %v", p.Presence, d.Answered(p.Known.ID), d.Idle())
	}
}

func TestEachPathHasAnAllowanceForStrangers(t *testing.T) {
	d, first, second := newDevice(t), new(link.Link), new(link.Link)
	for _, step := range []struct {
		name  string
		after time.Duration
		link  *link.Link
		key   byte
		want  bool
	}{
		{"a stranger", 0, first, 1, true},
		{"a replay", 0, first, 1, false},
		{"a second", 0, first, 2, true},
		{"a third", 0, first, 3, true},
		{"a fourth", 0, first, 4, true},
		{"one too many", 0, first, 5, false},
		{"by another path", 0, second, 5, true},
		{"later", tuning.MaxStall, first, 5, true},
	} {
		d.flushAfter(step.after)
		if got := d.strangers.mayMeet(meeting{link: step.link, key: format.PublicKey{step.key}}); got != step.want {
			t.Errorf("%s: met is %v", step.name, got)
		}
	}
}
