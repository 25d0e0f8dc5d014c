//go:build unix

package cli_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"keystead.example/keystead/internal/app/cli"
	"keystead.example/keystead/internal/labhook"
	"keystead.example/keystead/internal/server/servercmd"
	"keystead.example/keystead/internal/testrun"
	"keystead.example/keystead/lab/rig"
)

// patience bounds every wait. It is the time within which devices promise to converge.
const patience = 30 * time.Second

func TestMain(m *testing.M) {
	testscript.Main(m, map[string]func(){
		"keystead": func() {
			os.Exit(cli.Main(labhook.With(context.Background(), &labhook.Hooks{CheapKDF: true})))
		},
		"keystead-server": func() { os.Exit(servercmd.Main()) },
	})
}

// TestScripts runs the transcripts in testdata. Besides testscript's own
// commands they use these, in which each DEVICE has its own disk, $WORK/DEVICE:
//
//	on DEVICE [!CODE] ARG... [<LINE]...  run keystead with those lines as stdin (or <<FILE), expecting CODE or 0
//	eventually REGEXP on ...             repeat it until its stdout matches
//	start NAME on ...                    run it in the background, into NAME.out and NAME.err
//	signal NAME TERM|KILL|INT|STOP|CONT
//	await NAME [CODE]                    wait for it to exit; -1 is death by a signal
//	until REGEXP FILE                    wait for the file to match
//	cluster                              start real relays and mailboxes, as "cluster"
//	daemon DEVICE ARG...                 start its daemon, as DEVICE
//	pair SPONSOR DEVICE...               invite and join
//	carry FROM DEVICE...                 write a bundle, and have the others read it
//	doubts DEVICE REASON...              require exactly these doubts
//	capture VAR REGEXP                   keep the first group from the last stdout
//	address VAR                          pick an address on loopback that stays free
//	tmpfs DIR SIZE                       mount a small disk, where the condition [mount] holds
func TestScripts(t *testing.T) {
	if signal.Ignored(syscall.SIGHUP) { // as under nohup. The commands would inherit that, but not a handler.
		signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP)
	}
	files, err := filepath.Glob("testdata/*.txt")
	if err != nil {
		t.Fatal(err)
	}
	testscript.Run(t, testscript.Params{
		Files:               slices.DeleteFunc(files, func(file string) bool { return !testrun.Includes(file) }),
		RequireExplicitExec: true,
		Condition: func(name string) (bool, error) {
			if name != "mount" {
				return false, fmt.Errorf("unknown condition %q", name)
			}
			dir := t.TempDir()
			return mountTmpfs(dir, "1m") == nil && exec.Command("umount", dir).Run() == nil, nil
		},
		Setup: setUp,
		Cmds: commands(map[string]func(*lab, []string){
			"on": (*lab).on, "eventually": (*lab).eventually, "start": (*lab).start, "signal": (*lab).signal,
			"await": (*lab).await, "until": (*lab).until, "cluster": (*lab).cluster, "daemon": (*lab).daemon,
			"pair": (*lab).pair, "capture": (*lab).capture, "address": (*lab).address, "tmpfs": (*lab).tmpfs,
			"carry": (*lab).carry, "doubts": (*lab).doubts,
		}),
	})
}

func setUp(env *testscript.Env) error {
	l := &lab{running: map[string]*process{}}
	env.Values[labKey{}] = l
	env.Defer(l.close)
	passphrase := filepath.Join(env.WorkDir, "passphrase")
	env.Setenv("KEYSTEAD_PASSPHRASE_FILE", passphrase)
	env.Setenv("KEYSTEAD_NETWORK", "servers-only")
	env.Setenv("XDG_RUNTIME_DIR", env.Getenv("TMPDIR"))
	return os.WriteFile(passphrase, []byte("correct horse\n"), 0o600)
}

type labKey struct{}

// lab is the processes and mounts of one script.
type lab struct {
	*testscript.TestScript
	running map[string]*process
	mounts  []string
}

type process struct {
	*exec.Cmd
	exited chan struct{}
}

func commands(methods map[string]func(*lab, []string)) map[string]func(*testscript.TestScript, bool, []string) {
	cmds := map[string]func(*testscript.TestScript, bool, []string){}
	for name, method := range methods {
		cmds[name] = func(ts *testscript.TestScript, negated bool, args []string) {
			if negated {
				ts.Fatalf("%s cannot be negated", name)
			}
			l := ts.Value(labKey{}).(*lab)
			l.TestScript = ts
			method(l, args)
		}
	}
	return cmds
}

