package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/rpc"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

// modules are those of Debian 12's cloud kernel that the guest needs, in the order of loading.
var modules = []string{
	"virtio_ring.ko", "virtio.ko", "virtio_pci_legacy_dev.ko", "virtio_pci_modern_dev.ko", "virtio_pci.ko",
	"virtio_blk.ko", "failover.ko", "net_failover.ko", "virtio_net.ko",
}

// prepareBoot leaves a kernel and its initial files in dir.
func prepareBoot(dir, bin, root string) error {
	kernels, _ := filepath.Glob(filepath.Join(root, "boot", "vmlinuz-*-cloud-amd64"))
	if len(kernels) == 0 {
		return fmt.Errorf("linux-image-cloud-amd64 is not in %s", root)
	}
	kernel, err := filepath.Abs(kernels[0])
	if err != nil {
		return err
	}
	files := map[string]string{"init": "/proc/self/exe", "keystead": filepath.Join(bin, "keystead"), "keystead-server": filepath.Join(bin, "keystead-server")}
	version := strings.TrimPrefix(filepath.Base(kernel), "vmlinuz-")
	err = filepath.WalkDir(filepath.Join(root, "lib", "modules", version), func(path string, _ fs.DirEntry, err error) error {
		if name := filepath.Base(path); slices.Contains(modules, name) {
			files[name] = path
		}
		return err
	})
	if err != nil {
		return err
	}
	var archive bytes.Buffer
	add := func(name string, data []byte) { // in cpio's "newc" form
		const mode = 0o100755
		fmt.Fprintf(&archive, "070701%08x%08x%016x%08x%08x%08x%032x%08x%08x%s\x00", 0, mode, 0, 1, 0, len(data), 0, len(name)+1, 0, name)
		archive.Write(make([]byte, -archive.Len()&3))
		archive.Write(data)
		archive.Write(make([]byte, -archive.Len()&3))
	}
	for name, path := range files {
		data, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		add(name, data)
	}
	add("TRAILER!!!", nil)
	return errors.Join(os.Symlink(kernel, filepath.Join(dir, "kernel")), os.WriteFile(filepath.Join(dir, "initrd"), archive.Bytes(), 0o600))
}

// machine is a running emulator. Its network reaches nothing, and is reached from loopback alone.
type machine struct {
	forwards map[int]string // the host's address for each of the guest's ports
	control  *rpc.Client
	kill     func()
}

func boot(ctx context.Context, dir string, d *disk) (_ *machine, err error) {
	m, network := &machine{forwards: map[int]string{}}, "user,model=virtio-net-pci,restrict=on,ipv6=off"
	var spare []net.Listener
	for port := relayPort; port <= controlPort; port++ {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, err
		}
		spare, m.forwards[port] = append(spare, l), l.Addr().String()
		network += fmt.Sprintf(",hostfwd=tcp:%s-:%d", l.Addr(), port)
	}
	for _, l := range spare {
		_ = l.Close() // It only found a free port.
	}
	pair, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	ours, theirs := os.NewFile(uintptr(pair[0]), "disk"), os.NewFile(uintptr(pair[1]), "disk")
	console := filepath.Join(dir, "console")
	var complaints bytes.Buffer
	cmd := exec.Command("qemu-system-x86_64", "-accel", "tcg", "-m", "1024", "-nodefaults", "-display", "none", "-no-reboot",
		"-kernel", filepath.Join(dir, "kernel"), "-initrd", filepath.Join(dir, "initrd"), "-serial", "file:"+console, "-nic", network,
		"-append", "console=ttyS0 quiet panic=-1 mitigations=off cryptomgr.notests no_timer_check",
		"-blockdev", "nbd,node-name=disk,server.type=fd,server.str=3", "-device", "virtio-blk-pci,drive=disk,write-cache=on")
	cmd.ExtraFiles, cmd.Stderr, cmd.SysProcAttr = []*os.File{theirs}, &complaints, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := errors.Join(os.WriteFile(console, nil, 0o600), cmd.Start(), theirs.Close()); err != nil {
		return nil, errors.Join(err, ours.Close())
	}
	exited, served := make(chan struct{}), make(chan struct{})
	go func() { _ = cmd.Wait(); close(exited) }()
	go func() { d.serve(ours); close(served) }()
	m.kill = func() {
		_ = cmd.Process.Kill() // It may have exited.
		<-exited
		<-served
		_ = ours.Close()
	}
	defer func() {
		if err != nil {
			m.kill()
		}
	}()
	for text := []byte(nil); !bytes.Contains(text, []byte(readyLine)); text, _ = os.ReadFile(console) {
		select {
		case <-exited:
			return nil, fmt.Errorf("the machine did not start: %s", &complaints)
		default:
		}
		if err := pause(ctx, 20*time.Millisecond); err != nil {
			return nil, err
		}
	}
	conn, err := m.dial(ctx, controlPort)
	if err == nil {
		m.control = rpc.NewClient(conn)
	}
	return m, err
}

// dial connects to one of the guest's ports until ctx ends.
func (m *machine) dial(ctx context.Context, port int) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", m.forwards[port])
	if err != nil {
		return nil, blame(ctx, err)
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	return conn, nil
}

// blame puts a broken connection down to the end of ctx, if it has ended.
func blame(ctx context.Context, err error) error {
	if errors.Is(err, net.ErrClosed) {
		<-ctx.Done() // The end of ctx's parent has closed it, and may not have reached ctx yet.
	}
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

func call[Reply any](ctx context.Context, m *machine, method string, args any) (none Reply, err error) {
	var reply Reply
	select {
	case done := <-m.control.Go(method, args, &reply, nil).Done:
		return reply, blame(ctx, done.Error)
	case <-ctx.Done():
		return none, context.Cause(ctx)
	}
}

func (m *machine) startServers(ctx context.Context) error {
	for _, role := range []string{"relay", "mailbox"} {
		if _, err := call[string](ctx, m, "Guest.Serve", role); err != nil {
			return fmt.Errorf("starting the %s: %w", role, err)
		}
	}
	return nil
}

// Exit codes of keystead.
const wrongPassphrase, localOnly, alarm, notFound, notCurrent = 3, 4, 5, 6, 7

// exitError is a command that ran and failed.
type exitError struct {
	args []string
	Result
}

func (e *exitError) Error() string {
	return fmt.Sprintf("keystead %s exited with %d: %s", strings.Join(e.args, " "), e.Code, e.Errors)
}

// exitCode returns the code with which a command failed, or 0 if err is something else.
func exitCode(err error) int {
	if e, ok := errors.AsType[*exitError](err); ok {
		return e.Code
	}
	return 0
}

func (m *machine) run(ctx context.Context, c Command) ([]byte, error) {
	r, err := call[Result](ctx, m, "Guest.Run", c)
	if err == nil && r.Code != 0 {
		err = &exitError{c.Args, r}
	}
	return r.Output, err
}
