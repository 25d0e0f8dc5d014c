package server

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"
)

func TestOnlyABacklogThatNeverEmptiesIsCutAndItGrowsBack(t *testing.T) {
	ln := must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer ln.Close()
	synctest.Test(t, func(t *testing.T) {
		a := &acceptor{server: &Server{started: time.Now()}, listener: must(ln.SyscallConn())}
		err := a.control(func(fd int) error {
			// Of a listener, this field is the backlog's limit.
			length := func() int { return int(must(unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)).Sacked) }
			whole := length()
			for _, step := range []struct {
				empty bool
				taken int
				stood time.Duration
				want  int
			}{
				{true, 100, time.Hour, whole},
				{false, 100, standingWait - 1, whole},
				{false, 100, standingWait, 100},
				{false, 240, 2 * standingWait, 120},
				{false, 1, time.Minute, acceptsPerTurn},
				{true, 1, 0, whole},
			} {
				a.taken, a.since = step.taken, a.server.now()-step.stood
				if err := a.fitBacklog(fd, step.empty); err != nil || length() != step.want {
					t.Errorf("%+v: the length is %d: %v", step, length(), err)
				}
			}
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
	})
}
