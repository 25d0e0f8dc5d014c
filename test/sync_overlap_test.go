package keystead_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/testrun"
)

// Devices take turns behind firewalls that change, while removals move the vault unknown to the others.
func TestNoSyncSucceedsWithoutAnEditThatWasCalledLeft(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	for n := 1; n <= 6; n++ {
		subtest(t, fmt.Sprint(n, " mailboxes"), func(t *testing.T) {
			random := rand.New(rand.NewPCG(uint64(n), 0))
			w := newWorld(t, 1, n)
			all := w.fleet(5)
			for _, d := range all {
				w.reopen(d)
			}
			var left []string
			checked := 0
			for turn := range 30 {
				d, dead := all[random.IntN(3)], w.listedMailboxes()
				random.Shuffle(n, func(i, j int) { dead[i], dead[j] = dead[j], dead[i] })
				dead = dead[:random.IntN(min(n, 5))]
				w.refuse(d, dead...)
				if i := slices.Index([]int{12, 21}, turn); i >= 0 {
					w.ok(d.RemoveDevice(fmt.Sprint("d", 3+i)))
				}
				path := fmt.Sprint("turn", turn)
				w.set(d, path, "new")
				err := d.Sync(w.context(d))
				deposit := d.LastSync().Left
				if mild := len(dead) == 0 || len(dead) == 1 && n >= 3; mild && (deposit.Mailboxes < deposit.Needed || errors.Is(err, keystead.ErrUnreached)) {
					t.Fatalf("turn %d, with %d dead: %+v, %v", turn, len(dead), deposit, err)
				}
				if !errors.Is(err, keystead.ErrUnreached) && !errors.Is(err, keystead.ErrBehind) {
					for _, path := range left {
						w.expect(d, path, "new")
						checked++
					}
				}
				if deposit.Mailboxes > n-len(dead) {
					t.Fatalf("turn %d: %+v with %d dead", turn, deposit, len(dead))
				} else if deposit.Mailboxes >= deposit.Needed {
					left = append(left, path)
				}
			}
			if checked == 0 {
				t.Fatal("no sync succeeded after an edit was left")
			}
		})
	}
}

func TestASuccessNamesThePeersThatItDidWithout(t *testing.T) {
	virtual(t, testASuccessNamesThePeersThatItDidWithout)
}

func testASuccessNamesThePeersThatItDidWithout(t *testing.T) {
	w := newWorld(t, 1, 0)
	all := w.fleet(3)
	w.ok(all[2].Close())
	w.ok(all[0].Sync(w.context(all[0])))
	if report := all[0].LastSync(); !slices.Equal(report.Unheard, []string{"d2"}) || report.Left != nil {
		t.Fatalf("%+v", report)
	}
}
