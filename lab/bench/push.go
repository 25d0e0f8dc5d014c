package bench

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/labhook"
	"keystead.example/keystead/lab/gauge"
)

// editsPerSubscription keeps a run within a subscription's ration.
const editsPerSubscription = 25

// pushed is a message that has reached a phone.
type pushed struct {
	phone int
	body  []byte
}

// startPushService returns a service whose messages take half a round trip to their phones. Every request
// pays for a new connection, and for the round trip that TLS would add.
func (r *rig) startPushService(arrivals chan<- pushed) *httptest.Server {
	routes := http.NewServeMux()
	routes.HandleFunc("POST /{phone}/{name}", func(w http.ResponseWriter, q *http.Request) {
		phone, _ := strconv.Atoi(q.PathValue("phone"))
		body, _ := io.ReadAll(q.Body)
		time.Sleep(r.roundTrip)
		time.AfterFunc(r.roundTrip/2, func() { arrivals <- pushed{phone, body} })
		w.Header().Set("Connection", "close")
		w.WriteHeader(http.StatusCreated)
	})
	return httptest.NewServer(routes)
}

// measurePush times an edit on the first device until it is on the disk of each of the others, whose
// processes are started by the push and ended after it.
func measurePush(ctx context.Context, s settings, out io.Writer) error {
	return s.with(ctx, func(r *rig) {
		arrivals := make(chan pushed, 1000)
		service := r.startPushService(arrivals)
		defer service.Close()
		r.pushServer = service.URL
		r.serve(relayCount, mailboxCount)
		r.standard()
		var stored, synced, awake sample
		var bytes []int64
		for i := 0; i < r.count && r.ok(); i++ {
			if i%editsPerSubscription == 0 {
				r.subscribeAnew(i > 0)
			}
			r.sleep(r.settle)
			for len(arrivals) > 0 {
				<-arrivals
			}
			r.send(0, request{Op: "put-synced", Passwords: r.change(1)})
			r.wakePhones(arrivals)
			edit := r.receive(0)
			synced = append(synced, edit.took())
			for phone := 1; phone < deviceCount; phone++ {
				wake := r.receive(phone)
				stored, awake = append(stored, wake.Stored.Sub(edit.Start)), append(awake, wake.took())
				bytes = append(bytes, wake.SocketBytes)
			}
		}
		r.resumePhones()
		if r.verify(); r.ok() {
			fmt.Fprintf(out, "from a save until it is on a sleeping phone's disk: %v\n", stored)
			fmt.Fprintf(out, "from a save until its author shows it as synced: %v\n", synced)
			fmt.Fprintf(out, "a wake, from opening the vault to closing it: %v\n", awake)
			fmt.Fprintf(out, "a wake, the phone's bytes with servers at the socket: p50 %d, max %d\n", gauge.Percentile(bytes, 50), slices.Max(bytes))
		}
	})
}

func (r *rig) resumePhones() {
	for phone := 1; phone < deviceCount; phone++ {
		r.do(phone, "resume")
	}
}

func (r *rig) subscribeAnew(asleep bool) {
	if asleep {
		r.resumePhones()
	}
	for phone := 1; phone < deviceCount; phone++ {
		r.call(phone, request{Op: "subscribe", Text: fmt.Sprintf("%s/%d/%s", r.pushServer, phone, rand.Text())})
	}
	r.converge()
	r.sleep(r.settle)
	for phone := 1; phone < deviceCount; phone++ {
		r.do(phone, "close")
	}
}

// wakePhones starts each phone's process as its push arrives.
func (r *rig) wakePhones(arrivals <-chan pushed) {
	for woken := map[int]bool{}; len(woken) < deviceCount-1 && r.ok(); {
		select {
		case p := <-arrivals:
			if !woken[p.phone] {
				woken[p.phone] = true
				r.spawn(p.phone)
				r.send(p.phone, request{Op: "receive-push", Body: p.body})
			}
		case <-time.After(patience):
			r.fail(errors.New("a phone got no push"))
		case <-r.ctx.Done():
		}
	}
}

func (a *agent) subscribe(_ context.Context, q request, _ *reply) error {
	return a.vault.Subscribe(keystead.PushSubscription{Endpoint: q.Text})
}

func (a *agent) putSynced(ctx context.Context, q request, _ *reply) error {
	for path, password := range q.Passwords {
		edit, err := a.vault.Put(keystead.Change{Path: path, Set: map[string]string{"password": password}})
		if err != nil {
			return err
		}
		if err := a.vault.WaitSynced(ctx, edit); err != nil {
			return err
		}
	}
	return nil
}

func (a *agent) receivePush(ctx context.Context, q request, r *reply) error {
	a.hooks.OnCommit = func(c labhook.Commit) {
		if slices.ContainsFunc(c.Revisions, func(s labhook.Stored) bool { return s.Kind == "edit" }) {
			r.Stored = time.Now()
		}
	}
	if _, err := keystead.ReceivePush(ctx, a.options(), q.Body); err != nil || !r.Stored.IsZero() {
		return err
	}
	return errors.New("the wake stored no edit")
}
