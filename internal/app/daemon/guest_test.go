package daemon

import (
	"context"
	"slices"
	"testing"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/ops"
)

func newGuest(t *testing.T, cfg Config) *Client {
	t.Helper()
	c := NewGuest(cfg)
	t.Cleanup(func() { check(t, c.Release(), nil) })
	return c
}

// watch returns a function that waits for the next event of a kind, and a channel with the stream's end.
func watch(t *testing.T, cfg Config) (next func(keystead.EventKind) Event, ended <-chan error) {
	all, end := make(chan Event, 1000), make(chan error, 1)
	go func() { end <- Watch(t.Context(), NewGuest(cfg), func(e Event) { all <- e }) }()
	return func(kind keystead.EventKind) Event {
		t.Helper()
		for {
			select {
			case e := <-all:
				if e.Kind == kind {
					return e
				}
			case <-time.After(30 * time.Second):
				t.Fatalf("no %q event", kind)
			}
		}
	}, end
}

func TestAGuestOnlyAttachesToAnUnlockedDaemon(t *testing.T) {
	cfg := newVault(t) // whose Passphrase is right
	check(t, get(t, newGuest(t, cfg)), ErrNoDaemon)

	command := newClient(t, cfg, Inviting, "horse") // which serves others at once
	check(t, get(t, command), nil)
	check(t, get(t, newGuest(t, cfg)), ErrNoDaemon)
	check(t, command.Release(), nil)

	h := newHost(t, cfg)
	check(t, get(t, newGuest(t, cfg)), keystead.ErrLocked)
	check(t, h.keys.share(t.Context(), []byte("horse"), 0), nil)
	check(t, get(t, newGuest(t, cfg)), nil)
}

func TestOnlyAPeekLeavesAutoLockAlone(t *testing.T) {
	cfg := newVault(t)
	h, c := newHost(t, cfg), newGuest(t, cfg)
	check(t, h.keys.share(t.Context(), []byte("horse"), time.Hour), nil)
	lastUse := func() time.Time {
		h.keys.mu.Lock()
		defer h.keys.mu.Unlock()
		return h.keys.lastUse
	}
	unlocked := lastUse()
	r, err := ops.Get.Peek(t.Context(), c, "mail")
	if check(t, err, nil); r.Fields["password"] != "hunter2" || !lastUse().Equal(unlocked) {
		t.Errorf("a peek gave %v, and moved the last use by %v", r.Fields, lastUse().Sub(unlocked))
	}
	if check(t, get(t, c), nil); !lastUse().After(unlocked) {
		t.Error("an ordinary call was no use")
	}
	lapse(h)
	_, err = ops.Get.Peek(t.Context(), c, "mail")
	check(t, err, keystead.ErrLocked)
}

func TestEventsFollowTheLockAndEndWithTheDaemon(t *testing.T) {
	cfg := newVault(t)
	h := newHost(t, cfg)
	next, ended := watch(t, cfg)
	unlock := func() { check(t, h.keys.share(t.Context(), []byte("horse"), time.Hour), nil) }
	for i, step := range []func(){func() {}, unlock, h.keys.lock, unlock, func() { lapse(h) }} {
		if step(); next(LockChanged).Locked != (i%2 == 0) {
			t.Fatalf("step %d is reported wrongly", i)
		}
	}
	check(t, h.close(), nil)
	check(t, <-ended, ErrInterrupted)
}

func TestEventsNamePathsOnlyWhileUnlocked(t *testing.T) {
	cfg := newVault(t)
	h, owner := newHost(t, cfg), newClient(t, cfg, Brief, "horse")
	save := func(password string) *keystead.ChangedRecords {
		check(t, get(t, owner), nil)
		next, _ := watch(t, cfg)
		next(LockChanged)
		_, err := ops.Put.Call(t.Context(), owner, []keystead.Change{{Path: "mail", Set: map[string]string{"password": password}}})
		check(t, err, nil)
		return next(keystead.Changed).Records
	}
	if changed := save("under a lease"); !changed.All || len(changed.Paths) > 0 {
		t.Errorf("a client with no passphrase was told %+v", changed)
	}
	check(t, h.keys.share(t.Context(), []byte("horse"), 0), nil)
	if changed := save("open to all"); !slices.Equal(changed.Paths, []string{"mail"}) {
		t.Errorf("a client of an unlocked daemon was told %+v", changed)
	}
}

func TestARequestWaitsForTheOwnersAnswer(t *testing.T) {
	cfg := newVault(t)
	newHost(t, cfg)
	next, _ := watch(t, cfg)
	next(LockChanged)
	owner := newClient(t, cfg, Brief, "horse")
	for _, want := range []error{nil, keystead.ErrDeclined, context.Canceled} {
		ctx, leave := context.WithCancel(t.Context())
		answer := make(chan error)
		go func() {
			_, err := AwaitApproval.Call(ctx, newGuest(t, cfg), Approval{Kind: "browser", Name: "firefox"})
			answer <- err
		}()
		next(ApprovalsChanged)
		waiting, err := Approvals.Call(t.Context(), owner, ops.None{})
		if check(t, err, nil); len(waiting) != 1 || waiting[0].Name != "firefox" {
			t.Fatalf("waiting: %+v", waiting)
		}
		decision := Decision{ID: waiting[0].ID, Allow: want == nil}
		_, err = Decide.Call(t.Context(), newGuest(t, cfg), decision)
		check(t, err, keystead.ErrLocked)
		if want == context.Canceled { //nolint:errorlint // it is the table's own value
			leave()
		} else {
			_, err = Decide.Call(t.Context(), owner, decision)
			check(t, err, nil)
		}
		check(t, <-answer, want)
		next(ApprovalsChanged)
		_, err = Decide.Call(t.Context(), owner, decision)
		check(t, err, keystead.ErrNotFound)
		leave()
	}
}

func TestTheQueueOfApprovalsIsBoundedInSizeAndTime(t *testing.T) {
	var q approvals
	expired, cancel := context.WithTimeoutCause(t.Context(), 0, keystead.ErrExpired)
	defer cancel()
	_, err := q.await(expired, Approval{})
	check(t, err, keystead.ErrExpired)
	for range maxApprovals {
		check(t, q.add(waitingApproval{}), nil)
	}
	_, err = q.await(t.Context(), Approval{})
	check(t, err, errTooManyApprovals)
}
