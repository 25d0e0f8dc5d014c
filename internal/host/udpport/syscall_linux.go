//nolint:gosec // unsafe is only for the arguments of system calls.
package udpport

import (
	"encoding/binary"
	"net/netip"
	"strconv"
	"unsafe"

	"golang.org/x/sys/unix"
)

// These calls never block, so they are not interrupted and need not tell the scheduler.
// Package unix's own would allocate for each datagram, and ask for the socket's protocol.

// PollNow returns how many events are ready.
func PollNow(epoll int, events []unix.EpollEvent) int {
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(epoll), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	if errno != 0 {
		panic("epoll_pwait: " + errno.Error())
	}
	return int(n)
}

// message is what the header of one points to. IPv4's forms are smaller, and lie over IPv6's.
type message struct {
	vector unix.Iovec
	remote unix.RawSockaddrInet6
	// Two control messages. The first is only for a run.
	segment struct {
		unix.Cmsghdr
		size uint16
	}
	control struct {
		unix.Cmsghdr
		local unix.Inet6Pktinfo
	}
}

// header is struct mmsghdr.
type header struct {
	unix.Msghdr
	size uint32
}

// inbox is the arguments of recvmmsg, with room for a round of all queues.
type inbox struct {
	messages [perRound]message
	headers  [perRound]header
	data     [perRound][readSize]byte
	read     []Datagram
}

// perCall bounds the time in which a sender cannot be interrupted.
const perCall = 64

// post is the arguments of sendmmsg.
type post struct {
	ipv6     bool
	messages [perCall]message
	headers  [perCall]header
}

func (m *message) port() []byte { return (*[2]byte)(unsafe.Pointer(&m.remote.Port))[:] }

func (m *message) remote4() *unix.RawSockaddrInet4 {
	return (*unix.RawSockaddrInet4)(unsafe.Pointer(&m.remote))
}

func (m *message) local4() *unix.Inet4Pktinfo {
	return (*unix.Inet4Pktinfo)(unsafe.Pointer(&m.control.local))
}

func (m *message) describe(b []byte, control *unix.Cmsghdr, controlSize int) unix.Msghdr {
	m.vector.Base = unsafe.SliceData(b)
	m.vector.SetLen(len(b))
	header := unix.Msghdr{
		Name: (*byte)(unsafe.Pointer(&m.remote)), Namelen: unix.SizeofSockaddrInet6,
		Iov: &m.vector, Iovlen: 1, Control: (*byte)(unsafe.Pointer(control)),
	}
	header.SetControllen(controlSize)
	return header
}

// receive adds up to so many datagrams to read, which must have room, and returns how many that was.
func (in *inbox) receive(fd, most int) int {
	first := len(in.read)
	for i := first; i < first+most; i++ {
		m := &in.messages[i]
		in.headers[i].Msghdr = m.describe(in.data[i][:], &m.control.Cmsghdr, int(unsafe.Sizeof(m.control)))
	}
	n, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, uintptr(fd), uintptr(unsafe.Pointer(&in.headers[first])), uintptr(most), 0, 0, 0)
	if errno != 0 {
		return 0
	}
	for i := first; i < first+int(n); i++ {
		h := &in.headers[i]
		in.read = append(in.read, Datagram{in.messages[i].source(h.Controllen > 0), in.data[i][:h.size]})
	}
	return int(n)
}

func (m *message) source(toldLocal bool) (from Addr) {
	remote, local := netip.AddrFrom4(m.remote4().Addr), netip.AddrFrom4(m.local4().Addr)
	if m.remote.Family == unix.AF_INET6 {
		remote, local = netip.AddrFrom16(m.remote.Addr).Unmap(), netip.AddrFrom16(m.control.local.Addr).Unmap()
		if m.remote.Scope_id != 0 {
			local = local.WithZone(strconv.Itoa(int(m.remote.Scope_id)))
		}
	}
	if from.Remote = netip.AddrPortFrom(remote, binary.BigEndian.Uint16(m.port())); toldLocal {
		from.Local = local
	}
	return from
}

// send returns how many of the first parcels have left. It is 0 if the very first has failed.
func (p *post) send(fd int, list []parcel, data []byte) int {
	list = list[:min(len(list), perCall)]
	for i, one := range list {
		p.headers[i].Msghdr = p.messages[i].address(p.ipv6, one.to, data[one.start:one.end], one.segment)
	}
	n, _, errno := unix.RawSyscall6(unix.SYS_SENDMMSG, uintptr(fd), uintptr(unsafe.Pointer(&p.headers)), uintptr(len(list)), 0, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(n)
}

func (m *message) address(ipv6 bool, to Addr, b []byte, segment int) unix.Msghdr {
	c, size := &m.control, 0
	if ipv6 {
		m.remote = unix.RawSockaddrInet6{Family: unix.AF_INET6, Addr: to.Remote.Addr().As16()}
		if zone := to.Local.Zone(); zone != "" {
			scope, _ := strconv.Atoi(zone) // receive wrote it
			m.remote.Scope_id = uint32(scope)
		}
	} else {
		*m.remote4() = unix.RawSockaddrInet4{Family: unix.AF_INET, Addr: to.Remote.Addr().As4()}
	}
	binary.BigEndian.PutUint16(m.port(), to.Remote.Port())
	switch {
	case !to.Local.IsValid():
	case ipv6:
		c.Level, c.Type, size = unix.IPPROTO_IPV6, unix.IPV6_PKTINFO, unix.CmsgLen(unix.SizeofInet6Pktinfo)
		c.local = unix.Inet6Pktinfo{Addr: to.Local.As16()}
	default:
		c.Level, c.Type, size = unix.IPPROTO_IP, unix.IP_PKTINFO, unix.CmsgLen(unix.SizeofInet4Pktinfo)
		*m.local4() = unix.Inet4Pktinfo{Spec_dst: to.Local.As4()}
	}
	c.SetLen(size)
	first := &c.Cmsghdr
	if s := &m.segment; segment > 0 {
		s.Level, s.Type, s.size = unix.IPPROTO_UDP, unix.UDP_SEGMENT, uint16(segment)
		s.SetLen(unix.CmsgLen(2))
		first, size = &s.Cmsghdr, size+unix.CmsgSpace(2)
	}
	return m.describe(b, first, size)
}
