package keystead_test

import (
	"bytes"
	"context"
	"crypto/ecdh"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/host/webpush"
	"keystead.example/keystead/internal/testrun"
)

// pushWorld is a laptop, a phone whose process has ended, and a push service that keeps what it is sent.
type pushWorld struct {
	*world
	laptop, phone *device
	service       *httptest.Server
	bodies        chan []byte
	answer        atomic.Int32 // the status that the service gives
}

func newPushWorld(t *testing.T, s keystead.PushSubscription) *pushWorld {
	w := &pushWorld{world: newWorld(t, 1, 1), bodies: make(chan []byte, 1000)}
	w.answer.Store(http.StatusCreated)
	w.service = w.website(func(answer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		answer.WriteHeader(int(w.answer.Load()))
		w.bodies <- body
	})
	w.service.Start()
	all := w.fleet(2)
	w.laptop, w.phone = all[0], all[1]
	w.laptop.options.Network.PushServers = []string{w.service.URL}
	w.reopen(w.laptop)
	w.laptop.Connect()
	w.phone.Lock()
	s.Endpoint = w.service.URL + "/secret"
	w.ok(w.phone.Subscribe(s))
	w.eventually("the laptop knows that the phone holds all", func() bool { return w.seen().Push != "" && w.seen().Behind == 0 })
	w.ok(w.phone.Close())
	return w
}

// seen returns the phone as the laptop sees it.
func (w *pushWorld) seen() keystead.Device { return w.status(w.laptop).Devices[1] }

func (w *pushWorld) next() []byte {
	w.Helper()
	select {
	case body := <-w.bodies:
		return body
	case <-time.After(30 * time.Second):
		w.Fatal("no push came")
		return nil
	}
}

func (w *pushWorld) wake(message []byte) bool {
	w.Helper()
	changed, err := keystead.ReceivePush(w.context(w.phone), w.phone.options, message)
	w.ok(err)
	return changed
}

// wakeOffline takes a push on a phone whose network is dead, and returns how often it dialled.
func (w *pushWorld) wakeOffline(message []byte) (changed bool, dials int32, err error) {
	var count atomic.Int32
	options := w.phone.options
	options.Network.DialUDP = nil
	options.Network.Dial = func(context.Context, string, string) (net.Conn, error) {
		count.Add(1)
		return nil, errors.New("no network")
	}
	changed, err = keystead.ReceivePush(w.context(w.phone), options, message)
	return changed, count.Load(), err
}

func (w *pushWorld) phoneHas(path, password string) {
	w.Helper()
	w.reopen(w.phone)
	w.expect(w.phone, path, password)
	w.quiet(w.phone, w.laptop)
	w.ok(w.phone.Close())
}

func TestAPushCarriesAnEditAndTheWokenPhoneAcknowledgesIt(t *testing.T) {
	virtual(t, testAPushCarriesAnEditAndTheWokenPhoneAcknowledgesIt)
}

func testAPushCarriesAnEditAndTheWokenPhoneAcknowledgesIt(t *testing.T) {
	testrun.Long(t)
	w := newPushWorld(t, keystead.PushSubscription{})
	edit := w.set(w.laptop, "bank", "one")
	body := w.next()
	if w.laptop.Synced(edit) || len(body) != webpush.BodySize {
		t.Fatalf("a push of %d bytes was accepted, and the edit is synced: %v", len(body), w.laptop.Synced(edit))
	}
	changed, _, err := w.wakeOffline(body)
	if w.is(err, keystead.ErrUnreached); !changed {
		t.Fatal("the push did not carry the edit")
	}
	w.phoneHas("bank", "one")
	if w.wake(body) {
		t.Fatal("a repeated push changed something")
	}
	w.ok(w.laptop.WaitSynced(w.context(w.laptop), edit))
}

func TestAWokenPhoneAcknowledgesToALaptopThatHasLeft(t *testing.T) {
	virtual(t, testAWokenPhoneAcknowledgesToALaptopThatHasLeft)
}

func testAWokenPhoneAcknowledgesToALaptopThatHasLeft(t *testing.T) {
	w := newPushWorld(t, keystead.PushSubscription{})
	edit := w.set(w.laptop, "bank", "one")
	w.ok(w.laptop.Close()) // It pushes on its way out.
	w.wake(w.next())
	w.reopen(w.laptop)
	w.ok(w.laptop.WaitSynced(w.context(w.laptop), edit))
}

func TestWhatDoesNotFitIsHintedAt(t *testing.T) { virtual(t, testWhatDoesNotFitIsHintedAt) }

func testWhatDoesNotFitIsHintedAt(t *testing.T) {
	w := newPushWorld(t, keystead.PushSubscription{})
	long := strings.Repeat("x", 5000)
	edit := w.set(w.laptop, "bank", long)
	if body := w.next(); len(body) != webpush.BodySize || !w.wake(body) {
		t.Fatalf("a hint of %d bytes brought nothing", len(body))
	}
	w.phoneHas("bank", long)
	w.ok(w.laptop.WaitSynced(w.context(w.laptop), edit))
}

