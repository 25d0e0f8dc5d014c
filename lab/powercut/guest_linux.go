package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/rpc"
	"os"
	"os/exec"
	"time"

	"golang.org/x/sys/unix"
)

// The guest's ports, in a row.
const (
	relayPort = 7443 + iota
	mailboxPort
	controlPort
)

const readyLine = "powercut: ready"

// Command is one run of keystead in the guest.
type Command struct {
	Dir, Passphrase string
	Args            []string
	Input           []byte
	KillAfter       time.Duration // 0 for never
}

// Result is how a command ended.
type Result struct {
	Code           int // -1 if it was killed
	Output, Errors []byte
}

// Guest is what the host can ask of the emulated machine.
type Guest struct{}

// Run runs keystead.
func (Guest) Run(c Command, r *Result) error {
	passphrase, err := os.CreateTemp("/", "passphrase")
	if err != nil {
		return err
	}
	if _, err := passphrase.WriteString(c.Passphrase); errors.Join(err, passphrase.Close()) != nil {
		return errors.New("cannot write the passphrase")
	}
	ctx := context.Background()
	if c.KillAfter > 0 {
		var cancel func()
		ctx, cancel = context.WithTimeout(ctx, c.KillAfter)
		defer cancel()
	}
	var output, errs bytes.Buffer
	cmd := exec.CommandContext(ctx, "/keystead", c.Args...)
	cmd.Env = []string{"KEYSTEAD_DIR=/data/" + c.Dir, "XDG_STATE_HOME=/data/state", "KEYSTEAD_NETWORK=servers-only", "KEYSTEAD_PASSPHRASE_FILE=" + passphrase.Name()}
	cmd.Stdin, cmd.Stdout, cmd.Stderr = bytes.NewReader(c.Input), &output, &errs
	if err := cmd.Run(); cmd.ProcessState == nil && ctx.Err() == nil {
		return err
	}
	*r = Result{cmd.ProcessState.ExitCode(), output.Bytes(), errs.Bytes()}
	return nil
}

// Serve starts a server, and returns the line that it prints once it listens.
func (Guest) Serve(role string, line *string) error {
	cmd := exec.Command("/keystead-server", role, "--dir", "/data/"+role, "--advertise", "127.0.0.1:1", "--metrics-listen", "")
	cmd.Stderr = os.Stderr
	out, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err == nil {
		_, err = fmt.Fscan(out, line)
	}
	return err
}

// Inode tells one file from its replacement.
func (Guest) Inode(path string, inode *string) error {
	var stat unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &stat)
	*inode = fmt.Sprint(stat.Ino, stat.Btime)
	return err
}

// serveGuest is the machine's init.
func serveGuest() error {
	mount := func(source, target, kind, options string) error {
		return errors.Join(os.MkdirAll(target, 0o700), unix.Mount(source, target, kind, 0, options))
	}
	if err := errors.Join(mount("dev", "/dev", "devtmpfs", ""), mount("proc", "/proc", "proc", "")); err != nil {
		return err
	}
	for _, name := range modules {
		image, err := os.ReadFile(name)
		if err == nil {
			err = unix.InitModule(image, "")
		}
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	// By default ext4 makes up for a missing fsync before a rename.
	if err := errors.Join(mount("/dev/vda", "/data", "ext4", "noauto_da_alloc"), bringUp("lo", 127, 0, 0, 1), bringUp("eth0", 10, 0, 2, 15)); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", fmt.Sprint("10.0.2.15:", controlPort))
	if err = errors.Join(err, rpc.Register(Guest{})); err != nil {
		return err
	}
	fmt.Println(readyLine)
	rpc.Accept(listener)
	return errors.New("the listener failed")
}

func bringUp(name string, address ...byte) error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(socket) //nolint:errcheck // nothing was written
	request, err := unix.NewIfreq(name)
	if err != nil {
		return err
	}
	if err := errors.Join(request.SetInet4Addr(address), unix.IoctlIfreq(socket, unix.SIOCSIFADDR, request)); err != nil {
		return err
	}
	request.SetUint16(unix.IFF_UP)
	return unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, request)
}
