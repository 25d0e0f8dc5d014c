package core_test

import (
	"bytes"
	"crypto/rand"
	"slices"
	"testing"
	"time"

	"keystead.example/keystead/internal/labhook"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
	"keystead.example/keystead/internal/vault/records/edit"
)

const attachmentSize = 100 << 10

func (m *member) attach(path, name string) (made, chunk format.Hash) {
	m.rig.Helper()
	file, err := codec.Seal(bytes.NewReader(make([]byte, attachmentSize)), rand.Reader, func(chunk []byte) error { m.Replica.Wanted.PutChunk(chunk); return nil })
	m.rig.ok(err)
	return m.edit(func(s *records.State, now int64) (records.Draft, error) {
		return edit.Attach(s, now, rand.Reader, path, name, file)
	}), file.Chunks[0]
}

// A row has one gap, which must speak for the chunks under the floor and those above it.
func TestLaterGapDoesNotHideAnErasedAttachment(t *testing.T) {
	_, d := newRig(t, 2)
	d[0].put("file")
	first, chunk := d[0].attach("file", "first")
	d[0].purge("other")
	d[0].attach("file", "second")
	meetWithoutAttachments(d...)
	if _, err := d[1].Replica.Readback.Chunk(chunk); err == nil {
		t.Fatal("the attachment was meant to be withheld")
	}
	if d[0].Replica.Acks.Synced(first) {
		t.Fatal("an attachment that is on one device alone is shown as synced")
	}
	if meet(d...); !d[0].Replica.Acks.Synced(first) {
		t.Fatal("the attachment is not shown as synced once it has arrived")
	}
}

// eraseOnTimeout restarts some devices with the rule of earlier releases, which leaves an absent one behind a gap.
func (r *rig) eraseOnTimeout(all []*member) {
	r.erasing = labhook.AfterAWeek
	for i, m := range all {
		all[i] = m.copy()
	}
}

func TestCheckpointTakenWhileLockedLeavesConflictsUncounted(t *testing.T) {
	r, d := newRig(t, 3)
	r.eraseOnTimeout(d)
	d[0].put("both")
	meet(d...)
	d[2].Status()
	d[2].Replica.Lock()
	for i, m := range d[:2] {
		m.edit(func(s *records.State, now int64) (records.Draft, error) {
			return edit.Put(s, now, rand.Reader, edit.Change{Path: "both", Set: map[string]string{"password": "ab"[i:]}})
		})
	}
	meet(d[:2]...)
	d[0].purge("other")
	meet(d[:2]...)
	for range 8 {
		r.elapsed += 24 * time.Hour
		meet(d[:2]...)
	}
	if d[0].Status().Conflicts != 1 || d[0].Replica.Graph().Floor(d[1].Replica.ID()) == 0 {
		t.Fatal("the conflict was meant to lie under a checkpoint")
	}
	meet(d...)
	if s := d[2].Status(); s.Head != d[0].Status().Head || !s.Uncounted {
		t.Fatalf("the locked device reports %d conflicts as if it had counted them", s.Conflicts)
	}
}

// meetWithoutAttachments is meet on paths that lose every attachment.
func meetWithoutAttachments(all ...*member) {
	for range 3 {
		for _, from := range all {
			envelopes := slices.DeleteFunc(from.envelopes(), func(e []byte) bool { return len(e) > attachmentSize })
			for _, to := range all {
				to.take(envelopes...)
			}
		}
	}
}

// One peer has erased to the checkpoint, and the other still names the edit in its gap.
func TestGapUnderTheFloorIsNotSynced(t *testing.T) {
	_, d := newRig(t, 3)
	d[0].put("file")
	edit, _ := d[0].attach("file", "scan")
	d[0].purge("other")
	d[2].Replica.Lock()
	meetWithoutAttachments(d[0], d[2])
	d[1].take(d[2].envelopes()...)
	meetWithoutAttachments(d[0], d[1])
	if d[0].Replica.Graph().Get(edit) != nil || d[2].Replica.Graph().Get(edit) == nil {
		t.Fatal("the edit was meant to be erased by its author alone")
	}
	if d[0].Replica.Acks.Synced(edit) || d[0].Replica.Acks.LocalOnly() == 0 {
		t.Fatal("an attachment that is on one device alone is shown as synced")
	}
	if meet(d...); !d[0].Replica.Acks.Synced(edit) || d[0].Replica.Acks.LocalOnly() != 0 {
		t.Fatal("the attachment is not shown as synced once it has arrived")
	}
}

func TestLostAttachmentDoesNotExcuseAnother(t *testing.T) {
	r, d := newRig(t, 3)
	d[2].put("file")
	d[2].attach("file", "lost")
	meetWithoutAttachments(d...)
	r.ok(d[0].Remove(d[2].Replica.ID()))
	edit, _ := d[0].attach("file", "scan")
	d[0].purge("other")
	meetWithoutAttachments(d[:2]...)
	if d[0].Replica.Graph().Get(edit) != nil {
		t.Fatal("the edit was meant to be erased")
	}
	if d[0].Replica.Acks.Synced(edit) || d[0].Replica.Acks.LocalOnly() == 0 {
		t.Fatal("an attachment that is on one device alone is shown as synced")
	}
	meet(d[:2]...)
	d[0].Scheduler.Settle()
	if d[0].flush(); !d[0].Replica.Acks.Synced(edit) || d[0].copy().Replica.Acks.LocalOnly() != 0 {
		t.Fatal("the attachment is not shown as synced once it has arrived")
	}
}

// An app may remember an edit that a restore has taken from the vault.
func TestEditLostInARestoreIsNotSynced(t *testing.T) {
	_, d := newRig(t, 2)
	kept := d[0].put("kept")
	restored := d[0].copy()
	lost := d[0].put("lost")
	restored.purge("other")
	if meet(restored, d[1]); restored.Replica.Graph().Get(kept) != nil || !restored.Replica.Acks.Synced(kept) {
		t.Fatal("the earlier edit was meant to be erased, and synced")
	}
	if restored.Replica.Acks.Synced(lost) {
		t.Fatal("an edit that no device holds is shown as synced")
	}
}

func TestLoneDeviceCountsOnlyItsEditsAsLocal(t *testing.T) {
	_, d := newRig(t, 1)
	for i, path := range []string{"one", "two"} {
		d[0].purge(path)
		if got := d[0].copy().Replica.Acks.LocalOnly(); got != 2*(i+1) || d[0].Replica.Graph().Floor(d[0].Replica.ID()) == 0 {
			t.Fatalf("%d edits are local-only after %d were made and erased", got, 2*(i+1))
		}
	}
}

func TestStatusCountsEditsWhoseKeyHasNotArrived(t *testing.T) {
	r, d := newRig(t, 3)
	r.ok(d[0].Remove(d[2].Replica.ID()))
	d[0].put("new")
	newcomer := d[1].pair("newcomer")
	d[1].Replica.Lock()
	d[0].Replica.Lock()
	meet(d[0], d[1], newcomer)
	if got := newcomer.Status().Unreadable; got != 1 || newcomer.has("new") {
		t.Fatalf("%d edits are shown as unreadable", got)
	}
	d[1].Replica.Unlock(d[1].keys.Author)
	if meet(d[1], newcomer); newcomer.Status().Unreadable != 0 || !newcomer.has("new") {
		t.Fatal("the edit stays unreadable after a peer was unlocked")
	}
}