func TestAServiceThatMisbehavesChangesNoAnswer(t *testing.T) {
	virtual(t, testAServiceThatMisbehavesChangesNoAnswer)
}

func testAServiceThatMisbehavesChangesNoAnswer(t *testing.T) {
	testrun.Long(t)
	w := newPushWorld(t, keystead.PushSubscription{})
	var bodies [][]byte
	for _, password := range []string{"one", "two", "three"} {
		w.set(w.laptop, "bank", password)
		bodies = append(bodies, w.next())
	}
	altered := bytes.Clone(bodies[2])
	altered[200] ^= 1
	for _, junk := range [][]byte{nil, altered, bodies[2][:1000]} {
		changed, dials, err := w.wakeOffline(junk)
		if w.is(err, keystead.ErrInvalid); changed || dials > 0 {
			t.Fatalf("junk changed something (%v), or made the phone dial %d times", changed, dials)
		}
	}
	// The second is dropped, and the first comes late, twice.
	for _, body := range [][]byte{bodies[2], bodies[0], bodies[0]} {
		_, _, _ = w.wakeOffline(body)
		w.phoneHas("bank", "three")
	}
}

func TestABurstOfEditsCostsAFewPushes(t *testing.T) { virtual(t, testABurstOfEditsCostsAFewPushes) }

func testABurstOfEditsCostsAFewPushes(t *testing.T) {
	w := newPushWorld(t, keystead.PushSubscription{})
	for i := range 100 {
		w.set(w.laptop, "bank", fmt.Sprint(i))
		time.Sleep(5 * time.Millisecond) // in which a push could leave
	}
	w.ok(w.laptop.Close())
	if len(w.bodies) == 0 || len(w.bodies) > 3 {
		t.Fatalf("100 edits cost %d pushes", len(w.bodies))
	}
	// Another process has nothing new to push.
	before := len(w.bodies)
	w.reopen(w.laptop)
	w.laptop.Connect()
	if w.ok(w.laptop.Close()); len(w.bodies) != before {
		t.Fatal("the same edits were pushed again")
	}
}

func TestTheServicesStatusIsHonouredAndShown(t *testing.T) {
	virtual(t, testTheServicesStatusIsHonouredAndShown)
}

func testTheServicesStatusIsHonouredAndShown(t *testing.T) {
	testrun.Long(t)
	w := newPushWorld(t, keystead.PushSubscription{})
	w.answer.Store(http.StatusRequestEntityTooLarge)
	w.set(w.laptop, "bank", "one")
	w.next()
	w.answer.Store(http.StatusGone)
	small := w.next()
	w.eventually("the failure shows", func() bool { return strings.Contains(w.seen().PushError, "410") })
	w.set(w.laptop, "bank", "two")
	w.is(w.laptop.Sync(w.context(w.laptop)), keystead.ErrLocalOnly)
	if len(w.bodies) > 0 || len(small) >= webpush.BodySize || !w.wake(small) {
		t.Fatalf("%d pushes after 410, and one of %d bytes after 413", len(w.bodies), len(small))
	}

	w.answer.Store(http.StatusCreated)
	w.reopen(w.phone)
	w.ok(w.phone.Subscribe(keystead.PushSubscription{Endpoint: w.service.URL + "/another"}))
	w.ok(w.phone.Sync(w.context(w.phone)))
	w.eventually("the new subscription arrives", func() bool { return w.seen().PushError == "" })
	w.set(w.laptop, "bank", "three")
	w.next()
}

func TestAPrivateServiceNeedsTheSendersOwnSetting(t *testing.T) {
	virtual(t, testAPrivateServiceNeedsTheSendersOwnSetting)
}

func testAPrivateServiceNeedsTheSendersOwnSetting(t *testing.T) {
	testrun.Long(t)
	w := newPushWorld(t, keystead.PushSubscription{})
	w.laptop.options.Network.PushServers = nil
	w.reopen(w.laptop)
	w.set(w.laptop, "bank", "one")
	w.is(w.laptop.Sync(w.context(w.laptop)), keystead.ErrLocalOnly)
	if phone := w.seen(); len(w.bodies) > 0 || !strings.Contains(phone.PushError, "not public") || phone.PushService != w.service.URL {
		t.Fatalf("%d pushes to %+v", len(w.bodies), phone)
	}
	// Once it is allowed, the refusal holds nothing up.
	w.laptop.options.Network.PushServers = []string{w.service.URL}
	w.reopen(w.laptop)
	w.laptop.Connect()
	w.next()
}

func TestAPlatformMayHoldTheKeys(t *testing.T) { virtual(t, testAPlatformMayHoldTheKeys) }

func testAPlatformMayHoldTheKeys(t *testing.T) {
	key, _ := ecdh.P256().GenerateKey(rand.Reader)
	platform := webpush.Receiver{Key: key, Auth: [webpush.AuthSize]byte{1}}
	w := newPushWorld(t, keystead.PushSubscription{PublicKey: key.PublicKey().Bytes(), Auth: platform.Auth[:]})
	w.set(w.laptop, "bank", "one")
	message, err := platform.Decrypt(w.next())
	w.ok(err)
	w.wake(message)
	w.phoneHas("bank", "one")
}

