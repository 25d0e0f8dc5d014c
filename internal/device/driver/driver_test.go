package driver_test

import (
	"crypto/rand"
	"errors"
	"slices"
	"testing"

	"keystead.example/keystead/internal/device/driver"
	"keystead.example/keystead/internal/device/driver/drivertest"
	"keystead.example/keystead/internal/device/errs"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
)

func put(d *driver.Driver, path string) error {
	_, err := d.Write(func(s *records.State, now int64) (records.Draft, error) {
		return edit.Put(s, now, rand.Reader, edit.Change{Path: path, Set: map[string]string{"password": "one"}})
	})
	return err
}

func TestAFailedWriteIsForgottenAndTheDeviceStaysUnlocked(t *testing.T) {
	d, hooks := drivertest.New(t)
	if err := put(d, "before"); err != nil {
		t.Fatal(err)
	}
	hooks.Inside.FailNextWrite()
	if put(d, "failed") == nil {
		t.Fatal("a write with no file succeeded")
	}
	if err := put(d, "after"); err != nil {
		t.Fatal(err)
	}
	got, err := driver.Surveyed(d, func(s *records.State) *records.Survey[string] { return s.SurveyPaths(true) })
	if err != nil || !slices.Equal(got, []string{"after", "before"}) {
		t.Errorf("got %q and %v", got, err)
	}
}

func TestTheDeviceIsOnlineWhileAnyoneNeedsIt(t *testing.T) {
	d, _ := drivertest.New(t)
	acquire, release := func() { _ = d.Acquire() }, func() { d.Release(t.Context()) }
	for i, step := range []struct {
		do     func()
		online bool
	}{{acquire, true}, {acquire, true}, {release, true}, {release, false}, {d.Connect, true}, {acquire, true}, {d.Disconnect, true}, {release, false}} {
		step.do()
		_ = d.View(func(*core.Core) error {
			if d.Online() != step.online {
				t.Errorf("after step %d, online is %v", i, d.Online())
			}
			return nil
		})
	}
}

func TestClosingEndsAWait(t *testing.T) {
	d, _ := drivertest.New(t)
	err := d.Await(t.Context(), func(*core.Core) bool {
		go d.Abort()
		return false
	})
	if !errors.Is(err, errs.ErrClosed) {
		t.Errorf("got %v", err)
	}
}
