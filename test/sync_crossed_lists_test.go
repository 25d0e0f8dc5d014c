package keystead_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/testrun"
)

// Of two lists that were set apart, a paired signer's goes first. So new keys for the winner's put the other in force.
func TestAPeerIsLookedForOnTheListThatARenewalHasOutranked(t *testing.T) {
	virtual(t, testAPeerIsLookedForOnTheListThatARenewalHasOutranked)
}

func testAPeerIsLookedForOnTheListThatARenewalHasOutranked(t *testing.T) {
	testrun.Long(t)
	w, won, lost := newWorld(t, 1, 1), newWorld(t, 1, 1), newWorld(t, 1, 1)
	all := w.fleet(2)
	setter, other := all[0], all[1]
	w.reopen(setter)
	w.reopen(other)
	w.ok(setter.ReplaceServers(won.list))
	w.ok(other.ReplaceServers(lost.list))
	w.ok(w.takeTurns(slices.Repeat(all, 4)...))
	inForce, err := setter.Servers()
	if w.ok(err); !bytes.Contains(inForce, []byte(won.listedMailboxes()[0])) {
		setter, other, won = other, setter, lost
	}

	w.ok(setter.RenewAnyway("", passphrase))
	if !slices.ContainsFunc(setter.Findings(), func(f keystead.Finding) bool { return strings.Contains(f.What, "is now in force") }) {
		t.Errorf("the change of list was not announced: %+v", setter.Findings())
	}
	w.leaveNews(other)
	w.refuse(setter, won.listedMailboxes()...)
	w.is(w.takeTurns(setter), keystead.ErrUnreached)
	w.failsWithout(setter, won.listedMailboxes()...)

	// Once the peer has heard of the renewal, neither needs that list.
	w.reopen(other)
	w.ok(w.takeTurns(other, setter, other, setter))
	for _, d := range all {
		w.refuse(d, won.listedMailboxes()...)
		w.ok(w.takeTurns(d))
	}
}
