package replica_test

import (
	"bytes"
	"testing"

	"keystead.example/keystead/internal/proto/format"
)

// Any past member can make up a link key, and a removal's body is the secret of the vault's next address.
func TestABundleShowsAStrangerNoAddress(t *testing.T) {
	v, all := newVault(t, 2)
	owner, thief := all[0], all[1]
	owner.removes(thief.ID())
	for range 40 {
		owner.renew()
	}
	thief.renew()
	m, err := owner.Open(thief.Seal(new(format.Letter), thief.keys.Identity.LinkDH))
	if v.ok(err); !owner.Letters.NoteStranger(m) {
		t.Fatal("the thief's new key is known")
	}
	m, err = thief.Open(owner.Letters.Introduction())
	if v.ok(err); len(m.Acts) == 0 {
		t.Fatal("the introduction is empty")
	}
	shown := format.Encode(m.Letter)
	for _, removal := range owner.Roster().Of(format.Remove) {
		if bytes.Contains(shown, removal.Raw.Body) {
			t.Fatal("the thief reads an address")
		}
	}
}
