package keystead

import (
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"time"

	"keystead.example/keystead/internal/host/transport"
	"keystead.example/keystead/internal/host/webpush"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/members/membership"
	"keystead.example/keystead/internal/vault/replica"
)

const (
	// A peer that has spoken within lately may be awake, and gets answerWait to acknowledge before it is pushed to.
	lately, answerWait = 5 * time.Minute, 300 * time.Millisecond
	// Another device's edit is left to its author for authorWait. Its other holders follow, holderStep apart.
	authorWait, holderStep = 15 * time.Second, 5 * time.Second
	// wakeWait is how long Sync waits for a peer that it has just woken, and Close for a push to leave.
	wakeWait = 3 * time.Second
)

// pusher wakes the peers that have a subscription, when they do not acknowledge what this device has
// written, or an edit whose author has not woken them. It only watches the replica, so syncing knows nothing
// of it. The vault's lock guards it.
type pusher struct {
	client *webpush.Client
	ctx    context.Context // ends when the vault closes
	stop   func()
	timer  *time.Timer

	roster  *membership.Roster // from which targets were listed
	targets map[format.DeviceID]*pushTarget
}

// pushTarget is one peer's subscription.
type pushTarget struct {
	*webpush.Subscription
	act    string // names it, here and in the file of rations
	ration webpush.Ration
	since  time.Time // from when news has waited that no push has carried, or zero
	busy   bool      // a request is under way
}

// startPusher checks the settings, and opens no connection.
func (v *Vault) startPusher() (err error) {
	dialer := transport.Dialer{Dial: v.options.Network.Dial}
	if v.pusher.client, err = webpush.NewClient(dialer.Stream, v.options.Network.PushServers); err != nil {
		return kindError{err, ErrInvalid}
	}
	v.pusher.client.MayLookUp = dialer.MayLookUp
	v.pusher.timer = time.AfterFunc(time.Hour, func() { v.push(false) })
	v.pusher.timer.Stop()
	ctx, cancel := context.WithCancel(context.Background())
	v.pusher.ctx, v.pusher.stop = ctx, func() {
		cancel()
		v.pusher.timer.Stop()
		v.pusher.client.Close()
	}
	return nil
}

// rationsFile keeps the rations between processes, so that a script or a phone cannot start each command
// with a new allowance. Losing it costs a few pushes. It holds no endpoint.
func (v *Vault) rationsFile() string {
	return filepath.Join(v.options.StateDir, v.core.Replica.ID().String()+".pushes")
}

func (v *Vault) saveRations() {
	rations := map[string]webpush.Ration{}
	for _, t := range v.pusher.targets {
		rations[t.act] = t.ration
	}
	if data, err := json.Marshal(rations); err == nil {
		_ = os.WriteFile(v.rationsFile(), data, 0o600)
	}
}

func (v *Vault) loadRation(act string) webpush.Ration {
	var rations map[string]webpush.Ration
	if data, err := os.ReadFile(v.rationsFile()); err != nil || json.Unmarshal(data, &rations) != nil {
		return webpush.Ration{}
	}
	return rations[act]
}

// pushTargets returns the peers' subscriptions.
func (v *Vault) pushTargets() map[format.DeviceID]*pushTarget {
	p, c := &v.pusher, v.core
	if p.roster == c.Replica.Roster() {
		return p.targets
	}
	targets := map[format.DeviceID]*pushTarget{}
	for _, peer := range c.Replica.Peers() {
		act := c.Replica.Offers.Subscription(peer.ID)
		s := subscriptionIn(act)
		if s == nil {
			continue
		}
		// News is numbered along this device's chain, so a new identity starts a new ration. So does a
		// change of the setting, lest an earlier refusal still hold pushes back.
		name := format.Sum("push target", format.Encode([]any{act.Hash, c.Replica.ID(), p.client.Allows(s)})).String()
		if t := p.targets[peer.ID]; t != nil && t.act == name {
			targets[peer.ID] = t
		} else {
			targets[peer.ID] = &pushTarget{Subscription: s, act: name, ration: v.loadRation(name)}
		}
	}
	p.roster, p.targets = c.Replica.Roster(), targets
	return targets
}

// duePush is a push that is to be sent at some time.
type duePush struct {
	*pushTarget
	peer *replica.Peer
	news uint64
	own  uint64 // this device's latest news, which the push covers too
	at   time.Time
}

// plannedPushes lists what is to be pushed. With hurry, nothing waits for an answer or for more news.
func (v *Vault) plannedPushes(hurry bool) (plan []duePush) {
	if v.manager == nil || v.options.Network.NoServers {
		return nil
	}
	now, targets := v.options.Now(), v.pushTargets()
	for _, peer := range v.core.Replica.Peers() {
		t := targets[peer.ID]
		if t == nil || v.options.Network.NoPush && !v.pusher.client.Allows(t.Subscription) {
			continue
		}
		own := v.core.Replica.Offers.NewsFor(peer)
		news, wait := own, time.Duration(0)
		// What has been pushed already must not hide another's later edit.
		if own == 0 || own == t.ration.Own && v.core.Replica.Offers.OthersNewsIsLater(peer) {
			news, wait = cmp.Or(v.core.Replica.Offers.OthersNewsFor(peer), own), v.holderWait()
		} else if !hurry && v.core.Replica.Since(peer.Arrived) < lately {
			wait = answerWait
		}
		if news == 0 || t.since.After(now) {
			t.since = time.Time{}
		}
		if news == 0 || t.busy {
			continue
		}
		if t.since.IsZero() && news != t.ration.News {
			t.since = now
		}
		due := t.ration.Due
		if slices.ContainsFunc(peer.Wants, v.core.Replica.Stock.HoldsChunk) {
			due = t.ration.DueWhileFetching
		}
		at, ever := due(now, news, hurry)
		if answer := t.since.Add(wait); wait > 0 && answer.After(at) {
			at = answer
		}
		if ever {
			plan = append(plan, duePush{t, peer, news, own, at})
		}
	}
	return plan
}

