package cli_test

import (
	"bufio"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/godbus/dbus/v5"
)

const (
	logind     = "org.freedesktop.login1"
	logindPath = "/org/freedesktop/login1"
)

// desk is a daemon on two real buses, both the test's own. The test plays the screensaver and logind.
type desk struct {
	*testing.T
	env             []string
	session, system *dbus.Conn
	systemAddress   string
	endSession      func()
	log             chan string
	// inhibitors has the reading end of each that logind has given out.
	inhibitors chan *os.File
}

func (d *desk) ok(err error) {
	d.Helper()
	if err != nil {
		d.Fatal(err)
	}
}

// start runs a program until stop or the test's end, and returns its output.
func (d *desk) start(cmd *exec.Cmd, pipe func() (io.ReadCloser, error)) (lines *bufio.Scanner, stop func()) {
	out, err := pipe()
	d.ok(errors.Join(err, cmd.Start()))
	stop = func() {
		_ = cmd.Process.Signal(syscall.SIGTERM)
		_ = cmd.Wait()
	}
	d.Cleanup(stop)
	return bufio.NewScanner(out), stop
}

func (d *desk) bus() (address string, stop func()) {
	dir := d.TempDir()
	config := `<busconfig><listen>unix:abstract=` + dir + `</listen><auth>EXTERNAL</auth>
		<policy context="default"><allow send_destination="*"/><allow receive_sender="*"/><allow own="*"/></policy></busconfig>`
	d.ok(os.WriteFile(filepath.Join(dir, "bus.conf"), []byte(config), 0o600))
	cmd := exec.Command("dbus-daemon", "--nofork", "--print-address", "--config-file", filepath.Join(dir, "bus.conf"))
	lines, stop := d.start(cmd, cmd.StdoutPipe)
	if !lines.Scan() {
		d.Fatal("the bus has not started")
	}
	return lines.Text(), stop
}

func (d *desk) connect(address string) *dbus.Conn {
	conn, err := dbus.Connect(address, dbus.WithContext(d.Context()))
	d.ok(err)
	return conn
}

func (d *desk) keystead(args ...string) *exec.Cmd {
	cmd := exec.Command("keystead", args...)
	cmd.Env = d.env
	return cmd
}

func newDesk(t *testing.T, settings ...string) *desk {
	if _, err := exec.LookPath("dbus-daemon"); err != nil {
		t.Skip(err)
	}
	t.Parallel()
	d := &desk{T: t, log: make(chan string, 100), inhibitors: make(chan *os.File, 4)}
	var sessionAddress string
	sessionAddress, d.endSession = d.bus()
	d.systemAddress, _ = d.bus()
	d.session, d.system = d.connect(sessionAddress), d.connect(d.systemAddress)
	d.playLogind()

	home := t.TempDir()
	d.ok(os.WriteFile(home+"/passphrase", []byte("correct horse\n"), 0o600))
	d.env = []string{
		"PATH=" + os.Getenv("PATH"), "HOME=" + home, "KEYSTEAD_PASSPHRASE_FILE=" + home + "/passphrase", "KEYSTEAD_NETWORK=servers-only",
		"DBUS_SESSION_BUS_ADDRESS=" + sessionAddress, "DBUS_SYSTEM_BUS_ADDRESS=" + d.systemAddress,
	}
	d.ok(d.keystead("init", "--name", "laptop").Run())
	for _, name := range settings {
		d.ok(d.keystead("config", "set", name, "true").Run())
	}
	daemon := d.keystead("daemon", "--unlock")
	lines, _ := d.start(daemon, daemon.StderrPipe)
	go func() {
		for lines.Scan() {
			d.log <- lines.Text()
		}
	}()
	return d
}

type listedSession struct {
	ID         string
	UID        uint32
	User, Seat string
	Path       dbus.ObjectPath
}

// announce tells of a session that is new, or has been removed.
func (d *desk) announce(what string, session dbus.ObjectPath) error {
	return d.system.Emit(logindPath, logind+".Manager.Session"+what, "1", logindPath+session)
}

func (d *desk) playLogind() {
	_, err := d.system.RequestName(logind, 0)
	d.ok(err)
	d.ok(d.system.ExportMethodTable(map[string]any{"Inhibit": func(what, _, _, mode string) (dbus.UnixFD, *dbus.Error) {
		r, w, err := os.Pipe()
		if err != nil || what != "sleep" || mode != "delay" {
			return 0, dbus.MakeFailedError(os.ErrInvalid)
		}
		d.inhibitors <- r
		d.inhibitors <- w
		return dbus.UnixFD(w.Fd()), nil
	}, "ListSessions": func() ([]listedSession, *dbus.Error) {
		return []listedSession{{Path: logindPath + "/session/ours"}, {Path: logindPath + "/session/theirs"}, {Path: logindPath + "/session/ssh"}}, nil
	}}, logindPath, logind+".Manager"))
	type user struct {
		ID   uint32
		Path dbus.ObjectPath
	}
	own := os.Getuid()
	for session, id := range map[dbus.ObjectPath]int{"/session/ours": own, "/session/next": own, "/session/ssh": own, "/session/theirs": own + 1} {
		get := func(_, name string) (dbus.Variant, *dbus.Error) {
			known := map[string]any{"User": user{uint32(id), "/user"}, "Type": "wayland", "State": "active"}
			if session == "/session/ssh" {
				known["Type"] = "tty"
			}
			return dbus.MakeVariant(known[name]), nil
		}
		d.ok(d.system.ExportMethodTable(map[string]any{"Get": get}, logindPath+session, "org.freedesktop.DBus.Properties"))
	}
}

