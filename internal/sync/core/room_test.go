package core_test

import (
	"crypto/rand"
	"encoding/hex"
	"fmt"
	mathrand "math/rand/v2"
	"testing"

	"keystead.example/keystead/internal/server/mailbox"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
)

// note saves a record that takes about so many bytes in a mailbox.
func (m *member) note(path string, size int) {
	text := make([]byte, size/2)
	_, _ = rand.Read(text)
	m.edit(func(s *records.State, now int64) (records.Draft, error) {
		return edit.Put(s, now, rand.Reader, edit.Change{Path: path, Set: map[string]string{"notes": hex.EncodeToString(text)}})
	})
}

// restart starts every mailbox again on its store, with another quota.
func (o postOffice) restart(r *rig, quota int) {
	r.quota = quota
	for path := range o {
		o[path] = r.reopenBoxes(path)
	}
}

// A mailbox can come to have less room than it had when an edit was called left. Whatever the author saves then,
// and however often it syncs, the reader must still find that edit.
func TestALeftEditOutlastsItsMailboxesRoom(t *testing.T) {
	shrinks := map[string]func(*rig, postOffice, *mathrand.Rand){
		"the disk fills": func(r *rig, _ postOffice, _ *mathrand.Rand) {
			r.room = &mailbox.Room{Write: true, Head: 1 << 20}
		},
		"the quota is lowered": func(r *rig, post postOffice, random *mathrand.Rand) {
			post.restart(r, 64<<10+random.IntN(64<<10))
		},
	}
	for name, shrink := range shrinks {
		for seed := range uint64(16) {
			t.Run(fmt.Sprint(name, ", seed ", seed), func(t *testing.T) {
				t.Parallel()
				random := mathrand.New(mathrand.NewPCG(seed, 0))
				r, d := newRig(t, 2)
				author, reader, post := d[0], d[1], postOffice{}
				post.turn(author)
				post.turn(reader)
				left, largest := 1+random.IntN(6), 500 // These ride in a check-in.
				if seed%2 == 0 {
					left, largest = 10+random.IntN(40), 12_000
				}
				for i := range left {
					author.note(fmt.Sprint("left", i), 50+random.IntN(largest))
				}
				if v := post.turn(author); v.Left == nil || !v.Left.Enough() {
					t.Fatalf("the edits were not left: %+v", v.Left)
				}
				shrink(r, post, random)
				for turn := range 1 + random.IntN(3) {
					for i := range random.IntN(12) {
						author.note(fmt.Sprint("later", turn, i), 50+random.IntN(1500))
					}
					post.turn(author)
				}
				post.turn(reader)
				for i := range left {
					if !reader.has(fmt.Sprint("left", i)) {
						t.Fatalf("the reader lacks edit %d of the %d that were left", i, left)
					}
				}

				// The slot is not stuck: what came later passes once there is room for it.
				r.room = nil
				author.note("last", 50)
				for range 4 {
					post.turn(author)
					post.turn(reader)
				}
				if !reader.has("last") {
					t.Error("later edits do not pass")
				}
			})
		}
	}
}
