package storm

import (
	"runtime"
	"time"

	"keystead.example/keystead/lab/child"
)

var rivalRole = child.Role{Name: "storm-rival", Run: runRival}

// runRival keeps a processor busy from the time that it is given, and ends by being killed.
func runRival(parent *child.Pipe) error {
	var start time.Time
	if err := parent.Receive(&start); err != nil {
		return err
	}
	for time.Sleep(time.Until(start)); ; {
		runtime.Gosched()
	}
}

// startRivals has the system divide each of the mailbox's processors, in turns of a few milliseconds.
func (r *run) startRivals(start time.Time) (err error) {
	for rest := r.mailboxCores; rest.Count() > 0; {
		one := rest
		if rest.Count() == 1 {
			rest = cores{}
		} else if one, rest, err = rest.split(1); err != nil {
			return err
		}
		for range r.Slower - 1 {
			p, err := one.start(rivalRole, start, 1)
			if err != nil {
				return err
			}
			r.rivals = append(r.rivals, p)
		}
	}
	return nil
}