// logs waits for lines with each of some texts, in any order, and returns all that it has read.
func (d *desk) logs(texts ...string) (read string) {
	d.Helper()
	for _, text := range texts {
		for !strings.Contains(read, text) {
			select {
			case line := <-d.log:
				read += line + "\n"
			case <-time.After(patience):
				d.Fatalf("the daemon has not logged %q, but:\n%s", text, read)
			}
		}
	}
	return read
}

func (d *desk) watches() { d.logs("msg=ready", "will lock with the screen", "will lock on sleep") }

// isLocked tries a read that has no passphrase.
func (d *desk) isLocked() bool {
	ls := d.keystead("ls")
	ls.Env = append(ls.Env[:len(ls.Env):len(ls.Env)], "KEYSTEAD_PASSPHRASE_FILE=", "KEYSTEAD_NO_PROMPT=1")
	err := ls.Run()
	if err != nil && ls.ProcessState.ExitCode() != 3 {
		d.Fatal(err)
	}
	return err != nil
}

func (d *desk) locksBy(what string, event func() error) {
	d.Helper()
	if d.ok(d.keystead("unlock").Run()); d.isLocked() {
		d.Fatalf("it is locked before %s", what)
	}
	d.ok(event())
	if d.logs("msg=locked"); !d.isLocked() {
		d.Errorf("it is unlocked after %s", what)
	}
}

func (d *desk) hint(session dbus.ObjectPath, locked bool) error {
	return d.system.Emit(logindPath+session, "org.freedesktop.DBus.Properties.PropertiesChanged",
		logind+".Session", map[string]dbus.Variant{"LockedHint": dbus.MakeVariant(locked)}, []string{})
}

func (d *desk) sleep(begins bool) error {
	return d.system.Emit(logindPath, logind+".Manager.PrepareForSleep", begins)
}

func (d *desk) inhibitor() *os.File {
	select {
	case f := <-d.inhibitors:
		return f
	case <-time.After(patience):
		d.Fatal("the daemon has not asked to delay sleep")
		return nil
	}
}

func TestTheVaultLocksWithTheScreen(t *testing.T) {
	d := newDesk(t)
	d.watches()
	for _, name := range []string{"org.freedesktop.ScreenSaver", "org.gnome.ScreenSaver"} {
		d.locksBy(name, func() error { return d.session.Emit("/ScreenSaver", name+".ActiveChanged", true) })
	}
	d.locksBy("logind's order", func() error { return d.system.Emit(logindPath+"/session/ours", logind+".Session.Lock") })
	d.locksBy("logind's hint", func() error { return d.hint("/session/ours", true) })
	d.locksBy("a logout", func() error { return d.announce("Removed", "/session/ours") })
	d.locksBy("the next one", func() error {
		return errors.Join(d.announce("New", "/session/next"), d.announce("Removed", "/session/next"))
	})
	d.locksBy("the session's end", func() error { d.endSession(); return nil })
}

func TestSleepWaitsUntilTheVaultIsLocked(t *testing.T) {
	d := newDesk(t)
	d.watches()
	for range 2 {
		d.ok(d.keystead("unlock").Run())
		r, w := d.inhibitor(), d.inhibitor()
		d.ok(d.sleep(true))
		d.logs("msg=locked") // The daemon has its copy by now.
		d.ok(errors.Join(w.Close(), r.SetReadDeadline(time.Now().Add(patience))))
		if _, err := r.Read(make([]byte, 1)); !errors.Is(err, io.EOF) || !d.isLocked() {
			t.Fatalf("sleep still waits, or the vault is unlocked: %v", err)
		}
		d.ok(errors.Join(r.Close(), d.sleep(false)))
	}
}

func TestWhatDoesNotLockTheVault(t *testing.T) {
	d := newDesk(t)
	d.watches()
	d.inhibitor()
	d.inhibitor()
	d.ok(errors.Join(
		d.session.Emit("/ScreenSaver", "org.gnome.ScreenSaver.ActiveChanged", false),
		d.session.Emit("/Player", "org.example.Player.ActiveChanged", true),
		d.connect(d.systemAddress).Emit(logindPath, logind+".Manager.PrepareForSleep", true),
		d.system.Emit(logindPath+"/session/theirs", logind+".Session.Lock"),
		d.announce("Removed", "/session/theirs"), d.announce("Removed", "/session/ssh"),
		d.hint("/session/theirs", true), d.hint("/session/ours", false), d.sleep(false)))
	if d.inhibitor(); d.isLocked() { // It asks again on waking, so it has heard all that logind sent.
		t.Error("it is locked")
	}
}

func TestIgnoreScreenLock(t *testing.T) {
	d := newDesk(t, "ignore-screen-lock")
	read := d.logs("msg=ready")
	d.ok(errors.Join(d.session.Emit("/ScreenSaver", "org.gnome.ScreenSaver.ActiveChanged", true), d.sleep(true)))
	if d.isLocked() || len(d.inhibitors) > 0 || strings.Contains(read, "will lock") {
		t.Errorf("it has locked, or would:\n%s", read)
	}
}
