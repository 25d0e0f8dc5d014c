// Package demo shows Keystead at work on real processes: five devices keep one
// vault identical while some are offline and a relay and a device are killed.
// Every claim that it prints is checked, and a false one is an error.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/lab/child"
	"keystead.example/keystead/lab/host"
	"keystead.example/keystead/lab/workload"
)

const (
	relays, mailboxes = 3, 3
	// patience is how long devices that can reach each other may take to agree.
	patience = 30 * time.Second
)

// Roles must be passed to child.Main by any program that runs the demo.
func Roles() []child.Role { return []child.Role{host.Role, deviceRole} }

type demo struct {
	out     io.Writer
	dir     string
	began   time.Time
	list    []byte
	servers map[string]*child.Process // by address
	want    ledger

	laptop, phone, tablet, desktop, nas *device
	all                                 []*device

	mu       sync.Mutex
	children []*child.Process
	stopped  bool
}

// Run tells the story to out, and leaves no process or file behind.
func Run(ctx context.Context, out io.Writer) (err error) {
	d := &demo{out: out, began: time.Now(), servers: map[string]*child.Process{}}
	if d.dir, err = os.MkdirTemp("", "keystead-demo-"); err != nil {
		return err
	}
	defer func() { d.stop(); err = errors.Join(err, os.RemoveAll(d.dir)) }()
	ctx, cancel := context.WithTimeoutCause(ctx, 4*patience, errors.New("the demo is stuck"))
	defer cancel()
	defer context.AfterFunc(ctx, d.stop)()
	for _, scene := range []func() error{d.startCluster, d.pair, d.editEverywhere, d.editOffline, d.killRelay, d.killDevice, d.reunite, d.audit} {
		if err := scene(); ctx.Err() != nil {
			return context.Cause(ctx)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// own makes sure that p ends with the demo.
func (d *demo) own(p *child.Process) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.children = append(d.children, p); d.stopped {
		p.Kill()
	}
}

func (d *demo) stop() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.stopped = true
	for _, p := range d.children {
		p.Kill()
	}
}

func (d *demo) scene(title string) {
	fmt.Fprintf(d.out, "\n%5.1f s  %s\n", time.Since(d.began).Seconds(), title)
}

func (d *demo) sayf(format string, args ...any) { fmt.Fprintf(d.out, "         "+format+"\n", args...) }

func (d *demo) startCluster() error {
	fmt.Fprintln(d.out, "Keystead demo. Every server and device below is a process of its own, on this machine.")
	d.scene("Start a cluster that nobody has to trust")
	var list serverlist.List
	for i := range relays + mailboxes {
		spec, group := host.Spec{Listen: "127.0.0.1:0", Dir: filepath.Join(d.dir, fmt.Sprint("server-", i))}, &list.Relays
		if spec.Role = workload.Relays; i >= relays {
			spec.Role, group = workload.Mailboxes, &list.Mailboxes
		}
		p, entry, err := host.Start(spec)
		if err != nil {
			return err
		}
		d.own(p)
		d.servers[entry.Addr], *group = p, append(*group, entry)
	}
	d.list = list.Marshal()
	d.sayf("%d relays and %d mailboxes are listening", relays, mailboxes)
	return nil
}

func (d *demo) launch(dev *device) (err error) {
	if dev.Process, err = deviceRole.Start(dev.identity); err == nil {
		d.own(dev.Process)
	}
	return err
}

func (d *demo) pair() error {
	d.scene("Make a vault and pair five devices")
	for _, name := range []string{"laptop", "phone", "tablet", "desktop", "nas"} {
		dev := &device{identity: identity{name, filepath.Join(d.dir, name)}}
		if err := d.launch(dev); err != nil {
			return err
		}
		d.all = append(d.all, dev)
	}
	d.laptop, d.phone, d.tablet, d.desktop, d.nas = d.all[0], d.all[1], d.all[2], d.all[3], d.all[4]
	entries := d.want.seed()
	if _, err := d.laptop.ask(request{Call: "create", Servers: d.list, Entries: entries}); err != nil {
		return err
	}
	if err := d.laptop.do("connect"); err != nil {
		return err
	}
	d.sayf("laptop imported %d records with %d attachments", len(entries), d.want.files)
	for i, newcomer := range d.all[1:] {
		sponsor, began := d.all[i], time.Now()
		invited, err := sponsor.ask(request{Call: "invite"})
		if err != nil {
			return err
		}
		var admission errgroup.Group
		admission.Go(func() error { return sponsor.do("admit") })
		if _, err := newcomer.ask(request{Call: "join", Servers: d.list, Code: invited.Code}); err != nil {
			return err
		}
		if err := admission.Wait(); err != nil {
			return err
		}
		d.sayf("%s joined with a one-time code from %s, and had the whole vault in %s", newcomer.Name, sponsor.Name, since(began))
	}
	_, err := agree(d.all...)
	return err
}

func (d *demo) editEverywhere() error {
	d.scene("Edit on every device")
	for i, dev := range d.all {
		began := time.Now()
		if err := d.want.set(dev, site(i), "password"); err != nil {
			return err
		}
		if _, err := agree(d.all...); err != nil {
			return err
		}
		d.sayf("a new password from %s was on all five disks, and shown as synced, in %s", dev.Name, since(began))
	}
	return nil
}

func (d *demo) editOffline() error {
	d.scene("Take phone and tablet offline, and keep editing")
	err := errors.Join(d.phone.do("disconnect"), d.tablet.do("disconnect"),
		d.want.set(d.phone, "bank", "password"), d.want.set(d.tablet, "bank", "password"),
		d.want.set(d.phone, "email", "username"), d.want.set(d.laptop, "email", "password"),
		d.want.attach(d.tablet, "email", "recovery-codes.pdf", 600<<10))
	if err != nil {
		return err
	}
	d.sayf(`both changed the password of "bank"; phone, tablet and laptop each changed another part of "email"`)
	return errors.Join(d.showLocalOnly(d.phone, 2), d.showLocalOnly(d.tablet, 2))
}

func (d *demo) showLocalOnly(dev *device, want int) error {
	status, err := dev.status()
	if err != nil {
		return err
	}
	if status.LocalOnly != want {
		return fmt.Errorf("%s shows %d edits as local-only, and should show %d", dev.Name, status.LocalOnly, want)
	}
	d.sayf("%s shows its %d edits as local-only", dev.Name, want)
	return nil
}

func (d *demo) killRelay() error {
	d.scene("Kill a relay that the vault is using")
	status, err := d.laptop.status()
	if err != nil {
		return err
	}
	i := slices.IndexFunc(status.Paths, func(p keystead.PathInfo) bool { return p.Role == "relay" && p.Up })
	if i < 0 {
		return errors.New("laptop is not using any relay")
	}
	d.servers[status.Paths[i].Addr].Kill()
	began := time.Now()
	if err := d.want.set(d.nas, site(10), "password"); err != nil {
		return err
	}
	if _, err := agree(d.laptop, d.desktop, d.nas); err != nil {
		return err
	}
	d.sayf("%s is gone; the next edit reached the other online devices in %s", status.Paths[i].Addr, since(began))
	return nil
}

func (d *demo) killDevice() error {
	const edits = 10
	d.scene("Kill desktop just after it saves edits that nobody else has")
	if err := d.desktop.do("disconnect"); err != nil {
		return err
	}
	for i := range edits {
		if err := d.want.set(d.desktop, fmt.Sprint("new/account-", i), "password"); err != nil {
			return err
		}
	}
	d.desktop.Kill()
	if err := errors.Join(d.want.set(d.laptop, site(11), "password"), d.launch(d.desktop)); err != nil {
		return err
	}
	if err := d.desktop.do("open"); err != nil {
		return err
	}
	d.sayf("desktop has started again from its disk")
	return d.showLocalOnly(d.desktop, edits)
}

func (d *demo) reunite() error {
	d.scene("Bring everyone back")
	began := time.Now()
	if err := errors.Join(d.phone.do("connect"), d.tablet.do("connect"), d.desktop.do("connect")); err != nil {
		return err
	}
	status, err := agree(d.all...)
	if err != nil {
		return err
	}
	d.sayf("all five reached one head in %s: %.16s (%s)", since(began), status.Head, status.Fingerprint)
	return nil
}

func (d *demo) audit() error {
	d.scene("Read every device's vault back")
	diverged := 0
	for _, dev := range d.all {
		got, err := dev.ask(request{Call: "export"})
		if err != nil {
			return err
		}
		if err := d.want.check(got.Entries, got.Conflicts); err != nil {
			return fmt.Errorf("%s: %w", dev.Name, err)
		}
		if i := slices.IndexFunc(got.Findings, func(f keystead.Finding) bool { return f.Severity == "alarm" }); i >= 0 {
			return fmt.Errorf("%s raised a false alarm: %s", dev.Name, got.Findings[i].What)
		}
		if slices.ContainsFunc(got.Findings, func(f keystead.Finding) bool { return f.Kind == "diverged" }) {
			diverged++
		}
	}
	if diverged < 2 {
		return errors.New("histories diverged, and no two devices flagged it")
	}
	d.sayf("each holds all %d records and %d attachments, byte for byte", len(d.want.records), d.want.files)
	d.sayf(`"email" has all three changes; "bank" keeps both passwords as a conflict for the owner`)
	d.sayf("%d devices flagged that histories had diverged, and none raised an alarm", diverged)
	fmt.Fprintf(d.out, "\nOne head, and none of %d edits lost.\n", d.want.edits)
	return nil
}

// agree waits until the devices have one head, all attachments, and no local-only edit.
func agree(devices ...*device) (keystead.Status, error) {
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(500 * time.Microsecond) {
		var last keystead.Status
		same := true
		for i := 0; same && i < len(devices); i++ {
			status, err := devices[i].status()
			if err != nil {
				return status, err
			}
			same, last = status.LocalOnly+status.MissingChunks == 0 && (i == 0 || status.Head == last.Head), status
		}
		if same {
			return last, nil
		}
	}
	err := fmt.Errorf("the devices did not agree within %v", patience)
	for _, dev := range devices {
		s, _ := dev.status() // it answered a moment ago
		err = fmt.Errorf("%w\n%s: head %.16s, %d local-only, %d chunks missing", err, dev.Name, s.Head, s.LocalOnly, s.MissingChunks)
	}
	return keystead.Status{}, err
}

func since(t time.Time) string { return fmt.Sprintf("%.0f ms", time.Since(t).Seconds()*1000) }
