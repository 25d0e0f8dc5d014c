// Package push wakes sleeping peers by Web Push, and has this device's own subscription.
package push

import (
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"keystead.example/keystead/internal/device/errs"
	"keystead.example/keystead/internal/host/transport"
	"keystead.example/keystead/internal/host/webpush"
	"keystead.example/keystead/internal/lists"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/replica"
)

const (
	// A peer that has spoken within lately may be awake, and gets answerWait to acknowledge before it is pushed to.
	lately, answerWait = 5 * time.Minute, 300 * time.Millisecond
	// Another device's edit is left to its author for authorWait. Its other holders follow, holderStep apart.
	authorWait, holderStep = 15 * time.Second, 5 * time.Second
	// wakeWait is how long Sync waits for a peer that it has just woken, and Close for a push to leave.
	wakeWait = 3 * time.Second
	// Just after a Sync has run out of time, a push has only lastChance.
	lastChance = 300 * time.Millisecond
)

// Device is what a Pusher needs of the driver, which says what each does.
type Device interface {
	View(func(*core.Core) error) error
	Await(context.Context, func(*core.Core) bool) error

	// These need the lock.
	Core() *core.Core
	Online() bool
	Flush() error
	Signal()
}

// Config has those of the library's options that bear on pushes.
type Config struct {
	StateDir          string
	Dialer            transport.Dialer
	PushServers       []string
	NoServers, NoPush bool
	Now               func() time.Time
	Logger            *slog.Logger
}

