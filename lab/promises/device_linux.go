package promises

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
)

// mode is how a device is used.
type mode int

const (
	noDaemon mode = iota
	locked
	unlocked
)

// commandLimit ends a command that hangs, which then counts as a failure.
const commandLimit = 90 * time.Second

type device struct {
	name    string
	mode    mode
	clients int
	think   time.Duration // a client's mean pause between commands

	w       *world
	vault   string
	disk    string // holds the device's folder and the second copy of its head
	offline bool
	program string   // if not keystead
	extra   []string // environment variables, which override the usual ones
	link    *link    // its own network, if it has one

	gate     sync.Mutex // held to start a process, and by a fault that must keep new ones out
	life     int
	daemon   *process
	mu       sync.Mutex
	commands map[*process]bool
}

func (d *device) folder() string { return filepath.Join(d.disk, "device") }

func (d *device) env(withPassphrase bool) []string {
	env := []string{
		"KEYSTEAD_DIR=" + d.folder(), "XDG_STATE_HOME=" + filepath.Join(d.disk, "state"),
		"KEYSTEAD_NETWORK=servers-only", "KEYSTEAD_NO_PROMPT=1",
	}
	if withPassphrase {
		env = append(env, "KEYSTEAD_PASSPHRASE_FILE="+d.w.passphraseFile())
	}
	return append(env, d.extra...)
}

// do runs and records a command.
func (d *device) do(c call, args ...string) *call { return d.pipe(c, nil, io.Discard, args...) }

// pipe is do with a file's contents as the input, if not nil, and with a copy of the output as it comes.
func (d *device) pipe(c call, file []byte, watch io.Writer, args ...string) *call {
	var stdout, stderr bytes.Buffer
	cmd := d.w.command(cmp.Or(d.program, "keystead"), d.env(c.Op != opPeek), args...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = strings.NewReader(c.Stdin), io.MultiWriter(&stdout, watch), &stderr
	if d.offline {
		isolate(cmd)
	}
	if file != nil {
		cmd.Stdin = bytes.NewReader(file)
	}
	d.gate.Lock()
	c.Vault, c.Device, c.Life, c.Args, c.Start = d.vault, d.name, d.life, args, d.w.now()
	var p *process
	d.link.inside(func() { p = d.w.start(cmd) })
	d.track(func() { d.commands[p] = true })
	d.gate.Unlock()
	hung := time.AfterFunc(commandLimit, p.kill)
	<-p.Done()
	hung.Stop()
	d.track(func() { delete(d.commands, p) })

	c.End, c.Exit, c.Stdout, c.Stderr = d.w.now(), cmd.ProcessState.ExitCode(), stdout.String(), stderr.String()
	d.w.ok(c.digest())
	d.w.record(func(h *history) { h.Calls = append(h.Calls, &c) })
	return &c
}

func (d *device) track(change func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	change()
}

func (d *device) running() (all []*process) {
	d.track(func() { all = slices.Collect(maps.Keys(d.commands)) })
	return all
}

func fileDigest(data []byte) string { return fmt.Sprintf("%x", sha256.Sum256(data)) }

// must runs a command that has to succeed. The run goes on if it does not, so that the record is kept.
func (d *device) must(c call, args ...string) *call {
	c.Op, c.Want = opOther, &expectation{Promise: promiseAvailable, Exits: []int{0}}
	return d.do(c, args...)
}

func (d *device) startDaemon() {
	args := map[mode][]string{locked: {"daemon", "--always-on"}, unlocked: {"daemon", "--unlock"}}[d.mode]
	if args != nil {
		cmd := d.w.command("keystead", d.env(d.mode == unlocked), args...)
		d.link.inside(func() { d.daemon = d.w.serve(d.vault+"/"+d.name, cmd) })
	}
}

// status asks a daemon, or has a device without one do a round.
func (d *device) status() status {
	args := []string{"status", "--json"}
	if d.mode == noDaemon {
		args = []string{"sync", "--json", "--timeout", "3s"}
	}
	s, _ := d.do(call{Op: opStatus}, args...).status()
	return s
}

// freeze stops the whole device until thaw is called.
func (d *device) freeze() (thaw func()) {
	d.gate.Lock()
	all := append(d.running(), d.daemon)
	for _, p := range all {
		p.stop()
	}
	return func() {
		for _, p := range all {
			p.resume()
		}
		d.gate.Unlock()
	}
}

// spare returns a device with no folder yet.
func (w *world) spare(vault, name string) *device {
	disk := filepath.Join(w.dir, fmt.Sprint("spare-", w.serial.Add(1)))
	return &device{w: w, vault: vault, name: name, disk: disk, commands: map[*process]bool{}}
}

// pair makes a vault on the first device and admits the others.
func (w *world) pair(vault, servers string, devices []*device) (paperKey string) {
	for _, d := range devices {
		d.w, d.vault, d.commands = w, vault, map[*process]bool{}
		if d.disk == "" {
			d.disk = filepath.Join(w.dir, "disks", vault+"-"+d.name)
		}
		w.ok(os.MkdirAll(d.disk, 0o700))
	}
	first := devices[0]
	paperKey = first.must(call{}, "init", "--name", first.name, "--servers", servers).Stdout
	w.secret(paperKey)
	for _, d := range devices[1:] {
		first.invite(func(code string) { d.must(call{Stdin: code}, "join", "--name", d.name, "--servers", servers) })
	}
	for _, d := range devices {
		d.startDaemon()
	}
	return paperKey
}

// invite has a newcomer join with this device's code.
func (d *device) invite(join func(code string)) {
	out, in := io.Pipe()
	var invite sync.WaitGroup
	invite.Go(func() {
		d.pipe(call{Op: opOther}, nil, in, "invite", "--yes")
		d.w.ok(in.Close())
	})
	code, _ := bufio.NewReader(out).ReadString('\n') // without one, both commands fail in the record
	invite.Go(func() { _, _ = io.Copy(io.Discard, out) })
	if code != "" {
		d.w.secret(code)
	}
	join(code)
	invite.Wait()
}
