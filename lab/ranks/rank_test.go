package ranks

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
)

func TestAnEarlierListRanksAsBefore(t *testing.T) {
	for seed := range uint64(200) {
		pool := NewPool(Shape{Mailbox, 1 + int(seed%40), 1 + int(seed%7), 0}, seed).Servers
		var listed []wire.Server
		for i := range pool {
			s, name := &pool[i], ""
			if s.Weight = 1; i%5 == 4 {
				s.Operator = 0
			} else {
				name = fmt.Sprint(s.Operator)
			}
			listed = append(listed, wire.Server{Key: s.Key, Operator: name})
		}
		secret := [32]byte{byte(seed)}
		want := (&serverlist.List{Mailboxes: listed}).Rank(secret, wire.Mailbox, len(pool))
		for _, role := range []Role{Mailbox, Relay} {
			got := Chosen(pool, role)(Keyed(secret), len(pool))
			if !slices.EqualFunc(got, want, func(i int, s wire.Server) bool { return pool[i].Key == s.Key }) {
				t.Fatalf("seed %d: the order differs: %v", seed, got)
			}
		}
	}
}

func TestEveryCandidateSeatsDistinctServersAndOnlyExtends(t *testing.T) {
	pool := NewPool(Shape{Mailbox, 6, 3, 3}, 1).Servers
	for _, c := range Candidates {
		rank := c.Make(pool, Mailbox)
		for n := range 100 {
			all := rank(Sample(n), 12)
			if len(slices.Compact(slices.Sorted(slices.Values(all)))) != len(pool) || !slices.Equal(rank(Sample(n), 3), all[:3]) {
				t.Fatalf("%s, vault %d: %v", c.Name, n, all)
			}
		}
	}
}

func TestLoadFollowsWeight(t *testing.T) {
	pool := NewPool(mixed, 0).Servers
	if least, most := Load(pool, Chosen(pool, Mailbox), Mailbox, 20000); least < 0.75 || most > 1.25 {
		t.Errorf("servers carry %.2f to %.2f of their shares", least, most)
	}
	if _, most := Load(pool, Today(pool, Mailbox), Mailbox, 2000); most < 2 {
		t.Errorf("with no weights the most is only %.2f, so the model tells nothing apart", most)
	}
}

func TestAChangeMovesAtMostTwiceWhatItMust(t *testing.T) {
	// The last is a replacement. That is two changes, whose net effect on the shares is that of one.
	if worst := worstMoves(mixed, Chosen, 1, 3000); slices.Max(worst[:len(worst)-1]) > 2 {
		t.Errorf("moved %.2f times what must move", worst)
	}
	if worst := worstMoves(mixed, Line, 1, 3000); slices.Max(worst) < 2 {
		t.Errorf("the line moved only %.2f times", worst)
	}
}

func TestOneServerGoneCostsAVaultOneSeatAtMost(t *testing.T) {
	for seed := range uint64(20) {
		before := NewPool(mixed, seed).Servers
		after := slices.Delete(slices.Clone(before), int(2*seed), int(2*seed+1))
		was, now := Chosen(before, Mailbox), Chosen(after, Mailbox)
		for n := range 200 {
			if kept := common(before, was(Sample(n), 6), after, now(Sample(n), 6)); kept < 5 {
				t.Fatalf("seed %d, vault %d: %d of six are kept", seed, n, kept)
			}
		}
	}
}

func TestNoClaimBuysMoreThanAStrangersSeats(t *testing.T) {
	for _, shape := range []Shape{mixed, relays, {Mailbox, 4, 1, 0}, {Relay, 1, 1, 0}} {
		for _, networks := range []int{1, 50} {
			p := NewPool(shape, 0)
			p.Capture(50, networks, 1<<16)
			most := shape.Role.Strangers
			if networks == 1 && shape.Strangers > 0 {
				most = 1
			}
			over := func(seated []int) bool { return Hostile(p.Servers, seated) > most }
			if share := Fraction(Chosen(p.Servers, shape.Role), shape.Role.Window, 300, over); share > 0 {
				t.Errorf("%+v, %d networks: %.2f of vaults are captured", shape, networks, share)
			}
			if Fraction(Names(p.Servers, shape.Role), shape.Role.Window, 300, over) < 0.5 {
				t.Errorf("%+v: the attack fails even where names are believed", shape)
			}
		}
	}
}

