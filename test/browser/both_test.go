package browser

import (
	"context"
	"strconv"
	"testing"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/labhook"
)

// patience bounds each side's waits. Nothing waits that long unless the test is failing.
const patience = 2 * time.Minute

var passphrase = []byte("a test passphrase")

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func bounded(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	return labhook.With(ctx, &labhook.Hooks{CheapKDF: true})
}

// save makes a record whose password is its path.
func save(v *keystead.Vault, path string) (keystead.Edit, error) {
	return v.Put(keystead.Change{Path: path, Set: map[string]string{"password": path}})
}

func has(t *testing.T, v interface {
	Get(string) (keystead.Record, error)
}, paths ...string) {
	t.Helper()
	for _, path := range paths {
		if record, err := v.Get(path); err != nil || record.Fields["password"] != path {
			t.Fatalf("%q has %v: %v", path, record.Fields, err)
		}
	}
}

func awaitRecord(t *testing.T, v *keystead.Vault, path string) {
	t.Helper()
	for events := v.Events(bounded(t)); ; {
		if _, err := v.Get(path); err == nil {
			return
		} else if _, more := <-events; !more {
			t.Fatalf("%q has not come: %v", path, err)
		}
	}
}

// The records of the story, in their order.
const beforePairing, phoneLive, laptopLive, laptopLeft, phoneLeft = "before pairing", "phone, live", "laptop, live", "laptop, left", "phone, left"

func confirmation(n int) string { return "confirmed " + strconv.Itoa(n) + "\n" }

// leave syncs until the mailbox has this device's edits. The other device is away, so those stay local-only.
func leave(t *testing.T, v *keystead.Vault) {
	t.Helper()
	for ctx := bounded(t); ; time.Sleep(50 * time.Millisecond) {
		err := v.Sync(ctx)
		if left := v.LastSync().Left; left != nil && left.Mailboxes >= left.Needed {
			return
		} else if ctx.Err() != nil {
			t.Fatalf("nothing is left in the mailbox: %v", err)
		}
	}
}
