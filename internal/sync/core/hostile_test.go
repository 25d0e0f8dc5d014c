package core_test

import (
	"bytes"
	"crypto/rand"
	"slices"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server/mailbox"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
	"keystead.example/keystead/internal/vault/records/edit"
)

func accusation(s wire.Server) format.Header {
	return format.Header{Kind: format.Evidence, Op: &format.Op{Fault: &format.Fault{Server: s.Key, Addr: s.Addr}}}
}

func (m *member) lastKeyID(edit format.Hash) format.KeyID {
	var pos [8]byte
	for i, p := 7, m.Replica.Graph().Get(edit).Pos; i >= 0; i, p = i-1, p>>8 {
		pos[i] = byte(p)
	}
	return format.KeyID(m.disk[kv.Bodies][string(pos[:])])
}

func TestThiefCannotPlantTheNextContentKey(t *testing.T) {
	r, d := newRig(t, 2)
	key := crypt.NewSecret(rand.Reader)
	for id := key.ID(); id[0] != 0 || id[1] > 15; id = key.ID() {
		key = crypt.NewSecret(rand.Reader)
	}
	vault, paper := d[0].Replica.Vault(), r.paper.Identity.ID()
	sealed, err := crypt.SealTo(r.paper.Identity, format.Sum("grant", vault[:], paper[:]), key[:])
	r.ok(err)
	thief := steal(d[1])
	grant := format.Grant{To: paper, IDs: []format.KeyID{{1}}, Sealed: sealed}
	thief.send(d[0], thief.sign(format.Header{Kind: format.Keys, Op: &format.Op{Grants: []format.Grant{grant}}}, nil))
	r.ok(d[0].recoverVault())
	if owner := d[0].copy(); owner.lastKeyID(owner.put("new")) == key.ID() {
		t.Fatal("the recovered device writes under a key that the thief chose")
	}
}

// A removal that reaches a device ahead of the history under it must already change the key.
func TestRemovalAheadOfItsGrantsChangesTheKey(t *testing.T) {
	r, d := newRig(t, 2)
	known := d[1].lastKeyID(d[1].put("before"))
	r.ok(d[0].Remove(d[0].pair("brief").Replica.ID()))
	envelopes := d[0].envelopes()
	d[1].take(envelopes[:2]...) // the statement and the membership acts
	if len(d[1].Replica.Roster().Of(format.Remove)) != 1 {
		t.Fatal("the removal did not arrive")
	}
	if d[1].lastKeyID(d[1].put("after")) == known {
		t.Fatal("a device that has heard of a removal writes under a key that the removed device holds")
	}
}

func TestLockedThiefCannotBloatItsRemoval(t *testing.T) {
	r, d := newRig(t, 3)
	thief := steal(d[2])
	var flood []format.Signed
	for range 4000 {
		flood = append(flood, thief.sign(accusation(r.list.Mailboxes[0]), nil))
	}
	thief.send(d[0], flood...)
	r.ok(d[0].Remove(d[2].Replica.ID()))
	d[0].Scheduler.SetOnline(true)
	checkIns := 0
	for _, path := range d[0].flush().Want {
		d[0].Scheduler.Up(path, &wire.Welcome{Quota: mailbox.DefaultQuota})
	}
	for _, s := range d[0].flush().Sends {
		if _, ok := s.Message.(*wire.ReadBox); ok {
			d[0].Scheduler.Receive(s.Path, r.answer(r.boxes(s.Path), s.Path, s.Message))
		}
	}
	for _, s := range d[0].flush().Sends {
		if request, ok := s.Message.(*wire.CheckIn); ok {
			if checkIns++; len(request.Slot.Head) > wire.MaxHead {
				t.Fatalf("no mailbox takes a head of %d bytes", len(request.Slot.Head))
			}
		}
	}
	if checkIns == 0 {
		t.Fatal("no check-in was sent")
	}
}

