package core_test

import (
	"fmt"
	"slices"
	"testing"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server/mailbox"
)

// nearlyFull returns the room of a mailbox that takes no bulk data: so much for one request, if that is a check-in with only small parts.
func nearlyFull(small int) func(wire.Message) mailbox.Room {
	return func(request wire.Message) mailbox.Room {
		room := mailbox.Room{Write: true, Head: 1 << 20}
		if c, ok := request.(*wire.CheckIn); ok && !slices.ContainsFunc(c.Upload, func(p wire.Part) bool { return len(p.Data) > 4<<10 }) {
			room.Parts = small
		}
		return room
	}
}

func takingTurns(t *testing.T, devices int) (*rig, []*member, postOffice) {
	r, all := newRig(t, devices)
	post := postOffice{}
	for _, m := range slices.Concat(all, all) {
		post.turn(m)
	}
	return r, all, post
}

func TestANearlyFullMailboxTakesEverySmallEdit(t *testing.T) {
	for _, perTurn := range []int{1, 7, 40} {
		r, d, post := takingTurns(t, 2)
		r.roomFor = nearlyFull(128 << 10)
		const edits = 40
		for i := range edits {
			if d[0].note(fmt.Sprint("site", i), 1000); (i+1)%perTurn == 0 || i == edits-1 {
				if !isLeft(post.turn(d[0])) {
					t.Fatalf("with %d edits a turn, number %d is not left", perTurn, i)
				}
			}
		}
		if post.turn(d[1]); !d[1].has(fmt.Sprint("site", edits-1)) {
			t.Errorf("with %d edits a turn, the reader lacks the last", perTurn)
		}
	}
}

func TestConfirmedPartsMakeWayInAFullMailbox(t *testing.T) {
	r, d, post := takingTurns(t, 2)
	d[0].note("confirmed", 3000)
	for _, m := range slices.Concat(d, d) {
		post.turn(m)
	}
	r.roomFor = nearlyFull(0)
	if d[0].put("bank"); !isLeft(post.turn(d[0])) {
		t.Error("a page that all have confirmed keeps a new edit out")
	}
}

func TestNewKeysPassANearlyFullMailbox(t *testing.T) {
	r, d, post := takingTurns(t, 3)
	if d[0].put("bank"); !isLeft(post.turn(d[0])) {
		t.Fatal("the edit was not left")
	}
	r.roomFor = nearlyFull(128 << 10)
	takeNewKeys(d[0], "again", false)
	d[0].put("mail")
	for _, m := range slices.Concat(d[:2], d[:2]) {
		post.turn(m)
	}
	if !d[1].has("bank") || !d[1].has("mail") {
		t.Errorf("the reader has the earlier edit: %v, and the later: %v", d[1].has("bank"), d[1].has("mail"))
	}
}
