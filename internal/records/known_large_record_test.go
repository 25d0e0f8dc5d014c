package records

import (
	"fmt"
	"strings"
	"testing"

	"keystead.example/keystead/internal/knownbug"
)

func TestTheFirstBodiesOfALargeRecordShowNoOldPassword(t *testing.T) {
	run := func(noteSize int) error {
		entry := Entry{Path: "bank", Fields: map[string]string{"password": "current"}}
		for i := range 10 {
			past := map[string]string{"password": fmt.Sprint("old", i), "note": strings.Repeat(fmt.Sprint(i), noteSize)}
			entry.History = append(entry.History, Past{Fields: past})
		}
		d := newDevice(t, 1)
		draft, _, err := d.Import(d.now, d.random, []Entry{entry})
		d.save(draft, err)
		equal(t, "the password after the whole import", must(d.Get("bank")).Fields["password"], "current")
		for n := range d.batches {
			for _, e := range load(t, d.batches[:n+1]).Export() {
				if got := e.Fields["password"]; got != "current" {
					return fmt.Errorf("after %d bodies of %d, the password is %q", n+1, len(d.batches), got)
				}
			}
		}
		return nil
	}
	if err := run(30 << 10); err != nil {
		t.Fatalf("with a record that fits one body: %v", err)
	}
	knownbug.Shows(t, "remainders-of-fixed-bugs", run(50<<10))
}
