package core_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/testrun"
)

// Bundles that lose their attachments cross checkpoints, locks, restarts and a removal at random.
func TestAttachmentIsSyncedOnlyWhenAPeerHoldsIt(t *testing.T) {
	testrun.Long(t)
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { t.Parallel(); withholdAttachments(t, rand.New(rand.NewPCG(seed, 0))) })
	}
}

func withholdAttachments(t *testing.T, random *rand.Rand) {
	type file struct {
		author      int
		edit, chunk format.Hash
	}
	r, d := newRig(t, 2+random.IntN(3))
	var files []file
	for step := range 60 {
		i, name := random.IntN(len(d)), fmt.Sprint("r", step)
		m, op := d[i], random.IntN(20)
		_, unreadable := m.Replica.Records()
		t.Log("step", step, "device", i, "op", op)
		switch {
		case op < 3 && unreadable == nil:
			m.put(name)
			edit, chunk := m.attach(name, "scan")
			files = append(files, file{i, edit, chunk})
		case op < 5 && unreadable == nil:
			m.purge(name)
		case op == 5:
			m.Replica.Lock()
		case op == 6:
			d[i] = m.copy()
		case op == 7:
			for range 8 {
				r.elapsed += 24 * time.Hour
				m.flush()
			}
		case op == 8 && unreadable == nil && len(d) > 2 && i < len(d)-1 && step%3 == 0:
			r.ok(m.Remove(d[len(d)-1].Replica.ID()))
			d = d[:len(d)-1]
			files = slices.DeleteFunc(files, func(f file) bool { return f.author == len(d) })
			meetWithoutAttachments(d...)
		default:
			to := (i + 1 + random.IntN(len(d)-1)) % len(d)
			t.Log("  to", to)
			d[to].take(slices.DeleteFunc(m.envelopes(), func(e []byte) bool { return op < 18 && len(e) > attachmentSize })...)
		}
		for _, f := range files {
			author := d[f.author]
			holds := func(o *member) bool { _, err := o.Replica.Readback.Chunk(f.chunk); return o != author && err == nil }
			if (author.Replica.Acks.Synced(f.edit) || author.Replica.Acks.LocalOnly() == 0) && !slices.ContainsFunc(d, holds) {
				t.Fatalf("step %d: an attachment that only device %d holds is shown as synced (erased: %v)", step, f.author, author.Replica.Graph().Get(f.edit) == nil)
			}
		}
	}
	for i := range d {
		d[i] = d[i].copy()
	}
	meet(d...)
	meet(d...)
	for _, f := range files {
		for i, m := range d {
			if _, err := m.Replica.Readback.Chunk(f.chunk); err != nil || !d[f.author].Replica.Acks.Synced(f.edit) {
				t.Fatalf("device %d's attachment on device %d: %v; synced: %v", f.author, i, err, d[f.author].Replica.Acks.Synced(f.edit))
			}
		}
	}
}