func (l *lab) close() {
	for _, p := range l.running {
		_ = syscall.Kill(-p.Process.Pid, syscall.SIGKILL) // its own group, so a cluster's servers too
		<-p.exited
	}
	for _, dir := range l.mounts {
		_ = exec.Command("umount", dir).Run()
	}
}

// program prepares a process in a session of its own, so that it has no terminal to prompt on.
func (l *lab) program(name string, args ...string) *exec.Cmd {
	cmd := exec.Command(name, args...)
	cmd.Dir, cmd.SysProcAttr = l.MkAbs("."), &syscall.SysProcAttr{Setsid: true}
	for _, name := range []string{
		"PATH", "HOME", "TMPDIR", "XDG_RUNTIME_DIR", "EDITOR", "DISPLAY", "WAYLAND_DISPLAY", "GOCOVERDIR", "GORACE",
		"KEYSTEAD_PASSPHRASE_FILE", "KEYSTEAD_NETWORK",
	} {
		cmd.Env = append(cmd.Env, name+"="+l.Getenv(name))
	}
	return cmd
}

// keystead prepares the process that the arguments of "on" describe.
func (l *lab) keystead(args []string) (cmd *exec.Cmd, wantCode int) {
	disk, args := l.MkAbs(args[0]), args[1:]
	if code, ok := strings.CutPrefix(args[0], "!"); ok {
		wantCode, _ = strconv.Atoi(code)
		args = args[1:]
	}
	cmd = l.program("keystead")
	var stdin string
	for _, arg := range args {
		if file, ok := strings.CutPrefix(arg, "<<"); ok {
			stdin += l.ReadFile(file)
		} else if line, ok := strings.CutPrefix(arg, "<"); ok {
			stdin += line + "\n"
		} else {
			cmd.Args = append(cmd.Args, arg)
		}
	}
	cmd.Stdin = strings.NewReader(stdin)
	cmd.Env = append(cmd.Env, "KEYSTEAD_DIR="+filepath.Join(disk, "vault"), "XDG_STATE_HOME="+filepath.Join(disk, "state"))
	return cmd, wantCode
}

func (l *lab) run(args []string) (stdout, stderr string, err error) {
	cmd, want := l.keystead(args)
	var out, errOut strings.Builder
	cmd.Stdout, cmd.Stderr = &out, &errOut
	l.Check(cmd.Start())
	timer := time.AfterFunc(2*patience, func() { _ = cmd.Process.Signal(syscall.SIGQUIT) })
	defer timer.Stop()
	_ = cmd.Wait() // judged by its code
	if got := cmd.ProcessState.ExitCode(); got != want {
		err = fmt.Errorf("exit code %d, want %d", got, want)
	}
	return out.String(), errOut.String(), err
}

func (l *lab) show(stdout, stderr string, err error) {
	if err != nil {
		l.Fatalf("%v\n[stdout]\n%s\n[stderr]\n%s", err, stdout, stderr)
	}
	_, _ = io.WriteString(l.Stdout(), stdout)
	_, _ = io.WriteString(l.Stderr(), stderr)
}

func (l *lab) on(args []string) { l.show(l.run(args)) }

func poll(done func() bool) bool {
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		if done() {
			return true
		}
	}
	return false
}

func pattern(text string) *regexp.Regexp { return regexp.MustCompile("(?m)" + text) }

func (l *lab) eventually(args []string) {
	var stdout, stderr string
	var err error
	if !poll(func() bool {
		stdout, stderr, err = l.run(args[2:])
		return err == nil && pattern(args[0]).MatchString(stdout)
	}) {
		err = errors.Join(err, errors.New("no match in time"))
	}
	l.show(stdout, stderr, err)
}

func (l *lab) until(args []string) {
	var data []byte
	if !poll(func() bool {
		data, _ = os.ReadFile(l.MkAbs(args[1])) // it may not exist yet
		return pattern(args[0]).Match(data)
	}) {
		for name := range l.running {
			l.Logf("[%s.err]\n%s", name, l.ReadFile(name+".err"))
		}
		l.Fatalf("no match in time; %s holds:\n%s", args[1], data)
	}
}