func TestARemovalIsOnlyHintedAtAndOutdatesSubscriptions(t *testing.T) {
	virtual(t, testARemovalIsOnlyHintedAtAndOutdatesSubscriptions)
}

func testARemovalIsOnlyHintedAtAndOutdatesSubscriptions(t *testing.T) {
	testrun.Long(t)
	w := newPushWorld(t, keystead.PushSubscription{})
	thief := w.blank()
	thief.options.Network.PushServers = w.laptop.options.Network.PushServers
	w.pair(w.laptop, thief, "d2")
	w.wake(w.next())
	w.reopen(w.phone)
	w.phone.Connect()
	w.converge(w.laptop, w.phone, thief)
	w.ok(w.phone.Close())
	w.ok(w.laptop.Close())
	for len(w.bodies) > 0 {
		w.next()
	}

	w.ok(thief.RemoveDevice("d0"))
	hint := w.next()
	forced, err := thief.PushEverything("d1")
	w.ok(err)
	for _, message := range [][]byte{hint, forced} {
		if changed, dials, _ := w.wakeOffline(message); changed || dials == 0 {
			t.Fatalf("a push alone changed who is paired (%v), or did not lead to a sync", changed)
		}
	}
	w.wake(hint)
	w.reopen(w.phone)
	if devices := w.status(w.phone).Devices; devices[0].State != keystead.Removed || devices[1].Push != keystead.PushStale {
		t.Fatalf("after reading the mailboxes, the phone has %+v", devices)
	}
	w.ok(w.phone.Subscribe(keystead.PushSubscription{Endpoint: w.service.URL + "/new"}))
	state := w.status(w.phone)
	w.ok(w.phone.Subscribe(keystead.PushSubscription{Endpoint: w.service.URL + "/new"}))
	if state.Devices[1].Push != keystead.PushActive || w.status(w.phone).Head != state.Head {
		t.Fatal("a subscription was not renewed, or was written twice")
	}
	w.is(w.phone.Subscribe(keystead.PushSubscription{Endpoint: "file:///x"}), keystead.ErrInvalid)
	if w.ok(w.phone.Unsubscribe()); w.status(w.phone).Devices[1].Push != keystead.PushNone {
		t.Fatal("the subscription has not ended")
	}
}

func TestARemovedDeviceCannotMakeAPhoneDial(t *testing.T) {
	virtual(t, testARemovedDeviceCannotMakeAPhoneDial)
}

func testARemovedDeviceCannotMakeAPhoneDial(t *testing.T) {
	w := newPushWorld(t, keystead.PushSubscription{})
	w.set(w.laptop, "bank", "one")
	body := w.next()
	w.reopen(w.phone)
	w.ok(w.phone.RemoveDevice("d0"))
	w.ok(w.phone.Close())
	changed, dials, err := w.wakeOffline(body)
	if w.is(err, keystead.ErrInvalid); changed || dials > 0 {
		t.Fatalf("its push changed something (%v), or made the phone dial %d times", changed, dials)
	}
}

// stuckChip is a keystore that answers only once it is closed.
type stuckChip chan struct{}

func (c stuckChip) Wrap([]byte) ([]byte, error)   { <-c; return nil, errors.New("stuck") }
func (c stuckChip) Unwrap([]byte) ([]byte, error) { return c.Wrap(nil) }

func TestAWakeReturnsAtItsDeadlineWhateverHangs(t *testing.T) {
	virtual(t, testAWakeReturnsAtItsDeadlineWhateverHangs)
}

func testAWakeReturnsAtItsDeadlineWhateverHangs(t *testing.T) {
	w := newPushWorld(t, keystead.PushSubscription{})
	w.set(w.laptop, "bank", "one")
	body, options, stuck := w.next(), w.phone.options, make(stuckChip)
	options.Keystore = stuck
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	_, err := keystead.ReceivePush(ctx, options, body)
	if deadline, _ := ctx.Deadline(); time.Now().After(deadline) {
		t.Errorf("it returned %v late", time.Since(deadline))
	}
	close(stuck)
	w.is(err, context.DeadlineExceeded)
	w.eventually("the folder is let go", func() bool {
		_, err := keystead.ReceivePush(w.context(w.phone), w.phone.options, body)
		return err == nil
	})
	w.phoneHas("bank", "one")
}

func TestSubscribingTooOftenIsRefused(t *testing.T) { virtual(t, testSubscribingTooOftenIsRefused) }

func testSubscribingTooOftenIsRefused(t *testing.T) {
	w := newWorld(t, 0, 0)
	d := w.create("phone")
	for i := range 200 {
		if d.Subscribe(keystead.PushSubscription{Endpoint: fmt.Sprintf("https://push.example/%0900d", i)}) != nil {
			w.ok(d.Unsubscribe())
			return
		}
	}
	t.Fatal("there is no limit")
}
