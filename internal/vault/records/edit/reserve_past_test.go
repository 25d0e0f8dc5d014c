package edit_test

import (
	"slices"
	"strings"
	"testing"

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/records/recordstest"
)

// inTheTrash returns a pair that has seen a record with two old passwords deleted.
func inTheTrash(t *testing.T) (a, b *recordstest.Device) {
	a, b = recordstest.Pair(t)
	for _, password := range []string{"second", "third"} {
		a.Now++
		a.Set("site", "password", password)
	}
	a.Remove("site")
	recordstest.Meet(a, b)
	return a, b
}

func wasPresent(v records.Value) bool { return v.Value == "third" || v.Value == "me" }

func TestARestoreThatCrossesAnEmptiedTrashKeepsOldPasswords(t *testing.T) {
	a, b := inTheTrash(t)
	a.Restore("site")
	recordstest.Equal(t, "history before the purge", a.PasswordsInHistory(), []string{"third", "second", "first"})
	emptyTrashApart(t, a, b)
	recordstest.Equal(t, "history after it", b.PasswordsInHistory(), []string{"third", "second", "first"})
	restoreValues(b, wasPresent)
	recordstest.Meet(a, b)
	a.Compact()
	a.Want("site", "username", "me", "password", "third")
	recordstest.Equal(t, "history", a.PasswordsInHistory(), []string{"third", "second", "first"})

	// They outlive the same once more, and can be chosen.
	a.Remove("site")
	recordstest.Meet(a, b)
	a.Restore("site")
	emptyTrashApart(t, a, b)
	restoreValues(a, wasPresent)
	history := recordstest.Must(a.History("site"))
	first := history[slices.IndexFunc(history, func(v records.Value) bool { return v.Value == "first" })]
	if _, err := edit.Accept(a.State, a.Now, a.Random, first.ID); err == nil {
		t.Error("an old value passes for a held one")
	}
	a.Save(edit.Choose(a.State, a.Now, a.Random, first.ID))
	a.Want("site", "username", "me", "password", "first")
	a.Purge("site")
	recordstest.Equal(t, "keeps anything", a.Keeps("first") || a.Keeps("second") || a.Keeps("third"), false)
}

func TestAPasswordThatIsReplacedAfterARestoreOutlivesTheEmptiedTrash(t *testing.T) {
	a, b := inTheTrash(t)
	a.Restore("site")
	a.Set("site", "password", "fourth")
	emptyTrashApart(t, a, b)
	recordstest.Equal(t, "history", b.PasswordsInHistory(), []string{"fourth", "third", "second", "first"})
}

func TestOldPasswordsDoNotOutliveAPurgeOutOfSight(t *testing.T) {
	a, b := inTheTrash(t)
	a.Restore("site")
	a.Remove("site")
	emptyTrashApart(t, a, b)
	recordstest.Equal(t, "keeps one of a record that is deleted again", a.Keeps("second"), false)

	a, b = inTheTrash(t)
	a.Restore("site")
	emptyTrashApart(t, a, b)
	a.Purge("site")
	recordstest.Equal(t, "keeps one of a record that is purged again", a.Keeps("third") || a.Keeps("second"), false)
}

func TestARestoreTakesTheLargestOldValue(t *testing.T) {
	a, b := recordstest.Pair(t)
	name, large := strings.Repeat("n", records.MaxName), strings.Repeat("v", records.MaxValue)
	a.Set("site", name, large)
	a.Set("site", name, "small")
	a.Remove("site")
	recordstest.Meet(a, b)
	a.Restore("site")
	emptyTrashApart(t, a, b)
	recordstest.Equal(t, "keeps it", slices.ContainsFunc(recordstest.Must(b.History("site")), func(v records.Value) bool { return v.Value == large }), true)
}

func TestARestoreOfAnEarlierReleaseGetsItsReserves(t *testing.T) {
	a, b := inTheTrash(t)
	a.Save(edit.Draft(a.State, a.Now, a.Random, func(e *edit.Editor) error {
		r := a.Lookup("site")
		e.Emit(e.Header(r.ID(), 1), []edit.Staged{edit.Over(r.Heads(nil), codec.Cell{Key: codec.KeyState, Value: string(codec.StateRestored) + "site"})}, nil)
		return nil
	}))
	all := func(records.Origin) bool { return true }
	atUpgrade := recordstest.Load(t, a.Batches)
	emptyTrashApart(t, a, b)
	recordstest.Equal(t, "records of another's", len(edit.Unreserved(a.State, func(records.Origin) bool { return false })), 0)
	a.Save(edit.Reserve(atUpgrade, a.Now, a.Random, edit.Unreserved(a.State, all)))
	recordstest.Equal(t, "records that still lack them", len(edit.Unreserved(a.State, all)), 0)
	recordstest.Meet(a, b)
	restoreValues(b, wasPresent)
	b.Want("site", "username", "me", "password", "third")
	recordstest.Equal(t, "history", b.PasswordsInHistory(), []string{"third", "second", "first"})
}

func TestDiscardingAHeldReserveErasesIt(t *testing.T) {
	a, b := recordstest.Pair(t)
	a.Set("site", "password", "second")
	a.Remove("site")
	recordstest.Meet(a, b)
	a.Restore("site")
	b.Restore("site")
	b.PurgeHistory("site")
	recordstest.Meet(a, b)
	recordstest.Equal(t, "held", recordstest.Texts(a.Held()), []string{"first"})
	a.Discard(a.Held()...)
	a.Want("site", "username", "me", "password", "second")
	recordstest.Equal(t, "keeps it", a.Keeps("first"), false)
}
