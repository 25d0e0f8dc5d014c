package replica_test

import (
	"crypto/rand"
	"fmt"
	"testing"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/knownbug"
	"keystead.example/keystead/internal/records"
)

func TestAFileThatAPeerGotAfterSayingThatItLackedItIsKept(t *testing.T) {
	t.Parallel()
	v, all := newVault(t, 3)
	laptop, nas, phone := all[0], all[1], all[2]
	meet(all...)
	scan := phone.importFiles(10)
	phone.edit(func(s *records.State) (records.Draft, error) {
		return s.Detach(v.wall, rand.Reader, phone.Self().Name+"/0", "0")
	})
	phone.tellWithoutChunks(laptop)
	phone.tellWithoutChunks(nas)
	v.ok(laptop.Remove(phone.ID()))
	laptop.commit()
	meet(laptop, nas)
	nas.tellWithoutChunks(laptop)

	// The phone's folder turns up and is paired again at the NAS, while the laptop sleeps.
	for _, h := range scan {
		nas.Refill(phone.ChunkData(h))
	}
	if nas.commit(); nas.Missing() > 0 {
		t.Fatalf("the NAS lacks %d items", nas.Missing())
	}
	laptop.put("junk")
	laptop.purge("junk")
	laptop.WriteCheckpoint()
	laptop.commit()
	meet(laptop, nas)
	nas.fetchAll(laptop)

	state, err := nas.Records()
	v.ok(err)
	var lost error
	if kept := len(state.AttachmentsWithout(func(format.Hash) bool { return false })); kept != len(scan) {
		lost = fmt.Errorf("the NAS held %d files, and its records now have %d", len(scan), kept)
	}
	knownbug.Shows(t, "L3-an-old-word-gives-up-a-file-that-came-since", lost)
}
