package keystead

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"keystead.example/keystead/internal/host/webpush"
	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/core"
)

// This file is the side of a device that is woken by pushes. pusher.go is the side that sends them.

const (
	// longestWake bounds a wake that has no deadline.
	longestWake = 25 * time.Second
	// hintWait is how long a woken device waits for what a push has hinted at, which may still be on its way to a mailbox.
	hintWait = 10 * time.Second
	// leaveTime is kept back from a wake's deadline, for the last messages to leave and the files to close.
	leaveTime = 750 * time.Millisecond
)

// PushSubscription is a Web Push subscription (RFC 8030), such as UnifiedPush gives an app.
type PushSubscription struct {
	// Endpoint is the URL to which other devices post. Whoever knows it can wake this one.
	Endpoint string
	// PublicKey (65 bytes) and Auth (16) are for a platform that decrypts pushes itself, and ReceivePush
	// then takes what it has decrypted. If they are nil the vault has its own keys, and takes the body as it came.
	PublicKey, Auth []byte
}

// PushState says whether a device can be woken.
type PushState string

// The push states.
const (
	PushNone   PushState = ""
	PushActive PushState = "active"
	// PushStale: the subscription works, but a device that has since been removed knows it.
	// The app should get a new endpoint, and Subscribe again.
	PushStale PushState = "stale"
)

func pushKeys(secret crypt.Secret) webpush.Receiver {
	auth := secret.Derive("auth")
	return webpush.Receiver{
		Key:  webpush.NewKey(func(try byte) []byte { return new(secret.Derive("key", []byte{try}))[:] }),
		Auth: [webpush.AuthSize]byte(auth[:]),
	}
}

// pushSigner returns the keys with which peers sign their requests for this device's next subscription.
func pushSigner(c *core.Core) webpush.Receiver {
	return pushKeys(c.Replica.PushSecret(c.Replica.Offers.Removals()).Derive("signer"))
}

// PushServerKey returns the VAPID public key (RFC 8292) to register with a push service that asks for one.
// It changes when a device is removed, so ask for it before each registration.
func (v *Vault) PushServerKey() (key []byte, err error) {
	err = v.view(func(c *core.Core) error { key = pushSigner(c).Key.PublicKey().Bytes(); return nil })
	return key, err
}

// Subscribe has the other devices push to this one whenever it does not acknowledge their edits. They
// learn of it when it next syncs. It works while locked, and costs nothing if the subscription is the same.
// An endpoint that is PushStale stays so.
func (v *Vault) Subscribe(s PushSubscription) error {
	return v.do(func(c *core.Core) error {
		removals, signer := firstTold(c, s.Endpoint)
		told := webpush.Subscription{Endpoint: s.Endpoint, Key: s.PublicKey, Auth: s.Auth, Signer: signer}
		if len(s.PublicKey)+len(s.Auth) == 0 {
			own := pushKeys(c.Replica.PushSecret(removals))
			told.Key, told.Auth = own.Key.PublicKey().Bytes(), own.Auth[:]
		}
		if err := told.Validate(); err != nil {
			return kindError{err, ErrInvalid}
		}
		return c.Replica.Subscribe(format.Encode(&told), removals)
	})
}

// firstTold returns how many removals there had been when the vault first learned an endpoint, and the signer that
// went with it. Telling it again changes neither who knows it nor which key its service takes.
func firstTold(c *core.Core, endpoint string) (removals uint64, signer []byte) {
	removals, signer = c.Replica.Offers.Removals(), pushSigner(c).Key.Bytes()
	for _, act := range c.Replica.Roster().Of(format.Subscribe) {
		// Another author is an earlier identity of this device. A removed device's word could only do harm.
		if act.Op.Generation >= removals || !c.Replica.Roster().Counts(act) {
			continue
		}
		if s := subscriptionIn(act); s != nil && s.Endpoint == endpoint {
			removals, signer = act.Op.Generation, s.Signer
		}
	}
	return removals, signer
}

// Unsubscribe ends this device's subscription.
func (v *Vault) Unsubscribe() error {
	return v.do(func(c *core.Core) error { return c.Replica.Subscribe(nil, c.Replica.Offers.Removals()) })
}

// subscriptionIn returns the subscription in an act, or nil if there is no act or it holds none.
func subscriptionIn(act *format.Revision) *webpush.Subscription {
	s := new(webpush.Subscription)
	if act == nil || format.DecodeStored(act.Raw.Body, s) != nil || s.Validate() != nil {
		return nil
	}
	return s
}

