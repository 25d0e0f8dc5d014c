package storm

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"time"

	"keystead.example/keystead/internal/host/sleep"
	"keystead.example/keystead/internal/server"
	"keystead.example/keystead/lab/child"
	"keystead.example/keystead/lab/light"
)

// findKnee runs one load after another, until the mailbox does not bear one.
func findKnee(ctx context.Context, o options, loads []float64, out, log io.Writer) error {
	o.Load = slices.Max(loads)
	largest, err := o.fleet()
	if err != nil {
		return err
	}
	if _, _, err := splitCores(o.Cores); err != nil {
		return err
	}
	if err := o.seed(ctx, largest, log); err != nil {
		return err
	}
	for _, o.Load = range loads {
		r := run{options: o}
		found, err := r.play(ctx)
		if r.end(); err != nil {
			return err
		}
		if err := json.NewEncoder(out).Encode(found); err != nil {
			return err
		} else if found.Counts[light.Wrong] > 0 {
			return fmt.Errorf("%d wrong answers: %q", found.Counts[light.Wrong], found.examples)
		} else if !found.Holds {
			break
		}
	}
	return nil
}

// run is the processes of one load.
type run struct {
	options
	mailboxCores    cores
	mailbox         *child.Process
	addr            netip.AddrPort
	devices, relays []*child.Process
	rivals          []*child.Process
}

// leastProcesses keeps each one's connections within the limit on open files.
const leastProcesses = 4

func (r *run) play(ctx context.Context) (*result, error) {
	f, err := r.fleet()
	if err != nil {
		return nil, err
	}
	if err := r.prepare(f); err != nil {
		return nil, err
	}
	start := time.Now().Add(light.LeastWarmUp(f.Light) + 6*time.Second) // in which the mailbox reads its indexes
	for _, p := range r.processes() {
		if err := p.Send(start); err != nil {
			return nil, err
		}
	}
	if err := errors.Join(r.startRivals(start), sleep.For(ctx, time.Until(start))); err != nil {
		return nil, err
	}
	if r.Fault == coldRestart || r.Fault == lostTickets {
		if err := errors.Join(r.restart(), r.mailbox.Send(start)); err != nil {
			return nil, err
		}
	}
	found := &result{Load: r.Load, Cores: r.Cores, Slower: r.Slower, Standing: r.Standing, NoUDP: r.NoUDP, WithoutUDP: r.WithoutUDP, Fault: r.Fault}
	if err := r.watch(ctx, start, found); err != nil {
		return nil, err
	}
	var sum light.Tally
	for _, p := range r.devices {
		var t light.Tally
		if err := p.Receive(&t); err != nil {
			return nil, errors.Join(err, p.Wait())
		}
		sum.Add(&t)
	}
	found.take(&sum)
	return found, nil
}

// prepare starts the processes, and returns when all are ready.
func (r *run) prepare(f *light.Fleet) (err error) {
	var deviceCores cores
	if r.mailboxCores, deviceCores, err = splitCores(r.Cores); err != nil {
		return err
	}
	r.addr = netip.AddrPortFrom(r.host(), 0)
	if err := r.copyStore(f); err != nil {
		return err
	} else if err := r.startMailbox(); err != nil {
		return err
	} else if deviceCores, err = r.startRelays(deviceCores); err != nil {
		return err
	}
	of := max(deviceCores.Count(), leastProcesses)
	for i := range of {
		p, err := deviceCores.start(devicesRole, part{r.options, r.addr, i, of}, 1)
		if err != nil {
			return err
		}
		r.devices = append(r.devices, p)
	}
	for _, p := range r.devices {
		if err := p.Receive(new(bool)); err != nil {
			return errors.Join(err, p.Wait())
		}
	}
	return nil
}

func (r *run) startMailbox() error {
	p, err := r.mailboxCores.start(mailboxRole, post{r.options, r.addr.String()}, r.Cores)
	if err != nil {
		return err
	}
	if r.mailbox = p; p.Receive(&r.addr) != nil {
		return fmt.Errorf("the mailbox did not start: %w", p.Wait())
	}
	return nil
}

func (r *run) restart() (err error) {
	if r.mailbox.Kill(); r.Fault == lostTickets {
		err = os.Remove(filepath.Join(r.runDir(), server.TicketKeysFile))
	} else {
		err = r.chill()
	}
	return errors.Join(err, r.startMailbox())
}

func (r *run) processes() []*child.Process {
	return append(slices.Concat(r.devices, r.relays), r.mailbox)
}

func (r *run) end() {
	for _, p := range append(r.processes(), r.rivals...) {
		if p != nil {
			p.Kill()
		}
	}
}
