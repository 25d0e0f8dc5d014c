package core_test

import (
	"slices"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server/mailbox"
	"keystead.example/keystead/internal/vault/findings"
)

// wantedMailboxes returns the mailboxes that a device dials when it next goes online.
func (m *member) wantedMailboxes() (servers []wire.Server) {
	m.Scheduler.SetOnline(false)
	m.flush()
	m.Scheduler.SetOnline(true)
	for _, path := range m.flush().Want {
		if path.Role == wire.Mailbox {
			servers = append(servers, path.Server)
		}
	}
	return servers
}

func rigWithSpareMailboxes(t *testing.T) (*rig, []*member) {
	t.Helper()
	r, d := newRig(t, 2)
	r.list.Serial++
	r.list.Mailboxes = append(r.list.Mailboxes, r.server(), r.server(), r.server())
	r.ok(d[0].Replica.SetServers(r.list.Marshal()))
	d[0].flush()
	meet(d...)
	return r, d
}

func TestLockedThiefCannotMoveTheVaultOffItsMailboxes(t *testing.T) {
	_, d := rigWithSpareMailboxes(t)
	before, thief := d[0].wantedMailboxes(), steal(d[1])
	for _, s := range before {
		thief.send(d[0], thief.sign(accusation(s), nil))
	}
	if stored := len(d[0].Replica.Roster().Of(format.Evidence)); stored == 0 {
		t.Fatal("the accusations did not arrive")
	}
	if after := d[0].wantedMailboxes(); !slices.Equal(after, before) || len(d[0].found(findings.ServerReset)) > 0 {
		t.Errorf("moved from %v to %v, with the findings %v", before, after, d[0].Replica.Findings.Newest())
	}
}

func TestMailboxThatKeepsLosingDataIsUnreliableForAWeekAndNoLiar(t *testing.T) {
	r, d := rigWithSpareMailboxes(t)
	d[0].Scheduler.SetOnline(false)
	box, usual := newPostbox(d[0]), d[0].wantedMailboxes()
	server := box.path.Server
	for losses := range 3 {
		// Each new store has a slot that the next lacks.
		box.Boxes = r.boxes(box.path)
		box.depositStranger(byte(losses))
		if box.open(); box.serve() == nil {
			t.Fatal("no check-in")
		}
		if d[0].Replica.Findings.Unreliable(server) != (losses == 2) {
			t.Fatalf("after %d losses: %v", losses, d[0].Replica.Findings.Newest())
		}
	}
	meet(d...)
	if d[0].Replica.Places.Convicted(server.Key) || len(d[0].Replica.Roster().Of(format.Evidence)) > 0 || d[1].Replica.Findings.Unreliable(server) {
		t.Error("a loss without proof went into the history")
	}
	if !slices.Contains(d[0].wantedMailboxes(), server) {
		t.Error("the mailbox, where peers still look, was left")
	}
	r.elapsed += wire.Retention + time.Hour
	if now := d[0].wantedMailboxes(); d[0].Replica.Findings.Unreliable(server) || len(now) < len(usual) || !slices.Equal(now[:len(usual)], usual) {
		t.Errorf("a week later it uses %v, not %v", now, usual)
	}
}

func TestRefusalIsAWarningUntilTheMailboxHoldsEverything(t *testing.T) {
	r, d := newRig(t, 2)
	missing := []wire.PartID{{1}}
	for i, step := range []struct {
		answer wire.Message
		open   bool
	}{
		{&wire.Refusal{Code: wire.RefusedDraining}, false},
		{&wire.CheckedIn{Missing: missing, Limit: wire.LimitDisk}, true},
		{&wire.CheckedIn{Missing: missing}, true},
		{&wire.CheckedIn{}, false},
		{&wire.Refusal{Code: wire.RefusedFull, Limit: wire.LimitAddressBoxes}, true},
	} {
		d[0].Replica.Findings.NoteAnswer(r.list.Mailboxes[0], step.answer)
		if slices.ContainsFunc(d[0].found(findings.ServerRefusal), func(f findings.Finding) bool { return !f.Resolved }) != step.open {
			t.Fatalf("after answer %d: %v", i, d[0].Replica.Findings.Newest())
		}
	}
}

func (c *postbox) depositStranger(n byte) {
	slot := wire.NewSlot(crypt.Secret{n}.SigningKey("slot"), c.path.Channel, 1, []byte("unreadable"))
	c.CheckIn(c.owner.rig.now(), c.path.Channel, &wire.CheckIn{Slot: slot}, mailbox.Ample())
}