func pushState(c *core.Core, id format.DeviceID) PushState {
	switch act := c.Replica.Offers.Subscription(id); {
	case subscriptionIn(act) == nil:
		return PushNone
	case act.Op.Generation < c.Replica.Offers.Removals():
		return PushStale
	}
	return PushActive
}

// ReceivePush takes a pushed message: it stores the edits in it, acknowledges them, and fetches whatever
// else is waiting. It works while locked, goes online for as long as that takes, and returns by ctx's deadline.
//
// changed says that something new is on disk, and may be true beside an error. A message that is forged
// or altered is an ErrInvalid, and uses no network. Other errors are those of Sync, less ErrLocalOnly.
func (v *Vault) ReceivePush(ctx context.Context, message []byte) (changed bool, err error) {
	return wake(ctx, message, v.receivePush)
}

// ReceivePush is Open, Vault.ReceivePush and Close, all by ctx's deadline, for a process that a push has started.
func ReceivePush(ctx context.Context, o Options, message []byte) (changed bool, err error) {
	return wake(ctx, message, func(ctx context.Context, message []byte, changed *atomic.Bool) error {
		v, err := Open(ctx, o)
		if err != nil {
			return err
		}
		return errors.Join(v.receivePush(ctx, message, changed), v.Close())
	})
}

// wake has work end before ctx does, and does not wait for it beyond that. A system kills an app that overstays.
func wake(ctx context.Context, message []byte, work func(context.Context, []byte, *atomic.Bool) error) (bool, error) {
	message = bytes.Clone(message) // The work may outlast the call.
	allowed := longestWake
	if deadline, ok := ctx.Deadline(); ok {
		allowed = max(time.Until(deadline)-leaveTime, time.Until(deadline)/2)
	}
	var changed atomic.Bool
	done := make(chan error, 1)
	go func() {
		ctx, cancel := context.WithTimeout(ctx, allowed)
		defer cancel()
		done <- work(ctx, message, &changed)
	}()
	select {
	case err := <-done:
		return changed.Load(), err
	case <-ctx.Done():
		return changed.Load(), ctx.Err()
	}
}

func (v *Vault) receivePush(ctx context.Context, message []byte, changed *atomic.Bool) error {
	var before format.Hash
	var sender format.DeviceID
	err := v.do(func(c *core.Core) (err error) {
		before = c.Replica.Graph().Head()
		if sender, err = c.Replica.TakePush(decryptPush(c, message)); err != nil {
			return kindError{fmt.Errorf("pushed message: %w", err), ErrInvalid}
		}
		return nil
	})
	look := func() {
		_ = v.view(func(c *core.Core) error { changed.Store(c.Replica.Graph().Head() != before); return nil })
	}
	if look(); err != nil {
		return err
	}
	defer look()
	defer v.release(ctx)
	if err := v.use(func() { v.users++ }); err != nil {
		return err
	}
	if err = v.Sync(ctx); errors.Is(err, ErrBehind) && v.awaitHinted(ctx, sender) {
		err = v.Sync(ctx)
	}
	if ErrorCode(err) == ErrorCode(ErrLocalOnly) {
		return nil
	}
	return err
}

// awaitHinted reports whether a peer held something that this device lacked, and now has.
func (v *Vault) awaitHinted(ctx context.Context, peer format.DeviceID) (waited bool) {
	ctx, cancel := context.WithTimeout(ctx, hintWait)
	defer cancel()
	err := v.await(ctx, func(c *core.Core) bool {
		lacks := c.Replica.Contact.Awaits(peer)
		waited = waited || lacks
		return !lacks
	})
	return waited && err == nil
}

// decryptPush returns the envelope in a message. One that no subscription of this device's decrypts is
// returned as it is, since the platform may have done that. Either way only a genuine envelope opens.
func decryptPush(c *core.Core, message []byte) []byte {
	tried := map[uint64]bool{}
	for _, act := range c.Replica.Roster().Of(format.Subscribe) {
		if act.Author != c.Replica.ID() || tried[act.Op.Generation] {
			continue
		}
		tried[act.Op.Generation] = true
		if envelope, err := pushKeys(c.Replica.PushSecret(act.Op.Generation)).Decrypt(message); err == nil {
			return envelope
		}
	}
	return message
}
