package bench

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"keystead.example/keystead/lab/host"
	"keystead.example/keystead/lab/liar"
	"keystead.example/keystead/lab/workload"
)

// pace is uneven, so that edits meet busy devices, pending timers and cold caches:
// a fifth come at once, and a tenth after a long pause.
func (r *rig) pace() time.Duration {
	switch n := r.random.IntN(10); {
	case r.pause > 0:
		return r.pause + r.upTo(r.pause/2+1)
	case n < 2:
		return 0
	case n < 9:
		return r.upTo(20 * time.Millisecond)
	}
	return r.upTo(300 * time.Millisecond)
}

func (r *rig) upTo(d time.Duration) time.Duration { return time.Duration(r.random.Int64N(int64(d))) }

// edit saves one new password, and returns when the save began and when the last of
// the other devices could read it. It calls between while they wait.
func (r *rig) edit(origin int, before, between func()) (start, end time.Time) {
	changed := r.change(1)
	for i := range r.devices {
		if i != origin {
			r.send(i, request{Op: "await", Passwords: changed})
		}
	}
	before()
	start = r.call(origin, request{Op: "put", Passwords: changed}).Start
	between()
	for i := range r.devices {
		if i != origin {
			if a := r.receive(i); a.End.After(end) {
				end = a.End
			}
		}
	}
	return start, end
}

// timedEdit has a random origin, with the lower devices the likelier.
func (r *rig) timedEdit() time.Duration {
	origin := min(r.random.IntN(deviceCount), r.random.IntN(deviceCount))
	start, end := r.edit(origin, func() { r.sleep(r.pace()) }, func() {})
	return end.Sub(start)
}

func measureEdits(ctx context.Context, s settings, out io.Writer) error {
	var lies []workload.Lie
	switch {
	case slices.Contains(liar.Behaviours(), liar.Behaviour(s.fault)):
		lies = append(lies, workload.Lie{Behaviour: s.fault, Span: workload.Span{Until: 24 * time.Hour}})
	case s.fault != "none" && s.fault != "dead" && s.fault != "frozen":
		return fmt.Errorf("--fault must be none, dead, frozen or one of %v", liar.Behaviours())
	}
	return s.with(ctx, func(r *rig) {
		if r.noRelays {
			r.serve(0, mailboxCount, lies...)
		} else {
			r.serve(relayCount, mailboxCount, lies...)
		}
		r.standard()
		r.all("profile")
		var times sample
		before := r.socketBytes()
		for i := 0; i < r.count && r.ok(); i++ {
			// The fault strikes while devices are using the server.
			if i == 0 && r.fault == "dead" {
				r.servers[0].Kill()
			} else if i == 0 && r.fault == "frozen" {
				r.fail(r.servers[0].Freeze(true))
			}
			times = append(times, r.timedEdit())
		}
		r.all("profile")
		if r.verify(); r.ok() {
			fmt.Fprintf(out, "bytes for each edit, of all devices with servers at the socket: %d\n", (r.socketBytes()-before)/int64(r.count))
			fmt.Fprintf(out, "edit on all %d other devices (fault: %s): %v\n", deviceCount-1, r.fault, times)
		}
	})
}

func (r *rig) socketBytes() (sum int64) {
	for i := range r.devices {
		sum += r.do(i, "status").SocketBytes
	}
	return sum
}

// measureRestart has one relay and no mailbox, and saves an edit while the relay is down.
func measureRestart(ctx context.Context, s settings, out io.Writer) error {
	return s.with(ctx, func(r *rig) {
		r.serve(1, 0)
		r.standard()
		var times sample
		for i := 0; i < r.count && r.ok(); i++ {
			relay, back := r.servers[0], time.Time{}
			_, end := r.edit(i%deviceCount, relay.Kill, func() {
				r.sleep(r.outage)
				back = time.Now()
				p, _, err := host.Start(relay.spec)
				if r.fail(err); err == nil {
					relay.Process = p
				}
			})
			times = append(times, end.Sub(back))
			r.sleep(r.settle)
		}
		if r.verify(); r.ok() {
			fmt.Fprintf(out, "pending edit on all devices after the only relay was down for %v: %v\n", r.outage, times)
		}
	})
}
