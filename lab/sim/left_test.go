package sim

import (
	"testing"
)

// Each story takes a left edit away behind the check's back, which no change to the product can mend.
func TestTheChecksOfLeftEditsFail(t *testing.T) {
	t.Parallel()
	const left = "setup relays=0 mailboxes=1\nvault A B\nstop all\nbackup B\nsnapshot m1\nstart A\nset A bank one\nstop A\nvisit A\n"
	const delivered = "visit B\nvisit A\n"
	for _, test := range []struct {
		before, after, want string
	}{
		{after: "destroy A\nvisit B\n", want: "left-missed"},
		{after: "destroy A\nkept\n", want: "left-lost"},
		{after: "destroy A\nsettle\n", want: "left-lost"},
		{after: "destroy A\nmove B\nkept\n", want: "left-missed"},
		{before: delivered, after: "destroy A\nrestore B disk\nkept\n", want: "left-lost"},
		{after: "destroy A\nwait 8d\nkept\n"},
		{after: "destroy A\nrollback m1\nkept\n"},
	} {
		w := newWorld(t.Context(), 1, maxEvents, nil)
		if r := w.run(left + test.before); r.Failure != nil || len(w.promises) != 1 {
			t.Fatalf("%d edits were called left: %v", len(w.promises), r.Failure)
		}
		box := w.servers[0]
		box.store = box.backup.Clone()
		box.restart()
		got := ""
		if r := w.run(test.after); r.Failure != nil {
			got = r.Failure.Check
		}
		if got != test.want {
			t.Errorf("%q fails the check %q, want %q", test.before+test.after, got, test.want)
		}
	}
}
