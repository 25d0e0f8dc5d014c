package exchange

import (
	"slices"
	"testing"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/replica"
)

func TestWhatGoesToEveryMailbox(t *testing.T) {
	drawer, phone := new(replica.Peer), new(replica.Peer)
	part := func(size uint32, attachment bool, readers ...*replica.Peer) *Part {
		return &Part{Parcel: &Parcel{Item: format.Item{Size: size}}, For: readers, Attachment: attachment}
	}
	password, backlog := part(300, false, drawer, phone), part(everywhereLimit, false, drawer)
	icon, film := part(2000, true, phone), part(everywhereLimit, true, phone)
	snapshot := part(everywhereLimit, false, phone)
	snapshot.Kind = format.ChunkItem
	for name, c := range map[string]struct{ due, want []*Part }{
		"a password with a small file":    {[]*Part{password, icon}, []*Part{password, icon}},
		"a password without a large file": {[]*Part{password, film}, []*Part{password}},
		"a password without a snapshot":   {[]*Part{password, snapshot}, []*Part{password}},
		"beside another reader's backlog": {[]*Part{backlog, password}, []*Part{password}},
		"exactly the limit":               {[]*Part{backlog}, []*Part{backlog}},
		"the limit is for all together":   {[]*Part{backlog, icon}, []*Part{backlog}},
	} {
		if got := ForEveryMailbox(c.due, []*replica.Peer{drawer, phone}); !slices.Equal(got, c.want) {
			t.Errorf("%s: got %d parts, want %d", name, len(got), len(c.want))
		}
	}
}
