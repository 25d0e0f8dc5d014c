package keystead_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/lists"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/testrun"
)

// pool is a community whose list has one anchor in each group.
type pool struct {
	*community
	anchors [serverlist.AnchorGroups]wire.Server
}

func newPool(t *testing.T, relays, mailboxes int) *pool {
	p := &pool{community: newCommunity(t, relays, mailboxes)}
	p.edition.Refresh = time.Minute
	p.publish()
	for group := range p.anchors {
		p.replaceAnchor(group)
	}
	p.spread()
	p.list = p.edition.Marshal()
	return p
}

// replaceAnchor returns the one that it has replaced, which still runs.
func (p *pool) replaceAnchor(group int) wire.Server {
	old := p.anchors[group]
	if p.edition.EndAnchor(old.Key) {
		p.edition.Retiring = append(p.edition.Retiring, old.Key)
	}
	p.anchors[group] = p.enlist(wire.Mailbox)
	p.ok(p.edition.StartAnchor(p.anchors[group].Key, uint8(group+1)))
	return old
}

// drop takes each server that never was an anchor off the list by some chance. They still run.
func (p *pool) drop(random *rand.Rand, chance float64) (relays, mailboxes []wire.Server) {
	leaves := func(gone *[]wire.Server) func(wire.Server) bool {
		return func(s wire.Server) bool {
			if p.edition.Traits(wire.Mailbox, s.Key).Anchor.Group != 0 || random.Float64() >= chance {
				return false
			}
			*gone = append(*gone, s)
			return true
		}
	}
	p.edition.Relays = slices.DeleteFunc(p.edition.Relays, leaves(&relays))
	p.edition.Mailboxes = slices.DeleteFunc(p.edition.Mailboxes, leaves(&mailboxes))
	return relays, mailboxes
}

// churn replaces those, and returns them.
func (p *pool) churn(random *rand.Rand, chance float64) []wire.Server {
	relays, mailboxes := p.drop(random, chance)
	p.recruit(len(relays), len(mailboxes))
	return slices.Concat(relays, mailboxes)
}

// Servers that have left the list stay up and show what they had, and a device sees an edition only by chance. That is the worst case.
func TestNoSyncSucceedsWithoutAnEditThatWasLeftOnAnyEdition(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	for seed := range uint64(3) {
		subtest(t, fmt.Sprint("seed ", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 1))
			p := newPool(t, 0, 7)
			all := p.devices(4)
			p.takeTurns(all...)
			all = all[:3]
			var left []string
			checked := 0
			for turn := range 30 {
				if random.IntN(2) == 0 {
					p.churn(random, 0.2)
					for _, group := range random.Perm(3)[:random.IntN(3)] {
						p.replaceAnchor(group)
					}
					p.publish()
				}
				p.pass(10 * time.Minute)
				d, chance := all[random.IntN(len(all))], []float64{0, 0.3, 0.6}[random.IntN(3)]
				dead := lists.Map(p.edition.Mailboxes, func(s wire.Server) string { return s.Addr })
				dead = slices.DeleteFunc(dead, func(string) bool { return random.Float64() >= chance })
				mild := len(dead) == 0
				if random.IntN(2) == 0 {
					dead = append(dead, p.site.Listener.Addr().String())
				}
				p.refuse(d, dead...)
				if turn == 15 { // The vault moves to another place, with other anchors.
					p.ok(d.RemoveDevice("d3"))
				}
				path := fmt.Sprint("turn", turn)
				p.set(d, path, "new")
				err := d.Sync(p.context(d))
				deposit, failed := d.LastSync().Left, errors.Is(err, keystead.ErrUnreached) || errors.Is(err, keystead.ErrBehind)
				if mild && (failed || deposit.Mailboxes < deposit.Needed) {
					t.Fatalf("turn %d, with none dead: %+v, %v", turn, deposit, err)
				}
				if !failed {
					for _, path := range left {
						p.expect(d, path, "new")
						checked++
					}
				}
				if deposit.Mailboxes >= deposit.Needed {
					left = append(left, path)
				}
			}
			if checked == 0 {
				t.Fatal("no sync succeeded after an edit was left")
			}
		})
	}
}

// The author has skipped the reader's edition, and shares with it no anchor that it has ever used.
func TestAnAuthorLeavesWordWithTheAnchorsOfAnEditionThatItSkipped(t *testing.T) {
	virtual(t, func(t *testing.T) {
		p, random := newPool(t, 0, 6), rand.New(rand.NewPCG(1, 1))
		all := p.devices(2)
		p.takeTurns(all...)
		for _, d := range all {
			p.churn(random, 1)
			for group := range p.anchors {
				p.replaceAnchor(group)
			}
			p.publish()
			p.pass(time.Hour)
			p.eventually("the edition", func() bool { _ = d.Sync(p.context(d)); return p.hasLatest(d) })
		}
		reader, author := all[0], all[1]
		p.sync(author) // It now knows the reader's edition, and the reader knows the first one as its.
		p.site.Close()
		p.set(author, "bank", "new")
		if p.sync(author); author.LastSync().Left.Mailboxes < 2 {
			t.Fatalf("the edit is left in %+v", author.LastSync().Left)
		}
		p.sync(reader)
		p.expect(reader, "bank", "new")
	})
}