func TestLockedThiefCannotEndPairing(t *testing.T) {
	r, d := newRig(t, 2)
	thief := steal(d[1])
	for _, s := range r.list.Mailboxes {
		thief.send(d[0], thief.sign(accusation(s), make([]byte, 600<<10)))
	}
	r.ok(d[0].recoverVault())
	d[0].pair("next")
}

func TestLockedThiefsAccusationsEndWithIt(t *testing.T) {
	r, d := newRig(t, 2)
	thief := steal(d[1])
	thief.send(d[0], thief.sign(accusation(r.list.Relays[0]), nil), thief.sign(accusation(r.list.Mailboxes[0]), nil))
	r.ok(d[0].Remove(d[1].Replica.ID()))
	d[0].Scheduler.SetOnline(true)
	want := d[0].flush().Want
	for _, s := range []wire.Server{r.list.Relays[0], r.list.Mailboxes[0]} {
		if !slices.ContainsFunc(want, func(p wire.Path) bool { return p.Server == s }) {
			t.Errorf("the vault still avoids %s", s.Addr)
		}
	}
}

func TestLockedThiefCannotFrameAMailbox(t *testing.T) {
	r, d := newRig(t, 2)
	own, honest := r.server(), r.list.Mailboxes[0]
	h := accusation(wire.Server{Key: own.Key, Addr: honest.Addr})
	for slot := range byte(2) {
		receipt := wire.Receipt{Incarnation: wire.Incarnation{1}, Marks: []wire.Mark{{Slot: wire.SlotID{slot}, Counter: 1}}}
		receipt.Sign(r.servers[own.Key])
		h.Op.Fault.Receipts = append(h.Op.Fault.Receipts, format.Receipt{Receipt: receipt})
	}
	thief := steal(d[1])
	thief.send(d[0], thief.sign(h, nil))
	if slices.ContainsFunc(d[0].found(findings.ServerFault), func(f findings.Finding) bool { return f.Server == honest.Addr }) {
		t.Fatal("an honest mailbox is named in an alarm with proof")
	}
}

func TestLockedThiefCannotSplitDevicesByBranching(t *testing.T) {
	r, d := newRig(t, 3)
	for side, victim := range d[:2] {
		for i := range format.MaxTips {
			thief, h := steal(d[2]), accusation(r.list.Mailboxes[0])
			h.Time = int64(side*format.MaxTips + i)
			thief.send(victim, thief.sign(h, nil))
		}
	}
	r.ok(d[0].Remove(d[2].Replica.ID()))
	d[0].put("after")
	meet(d[0], d[1])
	if !d[1].has("after") {
		t.Fatal("the survivors no longer exchange edits")
	}
}

func TestRemovedDeviceCannotFloodFindings(t *testing.T) {
	r, d := newRig(t, 2)
	r.ok(d[0].Remove(d[1].Replica.ID()))
	thief := steal(d[1])
	for i := range byte(200) {
		cuts := []format.Cut{{Device: format.DeviceID{i}}, {Device: d[0].Replica.ID()}}
		thief.send(d[0], thief.sign(format.Header{Kind: format.Remove, Op: &format.Op{Cuts: cuts}}, make([]byte, 32)))
	}
	if n := len(d[0].found(findings.Contested)); n != 1 {
		t.Fatalf("%d contested findings, want 1", n)
	}
}

func TestRecoveryTakesBackTheServerList(t *testing.T) {
	r, d := newRig(t, 2)
	theirs := r.list
	theirs.Relays = []wire.Server{r.server()}
	thief := steal(d[1])
	thief.send(d[0], thief.sign(format.Header{Kind: format.Servers, Op: &format.Op{Generation: format.MaxCount}}, theirs.Marshal()))
	r.ok(d[0].recoverVault())
	r.list.Serial++
	r.ok(d[0].Replica.SetServers(r.list.Marshal()))
	if !slices.Equal(d[0].Replica.Editions.Servers().Relays, r.list.Relays) {
		t.Fatal("the thief's list is still in use")
	}
}

