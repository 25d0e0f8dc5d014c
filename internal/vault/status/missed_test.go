package status_test

import (
	"testing"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/replica/replicatest"
)

// tellOnlyWhatItHas gives a device a statement, and none of the revisions that this names.
func tellOnlyWhatItHas(d *replicatest.Device, to *replicatest.Device) {
	d.Restate()
	d.Send(to, &format.Letter{Statement: d.Statement().Raw})
}

func TestAPeersStatementWarnsOfAnEditThatACutHasMissed(t *testing.T) {
	t.Parallel()
	_, d := replicatest.NewVault(t, 4)
	laptop, phone, nas, tablet := d[0], d[1], d[2], d[3]
	expectAwaited := func(d *replicatest.Device, want int) {
		t.Helper()
		if got := d.Reporter.Unread().Absent; got != want {
			t.Fatalf("%s awaits %d edits, not %d", d.Keys.Identity.Name, got, want)
		}
	}
	phone.Put("mail")
	replicatest.Meet(laptop, phone, nas)
	phone.Put("bank")
	replicatest.Meet(phone, nas)
	tellOnlyWhatItHas(nas, laptop)
	expectAwaited(laptop, 0) // It is merely behind.

	laptop.Removes(phone.ID())
	expectAwaited(laptop, 1)

	// What the cut covers is an ordinary backlog.
	laptop.TellRemovals(tablet)
	tellOnlyWhatItHas(laptop, tablet)
	expectAwaited(tablet, 0)

	replicatest.Meet(laptop, nas)
	expectAwaited(laptop, 0)
	laptop.ExpectHeld("bank")
}
