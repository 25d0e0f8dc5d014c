package daemon

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/ops"
)

const (
	// maxApprovals bounds the queue at more than a person would read.
	maxApprovals = 16
	// approvalLasts keeps a request that the owner has forgotten from being taken for a later one.
	approvalLasts = 5 * time.Minute
)

var errTooManyApprovals = errors.New("too many requests are waiting for the owner")

// Approval is a program's request for something that only the owner may allow.
type Approval struct {
	// Kind says what is asked for, such as "browser", and Name who asks.
	Kind, Name string
	// ID and Since are set by the daemon. No ID is used twice, so an answer cannot reach another request.
	ID    string
	Since time.Time
}

// Decision is the owner's answer to the Approval with this ID.
type Decision struct {
	ID    string
	Allow bool
}

// Operations on the requests that wait for the owner.
var (
	// AwaitApproval returns once the owner has allowed a request. Otherwise it fails with keystead.ErrDeclined
	// or keystead.ErrExpired. A client that leaves withdraws its request.
	AwaitApproval = define("await-approval", ops.WorksLocked, func(ctx context.Context, s *session, in Approval) (ops.None, error) {
		ctx, cancel := context.WithTimeoutCause(ctx, approvalLasts, keystead.ErrExpired)
		defer cancel()
		s.log.Info("a request waits for approval", "kind", in.Kind, "name", in.Name)
		return ops.None{}, s.approvals.await(ctx, in)
	})
	// Approvals lists the requests that wait, the oldest first.
	Approvals = define("approvals", ops.WorksLocked, func(_ context.Context, s *session, _ ops.None) ([]Approval, error) {
		return s.approvals.list(), nil
	})
	// Decide answers a request, and fails with keystead.ErrNotFound if that waits no longer. Only somebody who may
	// read the vault may let another in.
	Decide = define("decide", ops.NeedsKeys, func(_ context.Context, s *session, in Decision) (ops.None, error) {
		return ops.None{}, s.approvals.decide(in)
	})
)

// approvals is the queue of requests that wait for the owner. Its zero value is empty.
type approvals struct {
	changed bell

	mu      sync.Mutex
	waiting []waitingApproval
}

type waitingApproval struct {
	Approval
	answer chan bool
}

// await queues a request until it is decided or ctx ends.
func (q *approvals) await(ctx context.Context, a Approval) error {
	a.ID, a.Since = rand.Text(), time.Now()
	w := waitingApproval{a, make(chan bool, 1)}
	if err := q.add(w); err != nil {
		return err
	}
	// Leaving is a refusal. If the owner's answer came first, it stands.
	defer context.AfterFunc(ctx, func() { _ = q.decide(Decision{ID: a.ID}) })()
	if allowed := <-w.answer; allowed {
		return nil
	}
	return cmp.Or(context.Cause(ctx), keystead.ErrDeclined)
}

func (q *approvals) add(w waitingApproval) error {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.waiting) == maxApprovals {
		return errTooManyApprovals
	}
	q.waiting = append(q.waiting, w)
	q.changed.ring()
	return nil
}

func (q *approvals) list() (all []Approval) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, w := range q.waiting {
		all = append(all, w.Approval)
	}
	return all
}

func (q *approvals) decide(d Decision) error {
	q.mu.Lock()
	defer q.mu.Unlock()
	i := slices.IndexFunc(q.waiting, func(w waitingApproval) bool { return w.ID == d.ID })
	if i < 0 {
		return fmt.Errorf("the request was withdrawn or has been answered: %w", keystead.ErrNotFound)
	}
	q.waiting[i].answer <- d.Allow
	q.waiting = slices.Delete(q.waiting, i, i+1)
	q.changed.ring()
	return nil
}
