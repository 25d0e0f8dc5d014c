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
)

// This file times what a large vault's long work costs the edits that meet it.

// tasks are what a device may be doing when an edit comes. Each is given the passwords that no edit is changing, and checks its answer.
var tasks = map[string]func(v *keystead.Vault, q request) error{
	"nothing": func(*keystead.Vault, request) error { return nil },
	"purge": func(v *keystead.Vault, q request) error {
		_, err := v.Purge(onlyPath(q))
		return err
	},
	"list": func(v *keystead.Vault, q request) error {
		all, err := v.List(true)
		return counts(len(all), q.Size, err)
	},
	"search": func(v *keystead.Vault, q request) error {
		found, err := v.Search(login(onlyPath(q), "")["username"])
		return counts(len(found), 1, err)
	},
	"log": func(v *keystead.Vault, _ request) error {
		latest, err := v.Log(10)
		return counts(len(latest), 10, err)
	},
	"export": func(v *keystead.Vault, q request) error {
		all, err := v.Export()
		return counts(len(all), q.Size, err)
	},
	"backup": func(v *keystead.Vault, _ request) error { return v.Backup(io.Discard) },
}

func onlyPath(q request) string { return slices.Collect(maps.Keys(q.Passwords))[0] }

func counts(got int, want int64, err error) error {
	if err == nil && int64(got) != want {
		return fmt.Errorf("%d results, want %d", got, want)
	}
	return err
}

// beginTask starts the task that Text names, and endTask waits for it and says how long it took.
func (a *agent) beginTask(_ context.Context, q request, _ *reply) error {
	a.task = make(chan reply, 1)
	go func() {
		began, done := time.Now(), reply{}
		if err := tasks[q.Text](a.vault, q); err != nil {
			done.Err = err.Error()
		}
		done.Text = time.Since(began).Round(100 * time.Microsecond).String()
		a.task <- done
	}()
	return nil
}

func (a *agent) endTask(_ context.Context, _ request, r *reply) error {
	done := <-a.task
	r.Text, r.Err = done.Text, done.Err
	return nil
}

// relock times the lock and not an edit, which the device could not read: Text is the longest wait for it during an unlock and a listing.
func (a *agent) relock(_ context.Context, _ request, r *reply) error {
	a.vault.Lock()
	done := make(chan error, 1)
	go func() {
		err := a.vault.Unlock(passphrase)
		_, listErr := a.vault.Paths(false)
		done <- errors.Join(err, listErr)
	}()
	for longest := time.Duration(0); ; {
		began := time.Now()
		a.vault.Findings()
		longest = max(longest, time.Since(began))
		select {
		case err := <-done:
			r.Text = longest.Round(100 * time.Microsecond).String()
			return err
		case <-time.After(time.Millisecond):
		}
	}
}

func measureLarge(ctx context.Context, s settings, out io.Writer) error {
	return s.with(ctx, func(r *rig) {
		r.serve(1, 1)
		r.found(request{Op: "import"})
		r.pair()
		r.converge()
		r.sleep(r.settle)
		r.timeColdStart(out, "after the import")
		r.all("profile")
		// The first purge erases the whole import. The second has only a few edits and a snapshot before it.
		for _, task := range []string{"nothing", "list", "search", "log", "export", "backup", "purge", "purge", "backup"} {
			r.timeEditsDuring(out, task)
		}
		r.all("profile")
		if longest := r.do(1, "relock").Text; r.ok() {
			fmt.Fprintf(out, "longest wait for the vault during an unlock: %s\n", longest)
		}
		r.timeColdStart(out, "after a checkpoint")
		r.verify()
	})
}

// timeEditsDuring has two devices save in turn, while the first does a task and for the settling time in all.
func (r *rig) timeEditsDuring(out io.Writer, task string) {
	q := request{Op: "begin-task", Text: task, Size: int64(r.records), Passwords: passwords{recordPath(r.records - 1): ""}}
	if task == "purge" {
		r.records--
		delete(r.want, onlyPath(q))
	}
	r.call(0, q)
	var times sample
	for began := time.Now(); r.ok() && (len(times) < 2 || time.Since(began) < r.settle); {
		start, end := r.edit(len(times)%2, func() {}, func() {})
		times = append(times, end.Sub(start))
		r.sleep(time.Millisecond)
	}
	if took := r.do(0, "end-task").Text; r.ok() {
		fmt.Fprintf(out, "edits during %s, which took %s: %v\n", task, took, times)
	}
	r.converge()
}

// timeColdStart times a new process that opens the vault and closes it, and one that also reads a record.
func (r *rig) timeColdStart(out io.Writer, when string) {
	var wakes, gets sample
	r.do(1, "close")
	for i := range r.count {
		r.spawn(1)
		wakes = append(wakes, r.do(1, "open").took()+r.do(1, "close").took())
		r.spawn(1)
		path := recordPath(i % r.records)
		took := r.do(1, "open").took() + r.do(1, "unlock").took()
		took += r.call(1, request{Op: "await", Passwords: passwords{path: r.want[path]}}).took()
		gets = append(gets, took+r.do(1, "close").took())
	}
	if r.do(1, "resume"); r.ok() {
		fmt.Fprintf(out, "open and close, %s: %v\nopen, unlock, get and close, %s: %v\n", when, wakes, when, gets)
	}
	r.verify()
}