func TestInventedCheckpointDoesNotWipeADevice(t *testing.T) {
	r, d := newRig(t, 2)
	d[0].put("mine")
	meet(d...)
	thief, junk := steal(d[1]), []byte("not a snapshot")
	h := format.Header{Kind: format.Checkpoint, Parents: d[0].Replica.Graph().Frontier(), Chunks: []format.Hash{d[1].Replica.Wanted.PutChunk(junk)}, Op: &format.Op{Snapshot: 1, KeepsAll: true}}
	k := thief.sign(h, nil)
	s := format.Statement{Device: d[1].Replica.ID(), Counter: 1 << 20, Bases: []format.Digest{thief.tips[0].Hash.Short()}}
	statement := format.NewStatement(d[1].Replica.Vault(), s, d[1].keys.Link.Sign)
	d[0].take(thief.seal(d[0], &format.Letter{Statement: statement.Raw, Acts: []format.Signed{k}, Chunks: [][]byte{junk}}))
	if !d[0].has("mine") {
		t.Error("an unlocked device that held the whole history erased it for a checkpoint that it could have refuted")
	}
	r.ok(d[0].recoverVault())
	if !d[0].has("mine") {
		t.Error("the paper key does not bring the records back")
	}
}

func TestSecondRecoveryShutsOutTheFirst(t *testing.T) {
	r, d := newRig(t, 1)
	first, second := d[0].copy(), d[0].copy()
	r.ok(first.recoverVault())
	r.elapsed += time.Hour
	r.ok(second.recoverVault())
	stolen := steal(first)
	var chain []format.Signed
	for _, a := range first.Replica.Roster().Chain(first.Replica.Roster().Get(first.Replica.ID())) {
		chain = append(chain, a.Raw)
	}
	second.take(stolen.seal(second, &format.Letter{Acts: chain}))
	if second.Replica.Roster().Get(first.Replica.ID()).Paired() {
		t.Fatal("a device from an earlier recovery paired itself")
	}
}

func TestErasedAttachmentIsNotSyncedUntilItIsHeld(t *testing.T) {
	r, d := newRig(t, 2)
	d[0].put("file")
	file, err := codec.Seal(bytes.NewReader(make([]byte, 100<<10)), rand.Reader, func(chunk []byte) error { d[0].Replica.Wanted.PutChunk(chunk); return nil })
	r.ok(err)
	edit := d[0].edit(func(s *records.State, now int64) (records.Draft, error) {
		return edit.Attach(s, now, rand.Reader, "file", "scan", file)
	})
	d[0].purge("other")
	for range 3 {
		d[1].take(slices.DeleteFunc(d[0].envelopes(), func(e []byte) bool { return len(e) > 100<<10 })...)
		d[0].take(d[1].envelopes()...)
	}
	if _, err := d[1].Replica.Readback.Chunk(file.Chunks[0]); err == nil {
		t.Fatal("the attachment was meant to be withheld")
	}
	if d[0].Replica.Acks.Synced(edit) || d[0].Replica.Acks.LocalOnly() == 0 {
		t.Fatal("an attachment that is on one device alone is shown as synced")
	}
	meet(d...)
	if !d[0].Replica.Acks.Synced(edit) || d[0].Replica.Acks.LocalOnly() != 0 {
		t.Fatal("the attachment is not shown as synced once it has arrived")
	}
}

// A whole disk is restored, and the device writes and erases before it meets anyone.
func TestRestoredDevicesCheckpointKeepsItsSyncedEdits(t *testing.T) {
	r, d := newRig(t, 2)
	d[0].put("common")
	meet(d...)
	restored := d[0].copy()
	d[0].put("synced")
	meet(d...)
	restored.purge("other")
	r.elapsed += 8 * 24 * time.Hour
	restored.flush()
	meet(restored, d[1])
	state, err := d[1].Replica.Records()
	r.ok(err)
	if !d[1].has("synced") && len(state.Held()) == 0 {
		t.Fatal("an edit that was synced is gone")
	}
}

