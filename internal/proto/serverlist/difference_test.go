package serverlist

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/wire"
)

// churned returns the edition in which every nth relay and mailbox has moved.
func churned(l *List, nth int) *List {
	next := l.Clone()
	for _, role := range roles {
		for i := 0; i < len(next.Servers(role)); i += nth {
			next.Servers(role)[i].Addr = fmt.Sprintf("moved%d.example:443", i)
		}
	}
	next.Sign(keyOf("keeper"), time.Unix(2e9, 0))
	return next
}

func TestADifferenceRebuildsTheEditionAndCostsWhatHasChanged(t *testing.T) {
	old := pool(300, 40)
	reordered := churned(old, 1000)
	slices.Reverse(reordered.Relays)
	reordered.Sign(keyOf("keeper"), time.Unix(2e9, 0))
	for name, c := range map[string]struct {
		next *List
		most int
	}{
		"none": {old, 8}, "two servers": {churned(old, 1000), 2000}, "a tenth": {churned(old, 10), 12000}, "the order": {reordered, 4000},
		"all": {churned(old, 1), len(churned(old, 1).Pack())},
	} {
		answer := c.next.Offer().Answer(old.Outline())
		t.Logf("%s: %d bytes up, %d down, of %d", name, len(old.Outline()), len(answer), len(c.next.Pack()))
		if got, err := old.Apply(answer); err != nil || !bytes.Equal(got.Marshal(), c.next.Marshal()) || len(answer) > c.most {
			t.Errorf("%s: %d bytes, %v", name, len(answer), err)
		}
	}
}

func FuzzDifference(f *testing.F) {
	old := pool(8, 4)
	next := churned(old, 8)
	offer := next.Offer()
	f.Add(offer.Answer(old.Outline()))
	f.Add(next.Pack())
	f.Add(old.Outline())
	f.Fuzz(func(t *testing.T, data []byte) {
		if answer := offer.Answer(data[:min(len(data), wire.MaxOutline)]); len(answer) > len(offer.packed) {
			t.Fatal("an answer is longer than the edition")
		}
		if got, err := old.Apply(data); err == nil && got.MayFollow(old) == nil && !bytes.Equal(got.Marshal(), next.Marshal()) {
			t.Fatal("a false difference is taken")
		}
	})
}

func BenchmarkAnswer(b *testing.B) {
	old := pool(300, 40)
	offer, outline := churned(old, 10).Offer(), old.Outline()
	for b.Loop() {
		offer.Answer(outline)
	}
}

// BenchmarkFollow is a device's work on a server's answer.
func BenchmarkFollow(b *testing.B) {
	for _, size := range [][2]int{{300, 40}, {1700, 300}} {
		old := pool(size[0], size[1])
		for name, next := range map[string]*List{"changed": churned(old, 10), "same": old} {
			answer := next.Offer().Answer(old.Outline())
			b.Run(fmt.Sprint(name, "/", size[0]+size[1]), func(b *testing.B) {
				for b.Loop() {
					got, err := old.Apply(answer)
					if err != nil {
						b.Fatal(err)
					}
					if got.MayFollow(old) == nil {
						_ = got.MayFollow(old) // It is checked again as it is stored.
						got.Pack()
					}
				}
			})
		}
	}
}
