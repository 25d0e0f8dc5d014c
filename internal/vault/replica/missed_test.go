package replica_test

import (
	"testing"

	"keystead.example/keystead/internal/proto/format"
)

// tellOnlyWhatItHas gives a device a statement, and none of the revisions that this names.
func (d *device) tellOnlyWhatItHas(to *device) {
	d.Restate()
	d.send(to, &format.Letter{Statement: d.Statement().Raw})
}

func TestAPeersStatementWarnsOfAnEditThatACutHasMissed(t *testing.T) {
	t.Parallel()
	_, d := newVault(t, 4)
	laptop, phone, nas, tablet := d[0], d[1], d[2], d[3]
	expectAwaited := func(d *device, want int) {
		t.Helper()
		if got := d.Reporter.Unread().Absent; got != want {
			t.Fatalf("%s awaits %d edits, not %d", d.keys.Identity.Name, got, want)
		}
	}
	phone.put("mail")
	meet(laptop, phone, nas)
	phone.put("bank")
	meet(phone, nas)
	nas.tellOnlyWhatItHas(laptop)
	expectAwaited(laptop, 0) // It is merely behind.

	laptop.removes(phone.ID())
	expectAwaited(laptop, 1)

	// What the cut covers is an ordinary backlog.
	laptop.tellRemovals(tablet)
	laptop.tellOnlyWhatItHas(tablet)
	expectAwaited(tablet, 0)

	meet(laptop, nas)
	expectAwaited(laptop, 0)
	laptop.expectHeld("bank")
}
