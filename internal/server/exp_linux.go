package server

import (
	"os"
	"runtime"
	"strings"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

func x(n string) bool { return strings.Contains(os.Getenv("KX"), n) }

var xRing, xFlights, xMany = x("ring"), x("flights"), x("many")

const (
	ringTag  = -3
	ringSize = 1024
	bufCount = 1024
	bufSize  = 6<<10 + 64
)

type sqe struct {
	op, flags uint8
	prio      uint16
	fd        int32
	off, addr uint64
	len, mf   uint32
	user      uint64
	_         [3]uint64
}

type cqe struct {
	user  uint64
	res   int32
	flags uint32
}

type ringBuf struct {
	addr     uint64
	len      uint32
	id, tail uint16
}

type ring struct {
	fd                     uintptr
	sqTail, cqHead, cqTail *uint32
	sqes                   []sqe
	cqes                   []cqe
	bufs                   []ringBuf
	data                   []byte
	lent                   []uint16
	pending                uintptr
}

func mmap(fd int, offset int64, size, flags int) []byte {
	m, err := unix.Mmap(fd, offset, size, unix.PROT_READ|unix.PROT_WRITE, flags)
	if err != nil {
		panic(err)
	}
	return m
}

func newRing() *ring {
	runtime.LockOSThread()
	var p [30]uint32
	p[2] = 1<<16 | 1<<13 | 1<<12 | 1<<7 // no index array, deferred work, one issuer, submit all
	fd, _, e := unix.Syscall(unix.SYS_IO_URING_SETUP, ringSize, uintptr(unsafe.Pointer(&p)), 0)
	if e != 0 {
		panic(e)
	}
	m := mmap(int(fd), 0, int(p[25]+p[1]*16), unix.MAP_SHARED)
	word := func(i int) *uint32 { return (*uint32)(unsafe.Pointer(&m[p[i]])) }
	r := &ring{
		fd: fd, sqTail: word(11), cqHead: word(20), cqTail: word(21),
		sqes: unsafe.Slice((*sqe)(unsafe.Pointer(&mmap(int(fd), 0x10000000, ringSize*64, unix.MAP_SHARED)[0])), ringSize),
		cqes: unsafe.Slice((*cqe)(unsafe.Pointer(&m[p[25]])), p[1]),
		bufs: unsafe.Slice((*ringBuf)(unsafe.Pointer(&mmap(-1, 0, bufCount*16, unix.MAP_ANON|unix.MAP_PRIVATE)[0])), bufCount),
		data: mmap(-1, 0, bufCount*bufSize, unix.MAP_ANON|unix.MAP_PRIVATE),
	}
	reg := [5]uint64{uint64(uintptr(unsafe.Pointer(&r.bufs[0]))), bufCount}
	if _, _, e := unix.Syscall6(unix.SYS_IO_URING_REGISTER, fd, 22, uintptr(unsafe.Pointer(&reg)), 1, 0, 0); e != 0 {
		panic(e)
	}
	for id := range uint16(256) {
		r.lent = append(r.lent, id)
	}
	r.giveBack()
	return r
}

func (r *ring) giveBack() {
	for _, id := range r.lent {
		b := &r.bufs[r.bufs[0].tail%bufCount]
		b.addr, b.len, b.id = uint64(uintptr(unsafe.Pointer(&r.data[int(id)*bufSize]))), bufSize, id
		r.bufs[0].tail++
	}
	r.lent = r.lent[:0]
}

func (r *ring) add(e sqe) {
	r.sqes[*r.sqTail%ringSize] = e
	atomic.AddUint32(r.sqTail, 1)
	r.pending++
}

// listen asks for all further input, each piece in a buffer that the kernel picks.
func (r *ring) listen(fd int) {
	r.add(sqe{op: 27, flags: 1 << 5, prio: 2, fd: int32(fd), user: uint64(fd)})
}

func (r *ring) send(fd int, b []byte) {
	r.add(sqe{op: 26, flags: 1 << 6, fd: int32(fd), addr: uint64(uintptr(unsafe.Pointer(&b[0]))), len: uint32(len(b)), mf: unix.MSG_DONTWAIT})
}

func (r *ring) enter(flags uintptr) {
	if _, _, e := unix.RawSyscall6(unix.SYS_IO_URING_ENTER, r.fd, r.pending, 0, flags, 0, 0); e != 0 && e != unix.EINTR {
		panic(e)
	}
	r.pending = 0
}

func (l *loop) harvest() (n int) {
	r := l.ring
	r.giveBack()
	for seen := uint32(1 << 31); seen != atomic.LoadUint32(r.cqTail) && atomic.LoadUint32(r.cqTail)-*r.cqHead < 200; {
		seen = atomic.LoadUint32(r.cqTail)
		r.enter(1)
	}
	for ; *r.cqHead != atomic.LoadUint32(r.cqTail); n++ {
		c := r.cqes[int(*r.cqHead)%len(r.cqes)]
		atomic.AddUint32(r.cqHead, 1)
		if c.user == 0 {
			continue
		}
		s := l.sockets[c.user]
		if c.res > 0 {
			id := uint16(c.flags >> 16)
			if len(s.input) > 0 {
				l.deliver()
			}
			s.input, l.fetched, r.lent = r.data[int(id)*bufSize:][:c.res], append(l.fetched, s), append(r.lent, id)
		}
		if c.flags&2 == 0 && (c.res > 0 || c.res == -int32(unix.ENOBUFS)) {
			r.listen(s.fd)
		}
	}
	return n
}

// toRing moves a connection that has carried a few packets from epoll to the ring.
func (s *socket) toRing() {
	if s.digested++; s.digested == 8 {
		_ = s.loop.watch(unix.EPOLL_CTL_MOD, s.fd, int32(s.fd), unix.EPOLLET)
		s.loop.ring.listen(s.fd)
	}
}
