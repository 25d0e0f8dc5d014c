package uplink

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"keystead.example/keystead/lab/rig"
)

// Far is the address at which servers listen, on the fast side.
const Far = "10.9.0.1"

// Link joins this network namespace to one of its own, the phone's.
type Link struct {
	holder  *rig.Process // keeps the phone's namespace alive
	address int          // the last part of the phone's
	tuns    [2]*os.File  // where each way's packets enter

	mu     sync.Mutex
	shaper *shaper
}

// New needs an isolated namespace whose root this process is, and the programs ip and nsenter.
func New(ctx context.Context, seed uint64) (_ *Link, err error) {
	if !Isolated() {
		return nil, errors.New("a link needs a network namespace with only loopback")
	}
	l := &Link{shaper: newShaper(seed), address: 2}
	hold := rig.Command(ctx, "sleep", "infinity")
	hold.SysProcAttr.Cloneflags = syscall.CLONE_NEWNET
	if l.holder, err = rig.Start(hold); err != nil {
		return nil, err
	}
	for way, name := range []string{"near", "far"} {
		if l.tuns[way], err = openTun(name); err != nil {
			l.Close()
			return nil, fmt.Errorf("making a TUN device: %w", err)
		}
	}
	_, here := rig.Output(rig.Command(ctx, "ip", "-batch", "-"), fmt.Sprintf(
		"link set lo up\naddr add %s/32 dev lo\nlink set dev near netns %d\naddr add 10.9.1.1/24 dev far\nlink set dev far up\n", Far, l.holder.Pid()))
	_, there := rig.Output(l.Command(ctx, "ip", "-batch", "-"),
		"link set lo up\naddr add 10.9.1.2/24 dev near\nlink set dev near up\nroute add default via 10.9.1.1\n")
	if err := errors.Join(here, there); err != nil {
		l.Close()
		return nil, err
	}
	go l.carry(Up)
	go l.carry(Down)
	return l, nil
}

func openTun(name string) (*os.File, error) {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return nil, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	// Go can poll it only if it is attached before it becomes a File.
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	if err := unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err != nil {
		return nil, errors.Join(err, unix.Close(fd))
	}
	return os.NewFile(uintptr(fd), name), nil
}

// carry moves one way's packets until the link is closed.
func (l *Link) carry(way Way) {
	type due struct {
		at time.Time
		ip []byte
	}
	queue := make(chan due, 1<<16)
	defer close(queue)
	go func() {
		for d := range queue {
			time.Sleep(time.Until(d.at))
			_, _ = l.tuns[1-way].Write(d.ip) // A link may lose a packet.
		}
	}()
	buffer := make([]byte, 2048)
	for {
		n, err := l.tuns[way].Read(buffer)
		if err != nil {
			return
		}
		l.mu.Lock()
		at, ok := l.shaper.admit(time.Now(), way, buffer[:n])
		l.mu.Unlock()
		if ok {
			queue <- due{at, slices.Clone(buffer[:n])}
		}
	}
}

// Close ends the link and the phone's namespace.
func (l *Link) Close() {
	l.holder.Kill()
	for _, tun := range l.tuns {
		_ = tun.Close() // It has nothing to flush.
	}
}

// Command prepares a program that runs behind the link.
func (l *Link) Command(ctx context.Context, program string, args ...string) *exec.Cmd {
	return rig.Command(ctx, "nsenter", append([]string{"-t", fmt.Sprint(l.holder.Pid()), "-n", program}, args...)...)
}

// Change alters the link's shape.
func (l *Link) Change(change func(*Shape)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	change(&l.shaper.Shape)
}

// ForgetFlows does what a NAT does after a long silence.
func (l *Link) ForgetFlows() {
	l.mu.Lock()
	defer l.mu.Unlock()
	clear(l.shaper.mapped)
}

// NewAddress takes the phone's address away, and gives it another.
func (l *Link) NewAddress(ctx context.Context) error {
	old := l.address
	l.address = 2 + (old-1)%250
	_, err := rig.Output(l.Command(ctx, "ip", "-batch", "-"), fmt.Sprintf(
		"addr del 10.9.1.%d/24 dev near\naddr add 10.9.1.%d/24 dev near\nroute replace default via 10.9.1.1\n", old, l.address))
	return err
}

// Sysctl sets a network setting of the kernel in both namespaces.
func (l *Link) Sysctl(ctx context.Context, name, value string) error {
	file := "/proc/sys/net/" + name
	_, err := rig.Output(l.Command(ctx, "tee", file), value)
	return errors.Join(err, os.WriteFile(file, []byte(value), 0))
}

// Between returns the packets that entered the link in that time.
func (l *Link) Between(from, to time.Time) Packets {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(l.shaper.carried), func(p Packet) bool { return p.At.Before(from) || p.At.After(to) })
}
