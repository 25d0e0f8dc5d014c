//go:build unix

package upgrade

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/testrun"
	"keystead.example/keystead/lab/rig"
)

// releases are the commits that stored format version 1.
var releases = []string{"72bdadd", "29536ac", "f97c062"}

// gated are the commits that stored version 2: two of protocol 2, and the last of protocol 3.
var gated = []string{"49c67af", "22f47cc", "9a759ccc"}

// programs has, for each release and for today, a function that builds its programs once and returns their folder.
var programs = map[string]func() (string, error){}

const today = "today"

var errNoHistory = errors.New("this checkout lacks the git history")

func TestMain(m *testing.M) {
	dir, err := os.MkdirTemp("", "keystead-upgrade")
	if err != nil {
		panic(err)
	}
	for _, release := range slices.Concat(releases, gated, []string{today}) {
		programs[release] = sync.OnceValues(func() (string, error) { return build(release, filepath.Join(dir, release)) })
	}
	m.Run()
	_ = os.RemoveAll(dir)
}

func build(release, dir string) (string, error) {
	source := ""
	if release != today {
		source = dir + "-source"
		archive, err := exec.Command("git", "-C", "../..", "archive", release).Output()
		if err != nil {
			return "", fmt.Errorf("%w: %w", errNoHistory, err)
		}
		unpack := exec.Command("tar", "-x", "-C", source)
		unpack.Stdin = bytes.NewReader(archive)
		if err := errors.Join(os.Mkdir(source, 0o700), unpack.Run()); err != nil {
			return "", err
		}
	}
	return dir, rig.Build(context.Background(), source, dir, "cmd/keystead", "cmd/keystead-server")
}

// Run by itself, this fills the compiler's cache, so that the other tests need not compile beside any that mind a busy machine.
func TestEachReleaseBuilds(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	for release := range programs {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			(&vault{T: t}).program(release, "keystead")
		})
	}
}

// vault is some devices and their servers, which all start on one earlier release.
type vault struct {
	*testing.T
	dir, release, paperKey string
	stopServers            func()
}

func (v *vault) ok(err error) {
	v.Helper()
	if err != nil {
		v.Fatal(err)
	}
}

func (v *vault) path(name string) string { return filepath.Join(v.dir, name) }

func (v *vault) program(release, name string) string {
	dir, err := programs[release]()
	if errors.Is(err, errNoHistory) {
		v.Skip(err)
	}
	v.ok(err)
	return filepath.Join(dir, name)
}

// newVault has the first device make a vault and pair the others.
func newVault(t *testing.T, release string, names ...string) (*vault, []*device) {
	testrun.Long(t)
	t.Parallel()
	v := &vault{T: t, dir: t.TempDir(), release: release, stopServers: func() {}}
	v.ok(os.WriteFile(v.path("passphrase"), []byte("correct horse"), 0o600))
	v.serve(release)
	devices := []*device{v.device(names[0], release)}
	v.paperKey = devices[0].must("", "init", "--name", names[0], "--servers", v.path("servers/servers.json"), "--servers-only")
	for _, name := range names[1:] {
		devices = append(devices, devices[0].pair(v.device(name, release)))
	}
	rounds(devices...)
	return v, devices
}

// serve replaces the servers with those of a release, on the same ports and stores.
func (v *vault) serve(release string) {
	v.stopServers()
	v.stopServers = rig.Servers(v, v.program(release, "keystead-server"), v.path("servers")).Stop
}

type device struct {
	*vault
	name, release string
	locked        bool
	// unswept says that it has stored a removal, and reached no mailbox since.
	unswept bool
}

func (v *vault) device(name, release string) *device {
	return &device{vault: v, name: name, release: release}
}

func (d *device) upgrade() { d.release = today }

func (d *device) command(args ...string) *exec.Cmd {
	program := d.program(d.release, "keystead")
	ctx, cancel := context.WithTimeout(d.Context(), 2*time.Minute)
	d.Cleanup(cancel)
	cmd := rig.Command(ctx, program, args...)
	home := d.path(d.name)
	cmd.Env = []string{"HOME=" + home, "KEYSTEAD_DIR=" + home + "/vault", "XDG_STATE_HOME=" + home + "/state", "KEYSTEAD_NO_PROMPT=1"}
	if !d.locked {
		cmd.Env = append(cmd.Env, "KEYSTEAD_PASSPHRASE_FILE="+d.path("passphrase"))
	}
	return cmd
}

