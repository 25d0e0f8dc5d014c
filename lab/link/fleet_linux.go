package link

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"keystead.example/keystead"
	"keystead.example/keystead/lab/link/probe"
	"keystead.example/keystead/lab/person"
	"keystead.example/keystead/lab/rig"
	"keystead.example/keystead/lab/uplink"
)

// The first two devices. Only the phone is behind the link.
const laptop, phone = 0, 1

// The first ports of each role.
const relayPort, mailboxPort = 7000, 7100

// fleet is real servers and one vault's folders.
type fleet struct {
	*world
	servers map[uint16]*rig.Process
	relays  []uint16
}

// found starts the servers, and makes the laptop's vault.
func (w *world) found() *fleet {
	f := &fleet{world: w, servers: map[uint16]*rig.Process{}}
	check(os.WriteFile(w.path("passphrase"), []byte(probe.Passphrase), 0o600))
	relays, mailboxes := uint16(2), uint16(3)
	if w.eleven {
		relays, mailboxes = 5, 6
	}
	list := func(port uint16) {
		must(rig.Output(w.command(false, w.program("keystead-server"), "list", "add", w.path("servers.json"), role(port)), f.serve(port)))
	}
	for i := range relays {
		f.relays = append(f.relays, relayPort+i)
		list(relayPort + i)
	}
	for i := range mailboxes {
		list(mailboxPort + i)
	}
	f.keystead(laptop, "", "init", "--name", "device0", "--servers", w.path("servers.json"))
	f.importAll(person.Many(w.records, w.owner.Add))
	return f
}

func (w *world) program(name string) string { return filepath.Join(w.bin, name) }

func role(port uint16) string {
	if port < mailboxPort {
		return "relay"
	}
	return "mailbox"
}

// serve starts a server, and returns its line for the list.
func (f *fleet) serve(port uint16) string {
	f.servers[port] = must(rig.StartReading(f.command(false, f.program("keystead-server"), role(port),
		"--dir", f.path("server", port), "--listen", fmt.Sprint(uplink.Far, ":", port), "--operator", fmt.Sprint("operator", port))))
	return must(f.servers[port].Line())
}

func (f *fleet) deviceCommand(i int, program string, args ...string) *exec.Cmd {
	cmd := f.command(i == phone, f.program(program), args...)
	network := "servers-only"
	if f.tcpOnly {
		network, cmd.Env = network+",tcp-only", append(cmd.Env, "PROBE_TCP_ONLY=1")
	}
	if f.keep {
		cmd.Env = append(cmd.Env, "PROBE_LOG=1")
	}
	cmd.Env = append(cmd.Env, "HOME="+f.dir, "KEYSTEAD_DIR="+f.path("device", i), "XDG_STATE_HOME="+f.path("state", i),
		"KEYSTEAD_NETWORK="+network, "KEYSTEAD_NO_PROMPT=1", "KEYSTEAD_PASSPHRASE_FILE="+f.path("passphrase"))
	return cmd
}

// keystead runs the command on a device.
func (f *fleet) keystead(i int, stdin string, args ...string) {
	must(rig.Output(f.deviceCommand(i, "keystead", args...), stdin))
}

// importAll imports on the laptop, which must not be running.
func (f *fleet) importAll(logins []person.Change) {
	var text strings.Builder
	check(person.WriteCSV(&text, logins))
	check(os.WriteFile(f.path("export.csv"), []byte(text.String()), 0o600))
	f.keystead(laptop, "", "import", f.path("export.csv"))
}

// pair adds device i, and returns the time from the newcomer's launch until it holds the whole vault.
func (f *fleet) pair(sponsor *device, i int) (s sample) {
	code := sponsor.do("invite").Text
	sponsor.send(probe.Request{Op: "admit"})
	s.from = time.Now()
	f.keystead(i, code+"\n", "join", "--name", fmt.Sprint("device", f.random.Uint32()))
	s.to = time.Now()
	sponsor.reply("admit")
	return s
}

// visit syncs a device once, and ends it.
func (f *fleet) visit(i int) {
	d := f.launch(i)
	d.do("open")
	d.do("sync")
	d.end()
}

// verify fails unless a device that is not running has exactly the owner's passwords.
func (f *fleet) verify(i int) {
	d := f.launch(i)
	d.do("open")
	d.do("unlock")
	if !maps.Equal(d.do("passwords").Passwords, f.owner.Passwords()) {
		check(fmt.Errorf("device %d has wrong passwords", i))
	}
	d.end()
}

// device is a running probe.
type device struct {
	*rig.Process
	requests *json.Encoder
	input    *os.File
	early    map[string]probe.Reply
}

func (f *fleet) launch(i int) *device {
	theirs, ours, err := os.Pipe()
	check(err)
	defer theirs.Close()
	log := must(os.OpenFile(f.path("device", i, ".log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600))
	defer log.Close()
	cmd := f.deviceCommand(i, "keystead-probe")
	cmd.Stdin, cmd.Stderr = theirs, log
	return &device{must(rig.StartReading(cmd)), json.NewEncoder(ours), ours, map[string]probe.Reply{}}
}

// online launches a device that is unlocked and stays connected.
func (f *fleet) online(i int) *device {
	d := f.launch(i)
	d.do("open")
	d.do("unlock")
	d.do("connect")
	return d
}

func (d *device) send(q probe.Request) { check(d.requests.Encode(q)) }

// reply waits for the answer to the operation that was sent.
func (d *device) reply(op string) probe.Reply {
	for {
		r, ok := d.early[op]
		if ok {
			if delete(d.early, op); r.Err != "" {
				check(errors.New(op + ": " + r.Err))
			}
			return r
		}
		check(json.Unmarshal([]byte(must(d.Line())), &r))
		d.early[r.Op] = r
	}
}

func (d *device) call(q probe.Request) probe.Reply {
	d.send(q)
	return d.reply(q.Op)
}

func (d *device) do(op string) probe.Reply { return d.call(probe.Request{Op: op}) }

// put saves each change as an edit of its own.
func (d *device) put(pause time.Duration, changes ...person.Change) probe.Reply {
	q := probe.Request{Op: "put", Pause: pause}
	for _, c := range changes {
		q.Changes = append(q.Changes, keystead.Change{Path: c.Path, Set: c.Set})
	}
	return d.call(q)
}

func (d *device) expect(c person.Change) {
	d.send(probe.Request{Op: "await-password", Path: c.Path, Text: c.Set["password"]})
}

// usage is what a process has taken so far.
type usage struct {
	cpu     time.Duration
	peakMiB uint64
}

// usage adds up the scheduler's count for each thread, since the process's own is in steps of 10 ms.
func (d *device) usage() (u usage) {
	for _, thread := range must(procfs.AllThreads(d.Pid())) {
		stat, _ := thread.Schedstat() // A thread that has just ended counts for nothing.
		u.cpu += time.Duration(stat.RunningNanoseconds)
	}
	u.peakMiB = must(must(procfs.NewProc(d.Pid())).NewStatus()).VmHWM >> 20
	return u
}

// end closes the vault, and returns what the process had used by then.
func (d *device) end() usage {
	d.do("close")
	u := d.usage()
	check(errors.Join(d.input.Close(), d.Wait()))
	return u
}
