//go:build linux

// Command watchcost measures what watchers cost a real mailbox: by TCP, or by datagrams if KEYSTEAD_DOORBELL is set.
package main

import (
	"bufio"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"log"
	"net"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"syscall"
	"time"

	"keystead.example/keystead/internal/doorbell"
	"keystead.example/keystead/internal/servercmd"
	"keystead.example/keystead/internal/transport"
	"keystead.example/keystead/internal/wire"
)

const watchers, rounds, batch = 5000, 4, 50

type usage struct{ CPU, Resident, Heap, Files float64 }

func check(err error) {
	if err != nil {
		log.Panic(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

func processorMicros() float64 {
	var r syscall.Rusage
	check(syscall.Getrusage(syscall.RUSAGE_SELF, &r))
	return float64(r.Utime.Nano()+r.Stime.Nano()) / 1000
}

// mailbox serves, and reports its usage for each line of input. The time that this takes is left out.
func mailbox(dir string) {
	out := json.NewEncoder(os.Stdout)
	go func() {
		check(servercmd.Run(context.Background(), servercmd.Options{
			Role: wire.Mailbox, Dir: dir, Listen: "127.0.0.1:0", Ready: func(s wire.Server) { check(out.Encode(s)) },
		}))
	}()
	var overhead float64
	for in := bufio.NewScanner(os.Stdin); in.Scan(); {
		start := processorMicros()
		runtime.GC()
		debug.FreeOSMemory()
		var m runtime.MemStats
		runtime.ReadMemStats(&m)
		var size, pages float64
		must(fmt.Sscan(string(must(os.ReadFile("/proc/self/statm"))), &size, &pages))
		files := len(must(os.ReadDir("/proc/self/fd")))
		check(out.Encode(usage{start - overhead, pages * float64(os.Getpagesize()), float64(m.HeapAlloc + m.StackInuse), float64(files)}))
		overhead += processorMicros() - start
	}
}

func main() {
	if len(os.Args) == 2 {
		mailbox(os.Args[1])
		return
	}
	dir := must(os.MkdirTemp("", "watchcost"))
	defer os.RemoveAll(dir)
	child := exec.Command(must(os.Executable()), dir)
	child.Stderr = os.Stderr
	in, out := must(child.StdinPipe()), json.NewDecoder(must(child.StdoutPipe()))
	check(child.Start())
	defer func() { _, _ = in.Close(), child.Wait() }()
	var server wire.Server
	check(out.Decode(&server))
	var last usage
	report := func(what string, count float64) {
		time.Sleep(time.Second)
		var u usage
		must(fmt.Fprintln(in))
		check(out.Decode(&u))
		fmt.Printf("%-16s each: %7.1f µs, %7.0f B resident, %7.0f B live, %.2f files\n", what,
			(u.CPU-last.CPU)/count, (u.Resident-last.Resident)/count, (u.Heap-last.Heap)/count, (u.Files-last.Files)/count)
		last = u
	}
	connect := func() *transport.Conn {
		var box wire.Name
		must(rand.Read(box[:]))
		c := must(transport.Dialer{}.Connect(context.Background(), server, box))
		exchange(c, &wire.ReadBox{})
		return c
	}
	for range 500 {
		check(connect().Close())
	}
	report("warm-up", 500)
	if doorbell.Mode() == "" {
		byTCP(connect, report)
	} else {
		byDatagram(server, connect, report)
	}
}

func exchange(c *transport.Conn, m wire.Message) {
	must(c.Write(wire.Append(nil, m)))
	must(wire.Read(c))
}

func byTCP(connect func() *transport.Conn, report func(string, float64)) {
	var conns []*transport.Conn
	for range watchers {
		conns = append(conns, connect())
	}
	report("connect and read", watchers)
	for i := range rounds * watchers {
		must(conns[i%watchers].Write(wire.Append(nil, &wire.Ping{})))
		for j := i + 1 - batch; (i+1)%batch == 0 && j <= i; j++ {
			must(wire.Read(conns[j%watchers]))
		}
	}
	report("ping", rounds*watchers)
	runtime.KeepAlive(conns)
}

func byDatagram(server wire.Server, connect func() *transport.Conn, report func(string, float64)) {
	var leases []*doorbell.Lease
	for range watchers {
		c, lease := connect(), doorbell.NewLease()
		must(c.Write(wire.Append(nil, &lease.Watch)))
		exchange(c, &wire.ReadBox{}) // Its answer shows that the lease has been taken.
		check(c.Close())
		leases = append(leases, lease)
	}
	report("connect and lease", watchers)
	socket, buffer := must(net.Dial("udp", server.Addr)), make([]byte, 32)
	for _, answered := range []bool{true, false} {
		for i := range rounds * watchers {
			end := (i+1)%batch == 0
			must(socket.Write(leases[i%watchers].Ask(answered || end)))
			first := i
			if answered {
				first = i + 1 - batch
			}
			for j := first; end && j <= i; j++ {
				check(socket.SetReadDeadline(time.Now().Add(5 * time.Second)))
				if kind, ok := leases[j%watchers].Open(buffer[:must(socket.Read(buffer))]); !ok || kind != doorbell.Nothing {
					log.Panic("wrong reply")
				}
			}
		}
		report(fmt.Sprint("ask, reply ", answered), rounds*watchers)
	}
}
