package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/lab/host"
	"keystead.example/keystead/lab/uplink"
	"keystead.example/keystead/lab/workload"
)

// This file measures what a lost device costs the others, who can erase nothing until it is removed.

const (
	editsPerVisit = 2
	weeklyFile    = 100_000
	weighed       = 1 // the device whose folder is measured
)

// round is a sync while no peer is online, which leaves the device's own edits in the mailboxes and so local-only.
func (a *agent) round(ctx context.Context, _ request, _ *reply) error {
	err := a.vault.Sync(ctx)
	if errors.Is(err, keystead.ErrLocalOnly) && !errors.Is(err, keystead.ErrBehind) && !errors.Is(err, keystead.ErrUnreached) {
		return nil
	}
	return err
}

func (a *agent) purge(_ context.Context, q request, _ *reply) error {
	_, err := a.vault.Purge(q.Text)
	return err
}

func (a *agent) confirmRemovals(context.Context, request, *reply) error {
	s, err := a.vault.Status()
	for i := 0; err == nil && i < len(s.Unconfirmed); i++ {
		err = a.vault.ConfirmRemoval(s.Unconfirmed[i].ID)
	}
	return err
}

func measureYear(ctx context.Context, s settings, out io.Writer) error {
	return s.with(ctx, func(r *rig) {
		r.serve(relayCount, mailboxCount)
		r.standard()
		r.all("close")
		var days []int64 // the bytes of each since the last line
		for day := 1; day <= s.count+s.after && r.ok(); day++ {
			before := r.ipBytes()
			r.stepClocks(24 * time.Hour)
			var has passwords
			for i := range away {
				r.visit(i, func() { r.use(i, day) })
				if i == weighed {
					has = maps.Clone(r.want)
				}
			}
			if s.noneLost {
				r.visit(away, func() {})
			}
			days = append(days, r.ipBytes()-before)
			if day == 1 || day == 30 || day == 180 || day == s.count || day == s.count+3 || day == s.count+s.after {
				fmt.Fprintf(out, "day %d: %s", day, r.weigh(weighed, has))
				if uplink.Isolated() {
					fmt.Fprint(out, ", ", traffic(days))
				}
				fmt.Fprintln(out)
				days = nil
			}
		}
	})
}

// traffic describes some days' bytes. A backlog goes to the mailboxes once a week, so the median day is one without that.
func traffic(days []int64) string {
	var sum int64
	for _, bytes := range days {
		sum += bytes
	}
	sorted := slices.Sorted(slices.Values(days))
	return fmt.Sprintf("IP bytes of all %d kB a day, %d on the median day and %d on the heaviest", sum/int64(len(days))/1000, sorted[len(days)/2]/1000, sorted[len(days)-1]/1000)
}

// stepClocks restarts the servers at a later date. Devices get that date when they next start.
func (r *rig) stepClocks(by time.Duration) {
	r.ahead += by
	for _, s := range r.servers {
		s.Kill()
		s.spec.Jumps = []workload.Jump{{By: r.ahead}}
		p, _, err := host.Start(s.spec)
		if r.fail(err); err == nil {
			s.Process = p
		}
	}
}

// visit starts a device while all others are off, and fails unless one sync brings it every password.
func (r *rig) visit(i int, work func()) {
	r.spawn(i)
	r.do(i, "resume")
	r.do(i, "round")
	r.call(i, request{Op: "check", Passwords: r.want})
	work()
	r.do(i, "round")
	if s := r.do(i, "status").Status; s != nil && len(s.Alarms)+s.MissingChunks > 0 {
		r.fail(fmt.Errorf("%s lacks %d chunks, and has the alarms %+v", s.Device, s.MissingChunks, s.Alarms))
	}
	r.do(i, "close")
}

// use makes a device's edits of one day. The first device also replaces a file each week, and purges a record each month.
func (r *rig) use(i, day int) {
	r.call(i, request{Op: "put", Passwords: r.change(editsPerVisit)})
	if i > 0 {
		r.do(i, "confirm-removals")
		return
	}
	if day%7 == 0 {
		r.call(i, request{Op: "attach", Text: "file", Size: weeklyFile})
	}
	if day%30 == 0 && r.records > 1 {
		r.records--
		delete(r.want, recordPath(r.records))
		r.call(i, request{Op: "purge", Text: recordPath(r.records)})
	}
	if day == r.count+1 && !r.noneLost {
		r.call(i, request{Op: "remove", Text: deviceName(away)})
	}
}

// weigh gives the size of a closed device's folder, and the median times of five starts.
func (r *rig) weigh(i int, has passwords) string {
	open, unlock := r.timeStarts(i, has)
	r.do(i, "close")
	return fmt.Sprintf("disk %d kB, start-up %v, unlock %v", r.diskUse(i)/1000, open, unlock)
}