func (d *device) run(input string, args ...string) (stdout, stderr string, err error) {
	var out, said strings.Builder
	cmd := d.command(args...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = strings.NewReader(input), &out, &said
	err = cmd.Run()
	return out.String(), said.String(), err
}

func (d *device) must(input string, args ...string) string {
	d.Helper()
	out, said, err := d.run(input, args...)
	if err != nil {
		d.Fatalf("%s (%s): %v: %v\n%s", d.name, d.release, args, err, said)
	}
	return out
}

func (d *device) ask(into any, args ...string) {
	d.Helper()
	out, said, _ := d.run("", append(args, "--json")...)
	if err := json.Unmarshal([]byte(out), into); err != nil {
		d.Fatalf("%s (%s): %v: %v\n%s", d.name, d.release, args, err, said)
	}
}

func (d *device) pair(newcomer *device) *device {
	d.Helper()
	invite, code := d.invite()
	newcomer.must(code, "join", "--name", newcomer.name, "--servers", d.path("servers/servers.json"), "--servers-only")
	d.ok(invite.Wait())
	return newcomer
}

// invite returns once the command has shown its code.
func (d *device) invite() (_ *rig.Process, code string) {
	d.Helper()
	p := rig.Background(d, d.command("invite", "--yes", "--servers-only"))
	code, err := p.Line()
	d.ok(err)
	return p, code
}

func (d *device) set(path, value string) { d.Helper(); d.must(value, "set", path) }

func (d *device) purge(path string) { d.Helper(); d.must("", "purge", path, "--yes") }

// sync ignores its result, which says only whether some peer has answered yet.
func (d *device) sync() { _, _, _ = d.run("", "sync", "--servers-only") }

// withoutPassphrase spares the hashing, which is most of what these tests cost.
func (d *device) withoutPassphrase() *device {
	locked := *d
	locked.locked = true
	return &locked
}

// rounds syncs each device three times, and lets it use its passphrase the second time.
func rounds(devices ...*device) {
	for round := range 3 {
		for _, d := range devices {
			if round != 1 {
				d = d.withoutPassphrase()
			}
			d.sync()
		}
	}
}

// carry takes a bundle of everything to another device. Both are locked.
func (d *device) carry(to *device) error {
	d.Helper()
	d.withoutPassphrase().must("", "bundle", "write", "--all", "--force", d.path("bundle"))
	if _, said, err := to.withoutPassphrase().run("", "bundle", "read", d.path("bundle")); err != nil {
		return errors.New(said)
	}
	return nil
}

// status is asked without the passphrase.
func (d *device) status() (s keystead.Status) {
	d.Helper()
	d.withoutPassphrase().ask(&s, "status")
	return s
}

func (d *device) peer(name string) keystead.Device {
	all := d.status().Devices
	return all[slices.IndexFunc(all, func(p keystead.Device) bool { return p.Name == name })]
}

// outdated lists the devices that this one says must be upgraded.
func (d *device) outdated() (names []string) {
	for _, f := range d.status().Warnings {
		if f.Kind == "outdated" {
			names = append(names, f.Devices[0])
		}
	}
	slices.Sort(names)
	return names
}

// passwords returns the password of each record. The export may exit 7 only for the given doubts.
func (d *device) passwords(doubts ...keystead.DoubtReason) map[string]string {
	d.Helper()
	if d.release == gated[2] { // It doubts its vault once it has heard a later release, or of its own removal.
		doubts = append(doubts, keystead.DoubtNewerFormat, keystead.DoubtUnpaired)
	}
	var export struct{ Entries []keystead.Entry }
	out, said, err := d.run("", "export", "--format", "json", "--yes")
	if exit, ok := errors.AsType[*exec.ExitError](err); err != nil && (!ok || exit.ExitCode() != 7 || !strings.Contains(said, "may not be the whole vault")) {
		d.Fatalf("%s (%s): export: %v\n%s", d.name, d.release, err, said)
	}
	if err != nil {
		var status struct{ Doubts keystead.Doubts }
		shown, _, _ := d.run("", "status", "--json") // An alarm changes its exit code.
		d.ok(json.Unmarshal([]byte(shown), &status))
		if len(status.Doubts) == 0 || slices.ContainsFunc(status.Doubts, func(got keystead.Doubt) bool { return !slices.Contains(doubts, got.Reason) }) {
			d.Errorf("%s: the export is short, with the doubts %q", d.name, status.Doubts)
		}
	}
	d.ok(json.Unmarshal([]byte(out), &export))
	passwords := map[string]string{}
	for _, e := range export.Entries {
		passwords[e.Path] = e.Fields["password"]
	}
	return passwords
}

// held lists the passwords that are held.
func (d *device) held() (passwords []string) {
	d.Helper()
	var values []keystead.Value
	d.ask(&values, "held", "--reveal")
	for _, v := range values {
		if v.Field == "password" {
			passwords = append(passwords, v.Value)
		}
	}
	slices.Sort(passwords)
	return passwords
}

// daemon starts the device's, and returns once that answers.
func (d *device) daemon() (stop func()) {
	d.Helper()
	stop = rig.Background(d, d.command("daemon", "--servers-only")).Stop
	d.eventually("the daemon answers", func() bool { _, _, err := d.run("", "unlock"); return err == nil })
	return stop
}

func (v *vault) eventually(what string, holds func() bool) {
	v.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			v.Fatalf("timed out: %s", what)
		}
	}
}
