package replica_test

import (
	"crypto/rand"
	"encoding/binary"
	"slices"
	"testing"

	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/records/unpurge"
)

func (d *device) expectUndoable(want ...string) {
	v := d.vault
	v.Helper()
	vanished, _, err := d.Past.Vanished(v.paper, slices.Values(d.attic))
	v.ok(err)
	_, found, err := vanished.Unpurge(v.wall, rand.Reader, unpurge.Unpurging{Holds: d.Stock.HoldsChunk})
	v.ok(err)
	if !slices.EqualFunc(found, want, func(r unpurge.Unpurged, path string) bool { return r.To == path }) {
		v.Errorf("%+v would come back, want %q", found, want)
	}
}

// The second release noted the log's last position, and wrote the purge's checkpoint afterwards.
func TestAPurgeThatTheSecondReleaseMadeFinalBeforeItsCheckpointStaysFinal(t *testing.T) {
	for _, locked := range []bool{true, false} {
		v, d := newVault(t, 2)
		d[0].put("final")
		d[0].put("later")
		meet(d...)
		d[0].purge("final")
		var last uint64
		v.ok(d[0].disk.Scan(kv.Log, func(key, _ []byte) error { last = max(last, binary.BigEndian.Uint64(key)); return nil }))
		if !locked {
			d[0].put("other") // Now no checkpoint lies on the line.
		}
		d[0].Aside.WriteCheckpoint()
		d[0].commit()
		d[0].disk.Apply(kv.Write{Table: kv.Meta, Key: []byte("final"), Value: binary.BigEndian.AppendUint64(nil, last)})

		if d[0] = d[0].reopened(); locked {
			d[0].Lock()
			meet(d...)
			d[0].Unlock(d[0].keys.Author)
		}
		d[0].commit()
		d[0].expectUndoable()
		d[0].purge("later")
		d[0].Aside.WriteCheckpoint()
		d[0].commit()
		meet(d...)
		d[0].expectUndoable("later")
	}
}

func TestADeviceThatErasesWhileLockedStillKnowsItsOwnPurge(t *testing.T) {
	v, d := newVault(t, 2)
	for _, path := range []string{"bank", "mail"} {
		d[0].put(path)
		d[0].purge(path)
		d[0].Aside.WriteCheckpoint()
		d[0].commit()
	}
	d[0].Lock()
	if meet(d...); d[0].Attic.Lasts() == 0 {
		t.Fatal("nothing was erased")
	}
	notes, err := d[0].reopened().Eraser.Purges()
	if v.ok(err); len(notes) != 2 || notes[0].Unsure || notes[1].Unsure {
		t.Errorf("it lists %+v", notes)
	}
}