// backlog makes more edits than a mailbox on standby is given.
func (p *pool) backlog(d *device) {
	for i := range 12 {
		p.set(d, fmt.Sprint("note", i), strings.Repeat(fmt.Sprint(i), 4000))
	}
	p.set(d, "bank", "new")
}

func TestADeviceThatWasOffThroughChurnCatchesUpInOneSync(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	for _, days := range []int{7, 30, 90} {
		for _, publisher := range []string{"up", "down at its return", "down throughout"} {
			subtest(t, fmt.Sprint(days, " days, publisher ", publisher), func(t *testing.T) {
				p, random := newPool(t, 2, 10), rand.New(rand.NewPCG(uint64(days), 2))
				all := p.devices(2)
				p.takeTurns(all...)
				stayed, off := all[0], all[1]
				const steps = 2
				for step := range steps {
					p.pass(time.Duration(days) * 24 * time.Hour / steps)
					chance := 1 - math.Pow(0.9, float64(days)/steps)
					if publisher == "down throughout" {
						p.site.Close()
						p.stop(slices.Concat(p.drop(random, chance)))
					} else {
						if p.stop(p.churn(random, chance)); step == 0 {
							p.stop([]wire.Server{p.replaceAnchor(0)})
						}
						p.spread()
					}
					p.sync(stayed)
				}
				p.backlog(stayed)
				if p.sync(stayed); stayed.LastSync().Left.Mailboxes < stayed.LastSync().Left.Needed {
					t.Errorf("the edits are left in %+v", stayed.LastSync().Left)
				}
				if publisher != "up" {
					p.site.Close()
				}
				p.reopen(off)
				began := time.Now()
				p.ok(off.Sync(p.context(off)))
				p.expect(off, "bank", "new")
				t.Log("it took", time.Since(began))
			})
		}
	}
}

func TestABacklogIsFetchedFromMailboxesThatAreDraining(t *testing.T) {
	virtual(t, func(t *testing.T) {
		p, random := newPool(t, 0, 0), rand.New(rand.NewPCG(1, 3))
		all := p.devices(2)
		p.takeTurns(all...)
		author, reader := all[0], all[1]
		// Only the author has this edition, in which the anchors are too light to be among its usual mailboxes.
		heavy := func() {
			for _, s := range p.edition.Mailboxes {
				if p.edition.Traits(wire.Mailbox, s.Key).Anchor.Group == 0 {
					p.edition.SetTraits(wire.Mailbox, s.Key, serverlist.Traits{Weight: serverlist.MaxWeight})
				}
			}
			p.publish()
			p.pass(time.Hour)
		}
		p.recruit(0, 3)
		heavy()
		p.eventually("the edition", func() bool { p.sync(author); return p.hasLatest(author) })
		p.backlog(author)
		p.sync(author)
		_, leaving := p.drop(random, 1)
		p.edition.Mailboxes = append(p.edition.Mailboxes, leaving...)
		p.edition.Retiring = lists.Map(leaving, func(s wire.Server) wire.Key { return s.Key })
		p.recruit(0, 3)
		heavy()
		p.spread()
		p.ok(reader.Sync(p.context(reader)))
		p.expect(reader, "bank", "new")
	})
}

func TestAnchorsCarryABacklogWhenEveryOtherMailboxHasGone(t *testing.T) {
	virtual(t, func(t *testing.T) {
		p := newPool(t, 0, 0)
		all := p.devices(2)
		for i := range 200 {
			gone := wire.Server{Addr: fmt.Sprintf("gone%d.test:443", i), Key: wire.Key{1, byte(i)}}
			p.edition.Mailboxes = append(p.edition.Mailboxes, gone)
			p.edition.SetTraits(wire.Mailbox, gone.Key, serverlist.Traits{Weight: serverlist.MaxWeight})
		}
		p.spread()
		p.site.Close()
		p.pass(time.Hour)
		p.takeTurns(all...)
		p.backlog(all[0])
		p.sync(all[0])
		p.ok(all[1].Sync(p.context(all[1])))
		p.expect(all[1], "bank", "new")
	})
}

// A machine that has gone for good mostly answers nothing.
func TestADeviceWhoseServersAreAllSilentCatchesUpInOneSync(t *testing.T) {
	virtual(t, func(t *testing.T) {
		p, random := newPool(t, 2, 7), rand.New(rand.NewPCG(1, 4))
		all := p.devices(2)
		p.takeTurns(all...)
		stayed, off := all[0], all[1]
		gone := append(p.churn(random, 1), p.replaceAnchor(0))
		p.stop(gone)
		p.spread()
		p.pass(30 * 24 * time.Hour)
		p.sync(stayed)
		p.backlog(stayed)
		p.sync(stayed)
		silent := append(lists.Map(gone, func(s wire.Server) string { return s.Addr }), p.site.Listener.Addr().String())
		off.dialBy(func(ctx context.Context, network, addr string) (net.Conn, error) {
			if slices.Contains(silent, addr) {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			return p.dial(ctx, network, addr)
		})
		p.reopen(off)
		began := time.Now()
		p.ok(off.Sync(p.context(off)))
		if p.expect(off, "bank", "new"); time.Since(began) > 30*time.Second {
			t.Errorf("it took %v", time.Since(began))
		}
		t.Log("it took", time.Since(began))
	})
}
