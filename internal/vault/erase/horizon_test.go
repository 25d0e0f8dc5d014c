package erase_test

import (
	"encoding/binary"
	"testing"

	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/replica/replicatest"
)

// Release 0.4.0 noted the log's last position, and wrote the purge's checkpoint afterwards.
func TestAPurgeThatRelease040MadeFinalBeforeItsCheckpointStaysFinal(t *testing.T) {
	for _, locked := range []bool{true, false} {
		v, d := replicatest.NewVault(t, 2)
		d[0].Put("final")
		d[0].Put("later")
		replicatest.Meet(d...)
		d[0].Purge("final")
		var last uint64
		v.OK(d[0].Disk.Scan(kv.Log, func(key, _ []byte) error { last = max(last, binary.BigEndian.Uint64(key)); return nil }))
		if !locked {
			d[0].Put("other") // Now no checkpoint lies on the line.
		}
		d[0].Background.WriteCheckpoint()
		d[0].Step()
		d[0].Disk.Apply(kv.Write{Table: kv.Meta, Key: []byte("final"), Value: binary.BigEndian.AppendUint64(nil, last)})

		if d[0] = d[0].Reopened(); locked {
			d[0].Lock()
			replicatest.Meet(d...)
			d[0].Unlock(d[0].Keys.Author)
		}
		d[0].Step()
		d[0].ExpectUndoable()
		d[0].Purge("later")
		d[0].Background.WriteCheckpoint()
		d[0].Step()
		replicatest.Meet(d...)
		d[0].ExpectUndoable("later")
	}
}

func TestADeviceThatErasesWhileLockedStillKnowsItsOwnPurge(t *testing.T) {
	v, d := replicatest.NewVault(t, 2)
	for _, path := range []string{"bank", "mail"} {
		d[0].Put(path)
		d[0].Purge(path)
		d[0].Background.WriteCheckpoint()
		d[0].Step()
	}
	d[0].Lock()
	if replicatest.Meet(d...); d[0].Attic.Lasts() == 0 {
		t.Fatal("nothing was erased")
	}
	notes, err := d[0].Reopened().Eraser.Purges()
	if v.OK(err); len(notes) != 2 || notes[0].Unsure || notes[1].Unsure {
		t.Errorf("it lists %+v", notes)
	}
}
