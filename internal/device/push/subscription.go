package push

import (
	"keystead.example/keystead/internal/device/errs"
	"keystead.example/keystead/internal/host/webpush"
	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/records"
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
	return pushKeys(c.Replica.Keys.PushSecret(c.Replica.Offers.Removals()).Derive("signer"))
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

// subscriptionIn returns the subscription in an act, or nil if there is no act or it holds none.
func subscriptionIn(act *format.Revision) *webpush.Subscription {
	s := new(webpush.Subscription)
	if act == nil || format.DecodeStored(act.Raw.Body, s) != nil || s.Validate() != nil {
		return nil
	}
	return s
}

// SubscriptionOf returns a device's subscription, or nil. It is stale if a device that has since been removed knows it.
func SubscriptionOf(c *core.Core, id format.DeviceID) (s *webpush.Subscription, stale bool) {
	act := c.Replica.Offers.Subscription(id)
	s = subscriptionIn(act)
	return s, s != nil && act.Op.Generation < c.Replica.Offers.Removals()
}

// Decrypt returns the envelope in a message. One that no subscription of this device's decrypts is
// returned as it is, since the platform may have done that. Either way only a genuine envelope opens.
func Decrypt(c *core.Core, message []byte) []byte {
	tried := map[uint64]bool{}
	for _, act := range c.Replica.Roster().Of(format.Subscribe) {
		if act.Author != c.Replica.ID() || tried[act.Op.Generation] {
			continue
		}
		tried[act.Op.Generation] = true
		if envelope, err := pushKeys(c.Replica.Keys.PushSecret(act.Op.Generation)).Decrypt(message); err == nil {
			return envelope
		}
	}
	return message
}

// Subscribe tells the vault of an endpoint. With no keys, the device makes its own.
func Subscribe(c *core.Core, endpoint string, key, auth []byte) error {
	removals, signer := firstTold(c, endpoint)
	told := webpush.Subscription{Endpoint: endpoint, Key: key, Auth: auth, Signer: signer}
	if len(key)+len(auth) == 0 {
		own := pushKeys(c.Replica.Keys.PushSecret(removals))
		told.Key, told.Auth = own.Key.PublicKey().Bytes(), own.Auth[:]
	}
	if err := told.Validate(); err != nil {
		return errs.Also(err, records.ErrInvalid)
	}
	return c.Replica.Subscribe(format.Encode(&told), removals)
}

// ServerKey returns the VAPID public key for the next subscription.
func ServerKey(c *core.Core) []byte { return pushSigner(c).Key.PublicKey().Bytes() }