func (l *lab) background(name string, cmd *exec.Cmd) {
	if l.running[name] != nil {
		l.Fatalf("%s is already running", name)
	}
	for suffix, w := range map[string]*io.Writer{".out": &cmd.Stdout, ".err": &cmd.Stderr} {
		f, err := os.Create(l.MkAbs(name + suffix))
		l.Check(err)
		defer f.Close()
		*w = f
	}
	l.Check(cmd.Start())
	p := &process{cmd, make(chan struct{})}
	l.running[name] = p
	go func() {
		_ = cmd.Wait() // judged by await
		close(p.exited)
	}()
}

func (l *lab) start(args []string) {
	cmd, _ := l.keystead(args[2:])
	l.background(args[0], cmd)
}

func (l *lab) signal(args []string) {
	signals := map[string]syscall.Signal{
		"TERM": syscall.SIGTERM, "KILL": syscall.SIGKILL, "INT": syscall.SIGINT, "STOP": syscall.SIGSTOP, "CONT": syscall.SIGCONT,
	}
	l.Check(syscall.Kill(-l.running[args[0]].Process.Pid, signals[args[1]]))
}

func (l *lab) await(args []string) {
	name, want := args[0], append(args, "0")[1]
	p := l.running[name]
	var err error
	select {
	case <-p.exited:
		delete(l.running, name)
		if got := strconv.Itoa(p.ProcessState.ExitCode()); got != want {
			err = fmt.Errorf("%s: exit code %s, want %s", name, got, want)
		}
	case <-time.After(patience):
		err = fmt.Errorf("%s is still running", name)
	}
	l.show(l.ReadFile(name+".out"), l.ReadFile(name+".err"), err)
}

func (l *lab) cluster([]string) {
	_ = os.Remove(l.MkAbs("servers/servers.json")) // its return says that all are listening
	l.Check(rig.PlaceCluster(l.MkAbs("servers"), 2, 3))
	l.background("cluster", l.program("keystead-server", "cluster", "--relays", "2", "--mailboxes", "3", "--dir", "servers"))
	l.until([]string{"mailboxes", "servers/servers.json"})
	l.Setenv("SERVERS", l.MkAbs("servers/servers.json"))
}

func (l *lab) daemon(args []string) {
	name := filepath.Base(args[0])
	l.start(append([]string{name, "on", args[0], "daemon"}, args[1:]...))
	l.until([]string{"msg=ready", name + ".err"})
}

func (l *lab) pair(args []string) {
	for _, name := range args[1:] {
		l.start([]string{"invite", "on", args[0], "invite", "--yes"})
		l.until([]string{`\n`, "invite.out"})
		l.on([]string{name, "join", "--name", name, "--servers", l.Getenv("SERVERS"), "<<invite.out"})
		l.await([]string{"invite"})
	}
}

func (l *lab) carry(args []string) {
	l.on([]string{args[0], "bundle", "write", "carried.bundle", "--force"})
	for _, name := range args[1:] {
		l.on([]string{name, "bundle", "read", "carried.bundle"})
	}
}

func (l *lab) doubts(args []string) {
	stdout, _, _ := l.run([]string{args[0], "status", "--json"}) // An alarm changes its exit code.
	var status struct{ Doubts []struct{ Reason string } }
	l.Check(json.Unmarshal([]byte(stdout), &status))
	if !slices.EqualFunc(status.Doubts, args[1:], func(d struct{ Reason string }, want string) bool { return d.Reason == want }) {
		l.Fatalf("the doubts are %v", status.Doubts)
	}
}

func (l *lab) capture(args []string) {
	match := pattern(args[1]).FindStringSubmatch(l.ReadFile("stdout"))
	if match == nil {
		l.Fatalf("no match for %s", args[1])
	}
	l.Setenv(args[0], match[1])
}

func (l *lab) address(args []string) { l.Setenv(args[0], rig.OwnAddress().String()) }

func (l *lab) tmpfs(args []string) {
	dir := l.MkAbs(args[0])
	l.Check(os.MkdirAll(dir, 0o700))
	l.Check(mountTmpfs(dir, args[1]))
	l.mounts = append(l.mounts, dir)
}

func mountTmpfs(dir, size string) error {
	return exec.Command("mount", "-t", "tmpfs", "-o", "size="+size, "tmpfs", dir).Run()
}