// holderWait is how long this device leaves another's edit to its author, and to the holders before it. A
// woken peer greets them all, so that the rest have no need to push.
func (v *Vault) holderWait() time.Duration {
	before, _ := slices.BinarySearchFunc(v.core.Replica.Peers(), v.core.Replica.ID(), func(p *replica.Peer, id format.DeviceID) int { return p.ID.Compare(id) })
	return authorWait + time.Duration(before)*holderStep
}

// armPusher follows every step of the core.
func (v *Vault) armPusher() {
	if plan := v.plannedPushes(false); plan != nil {
		first := slices.MinFunc(plan, func(a, b duePush) int { return a.at.Compare(b.at) })
		v.pusher.timer.Reset(max(first.at.Sub(v.options.Now()), 0))
	}
}

// push sends the pushes that are due.
func (v *Vault) push(hurry bool) {
	_ = v.view(func(c *core.Core) error {
		now := v.options.Now()
		due := slices.DeleteFunc(v.plannedPushes(hurry), func(d duePush) bool { return d.at.After(now) })
		if len(due) == 0 {
			v.armPusher()
			return nil
		}
		envelopes := mapped(due, func(d duePush) []byte { return c.Replica.Letters.Push(d.peer, d.ration.MaxMessage()) })
		if err := v.flush(); err != nil { // The statement in them must be on disk first.
			return err
		}
		for i, d := range due {
			d.ration.Spend(now, d.since)
			d.since, d.busy = time.Time{}, true
			go v.post(d, pushTopic(c, d.peer), envelopes[i], d.ration.BodySize())
		}
		v.saveRations()
		return nil
	})
}

// pushTopic lets a service replace this device's earlier push to a peer, which the later one includes.
func pushTopic(c *core.Core, peer *replica.Peer) string {
	topic := c.Replica.PushSecret(0).Derive("topic", peer.ID[:])
	return hex.EncodeToString(topic[:8])
}

func (v *Vault) post(d duePush, topic string, envelope []byte, size int) {
	body, err := webpush.Encrypt(d.Subscription, envelope, size)
	result := webpush.Result{Verdict: webpush.Refused, Err: err}
	if err == nil {
		result = v.pusher.client.Post(v.pusher.ctx, d.Subscription, topic, body)
	}
	_ = v.view(func(*core.Core) error {
		if result.Err != nil && result.Err.Error() != d.ration.Trouble {
			v.options.Logger.Warn("cannot wake a device", "device", d.peer.Name, "service", d.Service(), "error", result.Err)
		}
		d.busy = false
		d.ration.Note(v.options.Now(), d.news, result)
		if result.Verdict == webpush.Accepted {
			d.ration.Own = d.own
		}
		v.saveRations()
		v.armPusher()
		v.signal()
		return nil
	})
}

// pushing reports whether a request is under way that is still worth waiting for.
func (v *Vault) pushing() bool {
	for _, t := range v.pusher.targets {
		if t.busy && v.options.Now().Sub(t.ration.Last) < wakeWait {
			return true
		}
	}
	return false
}

// finishPushes sends what is owed at once, since the process may be about to end, and waits a while for it to leave.
func (v *Vault) finishPushes(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, wakeWait)
	defer cancel()
	for range 2 { // A request that is under way may lack the latest edit.
		v.push(true)
		_ = v.await(ctx, func(*core.Core) bool { return !v.pushing() })
	}
}

// wakePeers is the last part of a round of Sync. If an edit is local-only and a peer has just been woken
// for it, the round waits a moment for the acknowledgement.
func (v *Vault) wakePeers(ctx context.Context) {
	v.finishPushes(ctx)
	ctx, cancel := context.WithTimeout(ctx, wakeWait)
	defer cancel()
	_ = v.await(ctx, func(c *core.Core) bool {
		waking := func(p *replica.Peer) bool {
			t := v.pusher.targets[p.ID]
			return t != nil && t.ration.Trouble == "" && v.options.Now().Sub(t.ration.Last) < wakeWait && c.Replica.Offers.NewsFor(p) != 0
		}
		return !slices.ContainsFunc(c.Replica.Peers(), waking) || c.Replica.Acks.LocalOnly() == 0
	})
}

// describePush fills in how a device can be woken. It needs the lock.
func (v *Vault) describePush(d *Device, id format.DeviceID) {
	if d.Push = pushState(v.core, id); d.Push == PushNone {
		return
	}
	d.PushService = subscriptionIn(v.core.Replica.Offers.Subscription(id)).Service()
	if t := v.pushTargets()[id]; t != nil {
		d.PushError = t.ration.Trouble
	}
}
