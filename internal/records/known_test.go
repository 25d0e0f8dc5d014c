package records

import (
	"fmt"
	"testing"

	"keystead.example/keystead/internal/knownbug"
)

func TestChangeAppliesOnceAnyOfThreeHeldRevisionsDoes(t *testing.T) {
	a, b := pairOf(t)
	b.set("bank", "password", "new")
	late := b.batches[1]
	batches, last := []Batch{a.batches[0], late}, newDevice(t, 4)
	for _, heir := range []*device{newDevice(t, 3), last} {
		heir.receive(a.batches...)
		heir.handOver(Copying{}, late)
		batches = append(batches, heir.batches[1])
	}
	for i := range batches[1:] {
		batches[1+i].Held = true
	}
	base := checkpoint(t, batches)
	base.Lifted = func(o Origin) bool { return o.Author == last.id }
	a.State = load(t, nil, base)
	var wrong error
	if got := must(a.Get("bank")); got.Fields["password"] != "new" {
		equal(t, "it is held, and reads warn", got.Held, []string{"password"})
		wrong = fmt.Errorf("the password is %q", got.Fields["password"])
	}
	knownbug.Shows(t, "L4-third-held-copy", wrong)
}
