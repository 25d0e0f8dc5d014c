package letters_test

import (
	"bytes"
	"testing"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/replica/replicatest"
)

// Any past member can make up a link key, and a removal's body is the secret of the vault's next address.
func TestABundleShowsAStrangerNoAddress(t *testing.T) {
	v, all := replicatest.NewVault(t, 2)
	owner, thief := all[0], all[1]
	owner.Removes(thief.ID())
	for range 40 {
		owner.TakeNewKeys()
	}
	thief.TakeNewKeys()
	m, err := owner.Envelopes.Open(thief.Envelopes.Seal(new(format.Letter), thief.Keys.Identity.LinkDH))
	if v.OK(err); !owner.Meeting.NoteStranger(m) {
		t.Fatal("the thief's new key is known")
	}
	m, err = thief.Envelopes.Open(owner.Meeting.Introduction())
	if v.OK(err); len(m.Acts) == 0 {
		t.Fatal("the introduction is empty")
	}
	shown := format.Encode(m.Letter)
	for _, removal := range owner.Roster().Of(format.Remove) {
		if bytes.Contains(shown, removal.Raw.Body) {
			t.Fatal("the thief reads an address")
		}
	}
}