func TestMailboxCannotFrameADeviceAsRestored(t *testing.T) {
	r, d := newRig(t, 2)
	welcome := &wire.Welcome{Quota: mailbox.DefaultQuota}
	d[0].Scheduler.SetOnline(true)
	want := d[0].flush().Want
	boxes := slices.DeleteFunc(want, func(p wire.Path) bool { return p.Role != wire.Mailbox })
	liar := boxes[1]
	server, err := mailbox.NewBoxes(&mailbox.MemStore{}, r.servers[liar.Server.Key], rand.Reader, 0)
	r.ok(err)
	d[0].Scheduler.Up(liar, welcome)
	for _, s := range d[0].flush().Sends {
		if reply := r.answer(server, liar, s.Message); reply != nil {
			d[0].Scheduler.Receive(liar, reply)
		}
	}
	// The deposit takes the last counter of a lease, which is where the next start resumes.
	renew := func() (statements int) {
		for lease := d[0].Replica.Rollback.Mark().Counter; d[0].Replica.Rollback.Mark().Counter == lease; statements++ {
			d[0].Replica.Restate()
		}
		return statements
	}
	renew()
	for range renew() - 1 {
		d[0].Replica.Restate()
	}
	var last wire.Slot
	for _, s := range d[0].flush().Sends {
		if request, ok := s.Message.(*wire.CheckIn); ok {
			last = request.Slot
			d[0].Scheduler.Receive(liar, server.CheckIn(r.now(), liar.Channel, request, mailbox.Ample()).Reply)
		}
	}
	if d[0].Scheduler.Settle(); last.Counter == 0 {
		t.Fatal("no check-in was sent")
	}
	d[0].flush()

	again := d[0].copy()
	again.Scheduler.SetOnline(true)
	again.flush()
	again.Scheduler.Up(boxes[0], welcome)
	again.flush()
	again.Scheduler.Up(liar, welcome)
	for _, s := range again.flush().Sends {
		if read, ok := s.Message.(*wire.ReadBox); ok && s.Path == liar {
			read.Have = nil // so that the liar shows the device its own slot
			again.Scheduler.Receive(liar, r.answer(server, liar, read))
		}
	}
	again.Scheduler.Receive(liar, &wire.Changed{Position: wire.Position{Slot: last.ID(), Counter: last.Counter}})
	if again.flush(); len(again.found(findings.Restored)) > 0 {
		t.Fatal("a replayed deposit raised the restored alarm")
	}
}

func TestLockedThiefsStatementIsNotPassedOn(t *testing.T) {
	for _, rows := range []int{format.MaxStatement / 100, wire.MaxData / 100} {
		_, d := newRig(t, 3)
		s := format.Statement{Device: d[2].Replica.ID(), Counter: 1 << 20}
		for i := range rows {
			s.Rows = append(s.Rows, format.Row{Device: format.DeviceID{byte(i >> 8), byte(i)}, Tips: []format.Tip{{Seq: 1}}})
		}
		raw := format.NewStatement(d[2].Replica.Vault(), s, d[2].keys.Link.Sign).Raw
		d[0].take(steal(d[2]).seal(d[0], &format.Letter{Statement: raw}))
		if size := len(d[0].envelopes()[0]); size > len(raw) {
			t.Errorf("a statement of %d bytes makes an honest letter of %d", len(raw), size)
		}
	}
}

func TestRecoveryWorksOnAClockThatIsBehind(t *testing.T) {
	r, d := newRig(t, 1)
	r.elapsed = 48 * time.Hour
	r.ok(d[0].recoverVault())
	r.elapsed = 0
	again := d[0].copy()
	r.ok(again.recoverVault())
	if !again.Replica.Roster().Get(again.Replica.ID()).Paired() {
		t.Fatal("the recovered device is not paired")
	}
}
