package daemon

import (
	"context"
	"runtime/metrics"
	"time"

	"keystead.example/keystead/internal/host/memory"
	"keystead.example/keystead/internal/host/sleep"
)

// A locked daemon that has grown, as by taking in an import, gives memory back in the next pause.
const (
	restCheck = 3 * time.Second
	// pauseBytes is the most that a pause of restCheck allocates.
	pauseBytes = 256 << 10
	// A daemon within residentGoal is left alone, so that an edit finds its pages in place.
	residentGoal = 18 << 20
	// So is one that has not grown by leastGrowth since it last rested.
	leastGrowth = 1 << 20
)

// usage is bytes allocated since the start, and bytes held now.
type usage struct{ allocated, resident uint64 }

func currentUsage() usage {
	allocated := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(allocated)
	return usage{allocated[0].Value.Uint64(), residentBytes()}
}

// restDue is given the usage at the last check, and the least since the last rest.
func (u usage) restDue(last, rested usage) bool {
	return u.allocated-last.allocated < pauseBytes && u.resident > max(residentGoal, rested.resident+leastGrowth)
}

// rest runs until ctx ends.
func (k *keyring) rest(ctx context.Context) {
	var last, rested usage
	for sleep.For(ctx, restCheck) == nil {
		now := currentUsage()
		// A command may have been busy as the last rest ended.
		rested.resident = min(rested.resident, now.resident)
		// Locking again also unmaps the store.
		if now.restDue(last, rested) && k.settle(func() {}) {
			rested = currentUsage()
		}
		last = now
	}
}

// trim hands the memory of Argon2 and of the records back to the system.
func (k *keyring) trim() {
	if k.resident {
		memory.Release()
	}
}
