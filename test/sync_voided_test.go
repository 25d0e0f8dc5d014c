package keystead_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/testrun"
)

func TestAPeerIsFetchedBackFromAListThatARemovalHasVoided(t *testing.T) {
	virtual(t, testAPeerIsFetchedBackFromAListThatARemovalHasVoided)
}

func testAPeerIsFetchedBackFromAListThatARemovalHasVoided(t *testing.T) {
	testrun.Long(t)
	w := newWorld(t, 0, 1)
	all := w.fleet(4)
	laptop, phone, nas, tablet := all[0], all[1], all[2], all[3]
	w.reopen(tablet)
	w.ok(laptop.ReplaceServers(newWorld(t, 1, 1).list))
	w.converge(laptop, phone, nas)
	w.ok(phone.Sync(w.context(phone)))
	w.ok(laptop.Close())
	w.refuse(phone, w.listedMailboxes()...)
	w.refuse(nas, w.listedMailboxes()...)

	w.ok(tablet.RemoveDevice("d0"))
	var stick bytes.Buffer
	w.ok(tablet.WriteBundle(&stick, false))
	w.ok(phone.ReadBundle(&stick))
	if !slices.ContainsFunc(phone.Findings(), func(f keystead.Finding) bool { return strings.Contains(f.What, "An earlier list is in force") }) {
		t.Errorf("the change of list was not announced: %+v", phone.Findings())
	}
	w.set(phone, "bank", "new")
	_ = w.takeTurns(phone, nas) // The list that is in force again does not answer.
	w.expect(nas, "bank", "new")
}