func TestOverlapWithASpareNeedsThreeCommonMailboxes(t *testing.T) {
	for of := 1; of <= 9; of++ {
		for n := range of * of {
			q := Quorum{of, 1 + n/of, 1 + n%of}
			if q.SparesOne() && !q.CanMiss(min(of, 2)) {
				t.Errorf("%+v does with two", q)
			}
		}
	}
	if q := (Quorum{3, 2, 2}); q.CanMiss(3) || !q.SparesOne() {
		t.Error("three anchors are not enough")
	}
	if q := (Quorum{6, 4, 3}); q.CanMiss(6) || !q.CanMiss(5) {
		t.Error("four and three of six should overlap in one edition, and fail after one change")
	}
}

func TestChurnMovesNoAnchor(t *testing.T) {
	apart(90, 0, 10, func(before, after []Server, v Vault) {
		if kept := common(before, Anchors(before, v), after, Anchors(after, v)); kept != 3 {
			t.Fatalf("%d anchors are kept", kept)
		}
	})
}

func TestChangingAnchorsKeepsTheOverlapAndNeedsEachRule(t *testing.T) {
	all := Eras{true, true, true}
	for _, e := range []Eras{all, {false, true, true}, {true, false, true}, {true, true, false}} {
		if pairs, missed := e.Run(1, 50000); pairs < 1000 || (missed == 0) != (e == all) {
			t.Errorf("%+v: %d of %d missed", e, missed, pairs)
		}
	}
}

func TestTheLogarithmIsRight(t *testing.T) {
	for _, x := range []uint64{1, 12345, 1 << 63, 3 << 62, math.MaxUint64} {
		if got, want := float64(minusLog2(x))/(1<<24), 64-math.Log2(float64(x)); math.Abs(got-want) > 1e-6 {
			t.Errorf("%d: %v, not %v", x, got, want)
		}
	}
}

// BenchmarkRank times a vault's first twelve with the real keyed hash.
func BenchmarkRank(b *testing.B) {
	for _, n := range []int{340, 2000} {
		pool := NewPool(Shape{Mailbox, n * 6 / 10, 20, n * 4 / 10}, 0).Servers
		for _, c := range Candidates {
			if c.Name == "fitted" {
				continue // A device does as for the chosen one, and the keeper's part takes seconds.
			}
			b.Run(fmt.Sprint(c.Name, "/", n), func(b *testing.B) {
				rank := c.Make(pool, Mailbox)
				for b.Loop() {
					rank(Keyed([32]byte{1}), 12)
				}
			})
		}
	}
}

func TestTheProductRanksMailboxesAsTheModelDoes(t *testing.T) {
	for seed := range uint64(50) {
		pool, list := NewPool(mixed, seed).Servers, new(serverlist.List)
		for _, s := range pool {
			traits := serverlist.Traits{Weight: uint16(s.Weight)}
			if !s.Vouched {
				traits.Network = fmt.Sprint(s.Network)
			}
			list.Mailboxes = append(list.Mailboxes, wire.Server{Key: s.Key, Operator: fmt.Sprint(s.Operator)})
			list.SetTraits(wire.Mailbox, s.Key, traits)
		}
		secret := [32]byte{byte(seed)}
		same := func(i int, s wire.Server) bool { return pool[i].Key == s.Key }
		if !slices.EqualFunc(Chosen(pool, Mailbox)(Keyed(secret), len(pool)), list.Rank(secret, wire.Mailbox, len(pool)), same) {
			t.Fatalf("seed %d: the order differs", seed)
		}
	}
}
