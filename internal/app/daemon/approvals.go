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
	"keystead.example/keystead/internal/bell"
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

	// Caution, if not empty, must be shown before the owner allows the request. Unlisted says that the asker is a
	// developer's copy of an extension, which no script may allow unless it names that.
	Caution  string
	Unlisted bool

	// What ends the sentence "A browser asks to", for a request that is about records. It is not logged, or listed while the daemon is locked.
	What string
	// Options are the records of which the owner must choose one, if there are any. Saves is the path of one that would be made.
	Options []Option
	Saves   string
	// WantsPassphrase has the owner asked for it. With NeedsPassphrase, the request cannot be allowed without.
	WantsPassphrase, NeedsPassphrase bool
}

// Option is a record that could serve a request.
type Option struct {
	Path, User string
	Doubt      string // why it may be wrong, or ""
}

// Consent is how the owner allowed a request.
type Consent struct {
	Option   int  // an index into its Options
	Verified bool // the passphrase was given for it
}

// Decision is the owner's answer to the Approval with this ID.
type Decision struct {
	ID    string
	Allow bool
	Path  string // of the chosen Option
}

// Operations on the requests that wait for the owner.
var (
	// AwaitApproval returns once the owner has allowed a request. Otherwise it fails with keystead.ErrDeclined
	// or keystead.ErrExpired. A client that leaves withdraws its request.
	AwaitApproval = define("await-approval", ops.WorksLocked, func(ctx context.Context, s *session, in Approval) (Consent, error) {
		ctx, cancel := context.WithTimeoutCause(ctx, approvalLasts, keystead.ErrExpired)
		defer cancel()
		s.log.Info("a request waits for approval", "kind", in.Kind, "name", in.Name)
		return s.approvals.await(ctx, in)
	})
	// Approvals lists the requests that wait, the oldest first.
	Approvals = define("approvals", ops.WorksLocked, func(_ context.Context, s *session, _ ops.None) ([]Approval, error) {
		return slices.DeleteFunc(s.approvals.list(), func(a Approval) bool { return a.What != "" && s.keys.locked() }), nil
	})
	// Decide answers a request, and fails with keystead.ErrNotFound if that waits no longer. Only somebody who may
	// read the vault may let another in.
	Decide = define("decide", ops.NeedsKeys, func(_ context.Context, s *session, in Decision) (ops.None, error) {
		verified := s.verified
		s.verified = false
		return ops.None{}, s.approvals.decide(in, verified)
	})
)

// approvals is the queue of requests that wait for the owner. Its zero value is empty.
type approvals struct {
	changed bell.Bell

	mu      sync.Mutex
	waiting []waitingApproval
}

type waitingApproval struct {
	Approval
	answer chan *Consent // nil for a refusal
}

// await queues a request until it is decided or ctx ends.
func (q *approvals) await(ctx context.Context, a Approval) (Consent, error) {
	a.ID, a.Since = rand.Text(), time.Now()
	w := waitingApproval{a, make(chan *Consent, 1)}
	if err := q.add(w); err != nil {
		return Consent{}, err
	}
	// Leaving is a refusal. If the owner's answer came first, it stands.
	defer context.AfterFunc(ctx, func() { _ = q.decide(Decision{ID: a.ID}, false) })()
	if consent := <-w.answer; consent != nil {
		return *consent, nil
	}
	return Consent{}, cmp.Or(context.Cause(ctx), keystead.ErrDeclined)
}

func (q *approvals) add(w waitingApproval) error {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.waiting) == maxApprovals {
		return errTooManyApprovals
	}
	q.waiting = append(q.waiting, w)
	q.changed.Ring()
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

func (q *approvals) decide(d Decision, verified bool) error {
	q.mu.Lock()
	defer q.mu.Unlock()
	i := slices.IndexFunc(q.waiting, func(w waitingApproval) bool { return w.ID == d.ID })
	if i < 0 {
		return fmt.Errorf("the request was withdrawn or has been answered: %w", keystead.ErrNotFound)
	}
	w := q.waiting[i]
	option := slices.IndexFunc(w.Options, func(o Option) bool { return o.Path == d.Path })
	switch {
	case !d.Allow:
		w.answer <- nil
	case w.NeedsPassphrase && !verified:
		return fmt.Errorf("%w answer: this request needs the passphrase", keystead.ErrInvalid)
	case len(w.Options) > 0 && option < 0:
		return fmt.Errorf("%w answer: %q is not one of the request's records", keystead.ErrInvalid, d.Path)
	default:
		w.answer <- &Consent{option, verified}
	}
	q.waiting = slices.Delete(q.waiting, i, i+1)
	q.changed.Ring()
	return nil
}
