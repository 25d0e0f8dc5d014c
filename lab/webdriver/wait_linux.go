package webdriver

import (
	"testing"
	"time"
)

// Patience bounds each wait. Nothing waits that long unless the test is failing.
const Patience = 60 * time.Second

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Until repeats try until it succeeds, and fails with its last error.
func Until(t *testing.T, try func() error) {
	t.Helper()
	end := time.Now().Add(Patience)
	for err := try(); err != nil; err = try() {
		if time.Now().After(end) {
			t.Fatal(err)
		}
		time.Sleep(50 * time.Millisecond)
	}
}

// Begin starts work that may block for ever. The function that it returns waits for that, and fails unless it succeeds in time.
func Begin(t *testing.T, what string, work func() error) (await func()) {
	ended := make(chan error, 1)
	go func() { ended <- work() }()
	return func() {
		t.Helper()
		select {
		case err := <-ended:
			if err != nil {
				t.Fatalf("%s: %v", what, err)
			}
		case <-time.After(Patience):
			t.Fatalf("waited %v for %s", Patience, what)
		}
	}
}

// Await is Begin, and the wait.
func Await(t *testing.T, what string, work func() error) {
	t.Helper()
	Begin(t, what, work)()
}
