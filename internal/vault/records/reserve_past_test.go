package records

import (
	"slices"
	"strings"
	"testing"
)

func (d *device) passwordsInHistory() (passwords []string) {
	for _, v := range must(d.History("site")) {
		if v.Field == "password" && !v.Unset {
			passwords = append(passwords, v.Value)
		}
	}
	return passwords
}

// inTheTrash returns a pair that has seen a record with two old passwords deleted.
func inTheTrash(t *testing.T) (a, b *device) {
	a, b = pair(t)
	for _, password := range []string{"second", "third"} {
		a.now++
		a.set("site", "password", password)
	}
	a.remove("site")
	meet(a, b)
	return a, b
}

func TestARestoreThatCrossesAnEmptiedTrashKeepsOldPasswords(t *testing.T) {
	a, b := inTheTrash(t)
	a.restore("site")
	equal(t, "history before the purge", a.passwordsInHistory(), []string{"third", "second", "first"})
	emptyTrashApart(t, a, b)
	equal(t, "history beside the held password", b.passwordsInHistory(), []string{"second", "first"})
	b.accept(b.Held()...)
	meet(a, b)
	a.compact()
	a.want("site", "username", "me", "password", "third")
	equal(t, "history", a.passwordsInHistory(), []string{"third", "second", "first"})

	// They outlive the same once more, and can be chosen.
	a.remove("site")
	meet(a, b)
	a.restore("site")
	emptyTrashApart(t, a, b)
	a.accept(a.Held()...)
	history := must(a.History("site"))
	first := history[slices.IndexFunc(history, func(v Value) bool { return v.Value == "first" })]
	if _, err := a.Accept(a.now, a.random, first.ID); err == nil {
		t.Error("an old value passes for a held one")
	}
	a.save(a.Choose(a.now, a.random, first.ID))
	a.want("site", "username", "me", "password", "first")
	a.purge("site")
	equal(t, "keeps anything", a.keeps("first") || a.keeps("second") || a.keeps("third"), false)
}

func TestAPasswordThatIsReplacedAfterARestoreOutlivesTheEmptiedTrash(t *testing.T) {
	a, b := inTheTrash(t)
	a.restore("site")
	a.set("site", "password", "fourth")
	emptyTrashApart(t, a, b)
	equal(t, "history", b.passwordsInHistory(), []string{"fourth", "third", "second", "first"})
}

func TestOldPasswordsDoNotOutliveAPurgeOutOfSight(t *testing.T) {
	a, b := inTheTrash(t)
	a.restore("site")
	a.remove("site")
	emptyTrashApart(t, a, b)
	equal(t, "keeps one of a record that is deleted again", a.keeps("second"), false)

	a, b = inTheTrash(t)
	a.restore("site")
	emptyTrashApart(t, a, b)
	held := a.Held()
	a.discard(held[slices.IndexFunc(held, func(v Value) bool { return v.Value == "third" })])
	equal(t, "keeps a discarded one", a.keeps("third"), false)
	a.discard(a.Held()...)
	equal(t, "keeps one of a record that is discarded", a.keeps("second"), false)
}

func TestARestoreTakesTheLargestOldValue(t *testing.T) {
	a, b := pair(t)
	name, large := strings.Repeat("n", MaxName), strings.Repeat("v", MaxValue)
	a.set("site", name, large)
	a.set("site", name, "small")
	a.remove("site")
	meet(a, b)
	a.restore("site")
	emptyTrashApart(t, a, b)
	equal(t, "keeps it", slices.ContainsFunc(must(b.History("site")), func(v Value) bool { return v.Value == large }), true)
}

func TestARestoreOfAnEarlierReleaseGetsItsReserves(t *testing.T) {
	a, b := inTheTrash(t)
	a.save(a.draft(a.now, a.random, func(e *editor) error {
		r := a.lookup("site")
		e.emit(e.header(r.id, 1), []staged{r.heads(nil).over(cell{key: keyState, value: string(stateRestored) + "site"})}, nil)
		return nil
	}))
	all := func(Origin) bool { return true }
	atUpgrade := load(t, a.batches)
	emptyTrashApart(t, a, b)
	equal(t, "records of another's", len(a.Unreserved(func(Origin) bool { return false })), 0)
	a.save(atUpgrade.Reserve(a.now, a.random, a.Unreserved(all)))
	equal(t, "records that still lack them", len(a.Unreserved(all)), 0)
	meet(a, b)
	b.accept(b.Held()...)
	b.want("site", "username", "me", "password", "third")
	equal(t, "history", b.passwordsInHistory(), []string{"third", "second", "first"})
}