// Pusher wakes the peers that have a subscription, when they do not acknowledge what this device has
// written, or an edit whose author has not woken them. It only watches the replica, so syncing knows nothing
// of it. The vault's lock guards it.
type Pusher struct {
	device Device
	config Config
	client *webpush.Client
	ctx    context.Context // ends when the vault closes
	cancel context.CancelFunc
	timer  *time.Timer

	timedOut time.Time // when a Sync last passed its deadline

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

// NewPusher checks the settings, and opens no connection.
func NewPusher(device Device, config Config) (*Pusher, error) {
	client, err := webpush.NewClient(config.Dialer.Stream, config.PushServers)
	if err != nil {
		return nil, errs.Also(err, records.ErrInvalid)
	}
	client.MayLookUp = config.Dialer.MayLookUp
	p := &Pusher{device: device, config: config, client: client}
	p.timer = time.AfterFunc(time.Hour, func() { p.push(false) })
	p.timer.Stop()
	p.ctx, p.cancel = context.WithCancel(context.Background())
	return p, nil
}

// Stop ends the requests that are under way.
func (p *Pusher) Stop() {
	p.cancel()
	p.timer.Stop()
	p.client.Close()
}

// MayLookUp is the rule by which pushes may ask this device's name server about a service.
func (p *Pusher) MayLookUp(target string) bool { return p.client.MayLookUp(target) }

// rationsFile keeps the rations between processes, so that a script or a phone cannot start each command
// with a new allowance. Losing it costs a few pushes. It holds no endpoint.
func (p *Pusher) rationsFile() string {
	return filepath.Join(p.config.StateDir, p.device.Core().Replica.ID().String()+".pushes")
}

func (p *Pusher) saveRations() {
	rations := map[string]webpush.Ration{}
	for _, t := range p.targets {
		rations[t.act] = t.ration
	}
	if data, err := json.Marshal(rations); err == nil {
		_ = os.WriteFile(p.rationsFile(), data, 0o600)
	}
}

func (p *Pusher) loadRation(act string) webpush.Ration {
	var rations map[string]webpush.Ration
	if data, err := os.ReadFile(p.rationsFile()); err != nil || json.Unmarshal(data, &rations) != nil {
		return webpush.Ration{}
	}
	return rations[act]
}

// pushTargets returns the peers' subscriptions.
func (p *Pusher) pushTargets() map[format.DeviceID]*pushTarget {
	c := p.device.Core()
	if p.roster == c.Replica.Roster() {
		return p.targets
	}
	targets := map[format.DeviceID]*pushTarget{}
	for _, peer := range c.Replica.Peers.All() {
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
			targets[peer.ID] = &pushTarget{Subscription: s, act: name, ration: p.loadRation(name)}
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
func (p *Pusher) plannedPushes(hurry bool) (plan []duePush) {
	if !p.device.Online() || p.config.NoServers {
		return nil
	}
	now, targets := p.config.Now(), p.pushTargets()
	for _, peer := range p.device.Core().Replica.Peers.All() {
		t := targets[peer.ID]
		if t == nil || p.config.NoPush && !p.client.Allows(t.Subscription) {
			continue
		}
		own := p.device.Core().Replica.Offers.NewsFor(peer)
		news, wait := own, time.Duration(0)
		// What has been pushed already must not hide another's later edit.
		if own == 0 || own == t.ration.Own && p.device.Core().Replica.Offers.OthersNewsIsLater(peer) {
			news, wait = cmp.Or(p.device.Core().Replica.Offers.OthersNewsFor(peer), own), p.holderWait()
			if hurry {
				wait = 0 // This device may be the only holder that is awake, and it will not stay.
			}
		} else if !hurry && p.device.Core().Replica.Since(peer.Arrived) < lately {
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
		if slices.ContainsFunc(peer.Wants, p.device.Core().Replica.Wanted.HoldsChunk) {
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
func (p *Pusher) holderWait() time.Duration {
	before, _ := slices.BinarySearchFunc(p.device.Core().Replica.Peers.All(), p.device.Core().Replica.ID(), func(peer *replica.Peer, id format.DeviceID) int { return peer.ID.Compare(id) })
	return authorWait + time.Duration(before)*holderStep
}

// Arm follows every step of the core.
func (p *Pusher) Arm() {
	if plan := p.plannedPushes(false); plan != nil {
		first := slices.MinFunc(plan, func(a, b duePush) int { return a.at.Compare(b.at) })
		p.timer.Reset(max(first.at.Sub(p.config.Now()), 0))
	}
}

// push sends the pushes that are due.
func (p *Pusher) push(hurry bool) {
	_ = p.device.View(func(c *core.Core) error {
		now := p.config.Now()
		due := slices.DeleteFunc(p.plannedPushes(hurry), func(d duePush) bool { return d.at.After(now) })
		if len(due) == 0 {
			p.Arm()
			return nil
		}
		envelopes := lists.Map(due, func(d duePush) []byte { return c.Replica.Letters.Push(d.peer, d.ration.MaxMessage()) })
		if err := p.device.Flush(); err != nil { // The statement in them must be on disk first.
			return err
		}
		for i, d := range due {
			d.ration.Spend(now, d.since)
			d.since, d.busy = time.Time{}, true
			go p.post(d, pushTopic(c, d.peer), envelopes[i], d.ration.BodySize())
		}
		p.saveRations()
		return nil
	})
}

// pushTopic lets a service replace this device's earlier push to a peer, which the later one includes.
func pushTopic(c *core.Core, peer *replica.Peer) string {
	topic := c.Replica.Keys.PushSecret(0).Derive("topic", peer.ID[:])
	return hex.EncodeToString(topic[:8])
}

func (p *Pusher) post(d duePush, topic string, envelope []byte, size int) {
	body, err := webpush.Encrypt(d.Subscription, envelope, size)
	result := webpush.Result{Verdict: webpush.Refused, Err: err}
	if err == nil {
		result = p.client.Post(p.ctx, d.Subscription, topic, body)
	}
	_ = p.device.View(func(*core.Core) error {
		if result.Err != nil && result.Err.Error() != d.ration.Trouble {
			p.config.Logger.Warn("cannot wake a device", "device", d.peer.Name, "service", d.Service(), "error", result.Err)
		}
		d.busy = false
		d.ration.Note(p.config.Now(), d.news, result)
		if result.Verdict == webpush.Accepted {
			d.ration.Own = d.own
		}
		p.saveRations()
		p.Arm()
		p.device.Signal()
		return nil
	})
}

// pushing reports whether a request is under way that is still worth waiting for.
func (p *Pusher) pushing() bool {
	for _, t := range p.targets {
		if t.busy && p.config.Now().Sub(t.ration.Last) < wakeWait {
			return true
		}
	}
	return false
}

// Finish sends what is owed at once, since the process may be about to end, and waits a while for it to leave.
func (p *Pusher) Finish(ctx context.Context) {
	wait := wakeWait
	_ = p.device.View(func(*core.Core) error {
		if time.Since(p.timedOut) < wakeWait {
			wait = lastChance
		}
		return nil
	})
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	for range 2 { // A request that is under way may lack the latest edit.
		p.push(true)
		_ = p.device.Await(ctx, func(*core.Core) bool { return !p.pushing() })
	}
}

// EndSync follows a Sync. If that has used up its time, the Close that usually comes next must not add much to it.
func (p *Pusher) EndSync(ctx context.Context) {
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		_ = p.device.View(func(*core.Core) error { p.timedOut = time.Now(); return nil })
	}
}

// WakePeers is the last part of a round of Sync. If an edit is local-only and a peer has just been woken
// for it, the round waits a moment for the acknowledgement.
func (p *Pusher) WakePeers(ctx context.Context) {
	p.Finish(ctx)
	ctx, cancel := context.WithTimeout(ctx, wakeWait)
	defer cancel()
	_ = p.device.Await(ctx, func(c *core.Core) bool {
		waking := func(peer *replica.Peer) bool {
			t := p.targets[peer.ID]
			return t != nil && t.ration.Trouble == "" && p.config.Now().Sub(t.ration.Last) < wakeWait && c.Replica.Offers.NewsFor(peer) != 0
		}
		return !slices.ContainsFunc(c.Replica.Peers.All(), waking) || c.Replica.Acks.LocalOnly() == 0
	})
}

// Trouble says why the last push to a peer failed, if it did. It needs the lock.
func (p *Pusher) Trouble(id format.DeviceID) string {
	if t := p.pushTargets()[id]; t != nil {
		return t.ration.Trouble
	}
	return ""
}

// HangUp closes the connections that are kept for the next push.
func (p *Pusher) HangUp() { p.client.Close() }
