package core_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server/mailbox"
	"keystead.example/keystead/internal/sync/core"
)

// A relay that repeats one page of an answer must not keep a device from asking the other relay.
func TestReplayedPageHoldsUpNoFetch(t *testing.T) {
	r, d := newRig(t, 2)
	peer, reader := steal(d[0]), d[1]
	relays := reader.openRelays()
	d[0].put("bank")
	news := peer.seal(reader, &format.Letter{Statement: steal(reader).letterIn(d[0].envelopes()[0]).Statement})
	for _, path := range relays {
		reader.Scheduler.Receive(path, &wire.Packet{Data: news})
	}
	var page []byte
	var old [32][]byte // enough that the page is not remembered
	for i := range old {
		old[i] = peer.seal(reader, new(format.Letter))
	}
	for began := r.elapsed; r.elapsed-began < 30*time.Second; r.elapsed += 50 * time.Millisecond {
		for _, s := range reader.flush().Sends {
			packet, ok := s.Message.(*wire.Packet)
			if !ok || packet.Data[0] == callTag {
				continue
			}
			if letter := peer.letterIn(packet.Data); letter.Purpose == format.Pull && s.Path == relays[1] {
				if page == nil {
					t.Fatal("the liar was meant to be asked first")
				}
				return
			} else if letter.Purpose == format.Pull {
				page = peer.seal(reader, &format.Letter{Purpose: format.Answer, Serial: letter.Serial})
			}
		}
		for _, data := range append(old[:], page) {
			reader.Scheduler.Receive(relays[0], &wire.Packet{Data: data})
		}
	}
	t.Fatal("the honest relay was not asked in 30 s")
}

// A mailbox that hands over one range at a time, ever more slowly, must not keep a device from the honest one.
func TestDrippingMailboxHoldsUpNoFetch(t *testing.T) {
	dripping(t, 50*time.Millisecond, func(delay time.Duration) time.Duration { return min(delay*3/2, 7*time.Second) })
}

// Nor must one that never stalls, and would take a minute.
func TestSteadyTrickleLosesToAQuickerSource(t *testing.T) {
	dripping(t, 400*time.Millisecond, func(delay time.Duration) time.Duration { return delay })
}

func dripping(t *testing.T, delay time.Duration, next func(time.Duration) time.Duration) {
	t.Helper()
	r, d := newRig(t, 2)
	for i := range 900 {
		d[0].put(fmt.Sprint("site", i))
	}
	boxes := map[wire.Path]*mailbox.Boxes{}
	var paths []wire.Path
	open := func(m *member) {
		m.Scheduler.SetOnline(true)
		paths = slices.DeleteFunc(m.flush().Want, func(p wire.Path) bool { return p.Role != wire.Mailbox })
		for _, path := range paths {
			if boxes[path] == nil {
				boxes[path] = r.boxes(path)
			}
			m.Scheduler.Up(path, &wire.Welcome{Quota: mailbox.DefaultQuota})
		}
	}
	var drip []wire.Message
	var dripAt time.Duration
	drips := 0
	serve := func(m *member, s core.Send) {
		reply := r.answer(boxes[s.Path], s.Path, s.Message)
		if _, isRange := reply.(*wire.Range); isRange && s.Path == paths[0] {
			drip = append(drip, reply)
		} else if reply != nil {
			m.Scheduler.Receive(s.Path, reply)
		}
	}
	for _, m := range d {
		open(m)
		for began := r.elapsed; r.elapsed-began < 30*time.Second; r.elapsed += 10 * time.Millisecond {
			if len(drip) > 0 && r.elapsed >= dripAt {
				m.Scheduler.Receive(paths[0], drip[0])
				drip, dripAt = drip[1:], r.elapsed+delay
				delay, drips = next(delay), drips+1
			}
			for _, s := range m.flush().Sends {
				serve(m, s)
			}
		}
	}
	if drips == 0 || !d[1].has("site899") {
		t.Fatalf("after 30 s and %d parts from the liar, the last edit has arrived: %v", drips, d[1].has("site899"))
	}
}

// A relay that delivers true answers, ever more slowly, must not keep a device from the other relay.
func TestSlowingRelayLosesItsTurn(t *testing.T) {
	r, d := newRig(t, 2)
	peer, reader := steal(d[0]), d[1]
	relays := reader.openRelays()
	for i := range 100 {
		d[0].put(fmt.Sprint("site", i))
	}
	var revisions []format.Signed
	for _, e := range d[0].envelopes() {
		letter := steal(reader).letterIn(e)
		revisions = append(revisions, letter.Revisions...)
		for _, path := range relays {
			reader.Scheduler.Receive(path, &wire.Packet{Data: peer.seal(reader, &format.Letter{Statement: letter.Statement})})
		}
	}
	var answer []byte
	var answerAt time.Duration
	delay := 50 * time.Millisecond
	for began := r.elapsed; r.elapsed-began < 10*time.Second; r.elapsed += 10 * time.Millisecond {
		if answer != nil && r.elapsed >= answerAt {
			reader.Scheduler.Receive(relays[0], &wire.Packet{Data: answer})
			answer = nil
		}
		for _, s := range reader.flush().Sends {
			packet, ok := s.Message.(*wire.Packet)
			if !ok || packet.Data[0] == callTag {
				continue
			}
			if letter := peer.letterIn(packet.Data); letter.Purpose == format.Pull && s.Path == relays[1] {
				if delay < 200*time.Millisecond {
					t.Fatal("the liar was meant to keep its turn while it was quick")
				}
				return
			} else if letter.Purpose == format.Pull {
				answer = peer.seal(reader, &format.Letter{Purpose: format.Answer, Serial: letter.Serial, Revisions: revisions[:1]})
				revisions, answerAt, delay = revisions[1:], r.elapsed+delay, min(delay*3/2, 7*time.Second)
			}
		}
	}
	t.Fatal("the honest relay was not asked in 10 s")
}
