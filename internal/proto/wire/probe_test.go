package wire

import (
	"crypto/ed25519"
	"slices"
	"testing"
)

var (
	mailboxKey = ed25519.NewKeyFromSeed(run(1, ed25519.SeedSize))
	mailboxID  = Key(mailboxKey[ed25519.SeedSize:])
)

func receiptAt(time, counter uint64, nonce Nonce) *Receipt {
	r := &Receipt{Box: Name{1}, Incarnation: Incarnation{1}, Nonce: nonce, Time: time, Marks: []Mark{{Counter: counter}}}
	r.Sign(mailboxKey)
	return r
}

func TestOnlyAnAnswerThatCameLaterAndShowsLessIsStale(t *testing.T) {
	other, newer := receiptAt(5, 1, Nonce{1}), receiptAt(5, 2, Nonce{2})
	probe := NewProbe([16]byte{9}, other, newer)
	stale := receiptAt(5, 1, probe.Nonce())
	if !probe.ShowsStale(newer, stale) {
		t.Fatal("a stale answer is not proved")
	}
	before := NewProbe([16]byte{9}, other)
	honest := receiptAt(5, 1, before.Nonce())
	restarted, elsewhere := *stale, *stale
	restarted.Incarnation[0]++
	elsewhere.Box[0]++
	for name, convicts := range map[string]bool{
		"a current answer":                 probe.ShowsStale(newer, receiptAt(5, 2, probe.Nonce())),
		"a receipt that came after":        before.ShowsStale(newer, honest),
		"a probe made up afterwards":       probe.ShowsStale(newer, honest),
		"another salt":                     NewProbe([16]byte{8}, other, newer).ShowsStale(newer, stale),
		"no probe":                         (*Probe)(nil).ShowsStale(newer, stale),
		"a box that has lost its contents": probe.ShowsStale(newer, &restarted),
		"another box":                      probe.ShowsStale(newer, &elsewhere),
	} {
		if convicts {
			t.Errorf("%s convicts", name)
		}
	}
}

func TestTimesConvictOnlyAgainstTheOrderOfContents(t *testing.T) {
	for _, c := range []struct {
		lessAt, moreAt uint64
		want           bool
	}{{1, 2, false}, {2, 2, false}, {3, 2, true}, {3, 0, false}, {0, 2, false}} {
		less, more := receiptAt(c.lessAt, 1, Nonce{}), receiptAt(c.moreAt, 2, Nonce{})
		if less.Contradicts(more) != c.want || more.Contradicts(less) != c.want {
			t.Errorf("%+v", c)
		}
	}
	if receiptAt(1, 1, Nonce{}).Contradicts(receiptAt(2, 1, Nonce{})) {
		t.Error("a box that did not change convicts")
	}
}

func TestNonceAndTimeAreSigned(t *testing.T) {
	for name, alter := range map[string]func(*Receipt){
		"nonce":    func(r *Receipt) { r.Nonce[31]++ },
		"time":     func(r *Receipt) { r.Time++ },
		"stripped": func(r *Receipt) { r.Nonce, r.Time = Nonce{}, 0 },
	} {
		r := receiptAt(5, 1, Nonce{1})
		if !r.Verify(mailboxID) {
			t.Fatal("a genuine receipt fails")
		}
		if alter(r); r.Verify(mailboxID) {
			t.Errorf("%s: it still verifies", name)
		}
	}
}

func TestReceiptsOfVersion1StillVerify(t *testing.T) {
	r := Receipt{Box: Name{1}, Incarnation: Incarnation{2}, Follows: Incarnation{3}}
	signed := slices.Concat([]byte("keystead v1 receipt\x00"), r.Box[:], r.Incarnation[:], r.Follows[:])
	if r.Sig = [64]byte(ed25519.Sign(mailboxKey, signed)); !r.Verify(mailboxID) {
		t.Error("it does not")
	}
}
