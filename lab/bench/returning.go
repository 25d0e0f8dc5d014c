package bench

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"keystead.example/keystead/lab/uplink"
)

// away is the device that leaves and returns.
const away = deviceCount - 1

// miss makes ten edits on the devices that are still there.
func (r *rig) miss() passwords {
	missed, origin := r.change(10), 0
	for path, password := range missed {
		one := passwords{path: password}
		r.call(origin%away, request{Op: "put", Passwords: one})
		for i := range away {
			r.call(i, request{Op: "await", Passwords: one})
		}
		origin++
	}
	r.sleep(r.settle)
	return missed
}

func measureReconnect(ctx context.Context, s settings, out io.Writer) error {
	return s.with(ctx, func(r *rig) {
		r.serve(relayCount, mailboxCount)
		r.standard()
		var running, started sample
		for i := 0; i < r.count && r.ok(); i++ {
			r.do(away, "disconnect")
			running = append(running, r.call(away, request{Op: "await", Text: "connect", Passwords: r.miss()}).took())
			r.converge()
			r.do(away, "close")
			missed := r.miss()
			start := time.Now()
			r.spawn(away)
			started = append(started, r.call(away, request{Op: "resume", Passwords: missed}).End.Sub(start))
			r.converge()
		}
		if r.verify(); r.ok() {
			fmt.Fprintf(out, "10 missed edits, from starting the process: %v\n", started)
			fmt.Fprintf(out, "10 missed edits, from reconnecting: %v\n", running)
		}
	})
}

// measureSync checks after each command, offline, that the folder holds every password.
func measureSync(ctx context.Context, s settings, out io.Writer) error {
	return s.with(ctx, func(r *rig) {
		r.serve(relayCount, mailboxCount)
		r.standard()
		var stored, whole sample
		for i := 0; i < r.count && r.ok(); i++ {
			r.do(away, "close")
			r.miss()
			first, second := r.timedSync(away)
			stored, whole = append(stored, first), append(whole, second)
			r.do(away, "open")
			r.do(away, "unlock")
			r.call(away, request{Op: "check", Passwords: r.want})
			r.converge()
		}
		if r.verify(); r.ok() {
			fmt.Fprintf(out, "10 missed edits, keystead sync until they are on disk: %v\n", stored)
			fmt.Fprintf(out, "10 missed edits, the whole of keystead sync: %v\n", whole)
		}
	})
}

// measureWake counts from before the device starts until it has left again and all is quiet.
func measureWake(ctx context.Context, s settings, out io.Writer) error {
	return s.with(ctx, func(r *rig) {
		r.serve(relayCount, mailboxCount)
		r.standard()
		for range 2 * deviceCount {
			r.timedEdit() // so that every device has a tip
		}
		r.sleep(2 * r.settle)
		for i := 0; i < away && (r.alone || i < r.asleep); i++ {
			r.do(i, "disconnect")
		}
		r.do(away, "close")
		var socket, ip []int64
		for i := 0; i < r.count && r.ok(); i++ {
			r.sleep(r.settle)
			before := r.ipBytes()
			r.spawn(away)
			r.do(away, "resume")
			r.sleep(cmp.Or(r.stay, 4*r.settle))
			socket = append(socket, r.do(away, "close").SocketBytes)
			r.sleep(r.settle)
			ip = append(ip, r.ipBytes()-before)
		}
		r.do(away, "resume")
		r.all("connect")
		if r.verify(); !r.ok() {
			return
		}
		fmt.Fprintf(out, "a wake with nothing new, the device's own bytes with servers at the socket: %v\n", socket)
		if uplink.Isolated() {
			fmt.Fprintf(out, "a wake with nothing new, IP bytes of all devices and servers: %v\n", ip)
		}
	})
}

func measureJoin(ctx context.Context, s settings, out io.Writer) error {
	fill, how := request{Op: "import"}, "imported"
	if s.separate {
		fill, how = request{Op: "put", Text: "whole"}, "separately saved"
	}
	var times sample
	for range s.count {
		err := s.with(ctx, func(r *rig) {
			r.serve(relayCount, mailboxCount)
			r.profile = ""
			r.found(fill)
			for range deviceCount - 2 {
				r.pair()
			}
			r.converge()
			r.sleep(r.settle)
			r.profile = s.profile
			times = append(times, r.pair())
			r.verify()
		})
		if err != nil {
			return err
		}
	}
	fmt.Fprintf(out, "a new device, %d %s records: %v\n", s.records, how, times)
	return nil
}
