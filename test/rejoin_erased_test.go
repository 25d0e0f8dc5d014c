package keystead_test

import (
	"fmt"
	"testing"
)

func TestAFolderWithManyErasedEditsOfAFieldIsPairedAgainWithNoConflict(t *testing.T) {
	virtual(t, testAFolderWithManyErasedEditsOfAFieldIsPairedAgainWithNoConflict)
}

func testAFolderWithManyErasedEditsOfAFieldIsPairedAgainWithNoConflict(t *testing.T) {
	w := newWorld(t, 1, 0)
	all := w.fleet(2)
	laptop, phone := all[0], all[1]
	w.set(laptop, "bank", "the vault's")
	w.converge(all...)
	laptop.Disconnect()
	w.ok(phone.RemoveDevice("d0")) // With no peer, it erases at once.
	for i := range 13 {
		w.set(phone, "bank", fmt.Sprint(i))
	}
	w.set(phone, "junk", "x")
	w.purgeAndErase(all[1:], "junk")
	w.ok(phone.Close())
	laptop.Connect()
	w.converge(laptop, w.pair(laptop, phone, "again"))
	held, err := laptop.Held()
	if err != nil || len(held) != 13 { // the old values too, newest first
		t.Fatalf("%+v are held (%v)", held, err)
	}
	_, err = laptop.Accept(held[0].ID)
	w.ok(err)
	w.expect(laptop, "bank", "12")
	if held, err := laptop.Held(); err != nil || len(held) > 0 {
		t.Fatalf("%+v are still held (%v)", held, err)
	}
	if conflicts, err := laptop.Conflicts(); err != nil || len(conflicts) > 0 {
		t.Fatalf("%+v, %v", conflicts, err)
	}
}
