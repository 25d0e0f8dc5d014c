package tally

import (
	"math/bits"
	"strings"
	"testing"

	"keystead.example/keystead/internal/lists"
)

// drawn returns a place from a picture. r was read, w also written, l has lost data, a announces a forgotten edit,
// ? is expected, and x has refused.
func drawn(picture string) (p Place) {
	for _, c := range picture {
		p = append(p, Mailbox{Read: strings.ContainsRune("rwla", c), Announces: c == 'a', Written: c == 'w', Lost: c == 'l', Expected: c == '?'})
	}
	return p
}

// reaching returns the round of a device that reaches some of n mailboxes, and no peer.
func reaching(n int, set uint) Round {
	place := make(Place, n)
	for i := range place {
		place[i].Read, place[i].Written = set>>i&1 == 1, set>>i&1 == 1
	}
	return Round{HasServers: true, Current: place, Peers: []Peer{{Lacks: true, HasSlot: set != 0, Places: []Place{place}}}}
}

func TestEveryReaderThatSucceedsMeetsEveryAuthorThatLeftEnough(t *testing.T) {
	for n := 1; n <= 6; n++ {
		for wrote := range uint(1) << n {
			author := Judge(reaching(n, wrote))
			if dead := n - bits.OnesCount(wrote); (dead == 0 || dead == 1 && n >= 3) && (!author.Reached() || !author.Left.Enough()) {
				t.Errorf("%d dead of %d fail a sync: %+v", dead, n, author)
			}
			for read := range uint(1) << n {
				for _, stale := range []bool{false, true} {
					reader := reaching(n, read)
					if reader.Peers[0].Stale = stale; author.Left.Enough() && Judge(reader).Reached() && wrote&read == 0 {
						t.Errorf("of %d, an author wrote to %b and a reader succeeded with %b", n, wrote, read)
					}
				}
			}
		}
	}
}

func TestTheNumbersAreThoseOfTheManual(t *testing.T) {
	for i, want := range [][2]int{{1, 1}, {1, 2}, {2, 2}, {2, 3}, {3, 3}, {4, 3}} {
		if got := [2]int{ToWrite(i + 1), ToRead(i + 1)}; got != want {
			t.Errorf("of %d: %v, want %v", i+1, got, want)
		}
	}
}

func TestJudge(t *testing.T) {
	nas := Peer{Name: "nas", Answered: true}
	for _, c := range []struct {
		name, places    string
		peer            Peer
		beside, relay   bool
		reached, waits  bool
		excused, silent bool
	}{
		{name: "its answer needs no mailbox", places: "???", peer: nas, reached: true},
		{name: "two of three", places: "r?r", peer: Peer{HasSlot: true}, reached: true},
		{name: "one of three, and one may come", places: "r?x", peer: Peer{HasSlot: true}, waits: true},
		{name: "the others have refused", places: "rxx", peer: Peer{HasSlot: true}},
		{name: "one that went back is unread", places: "rlx", peer: Peer{HasSlot: true}},
		{name: "the last three have only word of a forgotten backlog", places: "xxxaaa", peer: Peer{HasSlot: true}},
		{name: "its pages may be in the one that is late", places: "r?raaa", peer: Peer{HasSlot: true}, waits: true},
		{name: "the usual ones show that it was never left", places: "aaaxxa", peer: Peer{HasSlot: true}, reached: true},
		{name: "each place counts", places: "rrr x", peer: Peer{HasSlot: true}},
		{name: "an edit may be in the last", places: "r?r", peer: Peer{HasSlot: true, Ahead: true}, reached: true, waits: true},
		{name: "no slot", places: "rrr"},
		{name: "the slot may be in the last", places: "rr?", waits: true},
		{name: "another's answer excuses no mailbox", places: "???", beside: true, waits: true},
		{name: "nor does it for a stale peer", places: "???", peer: Peer{Stale: true}, beside: true, waits: true},
		{name: "a stale peer beside another", places: "rr?", peer: Peer{Stale: true}, beside: true, reached: true, excused: true},
		{name: "a stale peer, and emptied mailboxes", places: "llx", peer: Peer{Stale: true}, beside: true, reached: true, excused: true},
		{name: "a stale peer's home is unread", places: "rr x", peer: Peer{Stale: true}},
		{name: "a stale peer on a dead list", places: "rr x", peer: Peer{Stale: true, Forsaken: []int{1}}, reached: true, excused: true},
		{name: "a stale peer's old slot", places: "rrr", peer: Peer{Stale: true, OldWord: true, HasSlot: true}, reached: true, excused: true},
		{name: "a stale peer's fresh slot", places: "rrr", peer: Peer{Stale: true, HasSlot: true}, reached: true},
		{name: "a stale peer, and too little read", places: "rxx", peer: Peer{Stale: true, HasSlot: true}},
		{name: "no mailboxes, and another peer", beside: true, reached: true, excused: true},
		{name: "no mailboxes, and nobody", silent: true},
		{name: "a relay may bring it", relay: true, waits: true, silent: true},
	} {
		c.peer.Places = lists.Map(strings.Split(c.places, " "), drawn)
		r := Round{Peers: []Peer{c.peer}, HasServers: true, Current: c.peer.Places[0], RelayExpected: c.relay}
		if c.beside {
			r.Peers = append(r.Peers, nas)
		}
		if v := Judge(r); v.Reached() != c.reached || v.Waiting != c.waits || len(v.Excused) > 0 != c.excused || v.Silence != c.silent {
			t.Errorf("%s: %+v", c.name, v)
		}
	}
}

func TestAnAuthorWaitsForTheMailboxesThatItNeeds(t *testing.T) {
	place := drawn("www?xx")
	r := Round{HasServers: true, Current: place, Peers: []Peer{{Lacks: true, HasSlot: true, Places: []Place{drawn("w"), place}}}}
	if v := Judge(r); !v.Reached() || !v.Waiting || v.Left.Got != 3 || v.Left.Needed != 4 {
		t.Errorf("%+v", v)
	}
	if r.Peers[0].Stale = true; Judge(r).Waiting {
		t.Error("a device in a drawer makes every sync wait")
	}
}
