package core_test

import (
	"slices"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/testrun"
	"keystead.example/keystead/internal/vault/status"
)

// Every roster is built from all acts, so one that is costly to judge must not be stored.
func TestCostlyActsAreRefused(t *testing.T) {
	r, d := newRig(t, 2)
	receipts := make([]format.Receipt, 2)
	for i := range receipts {
		receipts[i].Incarnation, receipts[i].Marks = wire.Incarnation{1}, []wire.Mark{{Slot: wire.SlotID{byte(i)}, Counter: 1}}
	}
	unsigned := accusation(r.list.Mailboxes[0])
	unsigned.Op.Fault.Receipts = receipts
	keep := format.Header{Kind: format.Keep, Op: &format.Op{Cuts: slices.Repeat([]format.Cut{{Device: d[0].Replica.ID()}}, 15000), After: make([]format.Hash, 9000)}}
	for _, h := range []format.Header{keep, unsigned} {
		steal(d[1]).send(d[0], steal(d[1]).sign(h, nil))
		if d[0].Replica.Roster().Of(h.Kind) != nil {
			t.Errorf("the %s act was stored", h.Kind)
		}
	}
}

func TestThiefsRemovalsDoNotPinTheAddress(t *testing.T) {
	testrun.Long(t)
	r, d := newRig(t, 2)
	thief := steal(d[1])
	var flood []format.Signed
	for range format.MaxMembers + 1 {
		op := &format.Op{Cuts: []format.Cut{{Device: format.DeviceID{1}}}, Generation: 1}
		flood = append(flood, thief.sign(format.Header{Kind: format.Remove, Op: op}, make([]byte, 32)))
	}
	thief.send(d[0], flood...)
	r.ok(d[0].recoverVault())
	if d[0].Replica.Roster().Heads(format.Remove, (*format.Revision).Whole)[0].Author == d[1].Replica.ID() {
		t.Fatal("the vault meets at an address that the thief chose")
	}
}

func TestEchoedTimeStaysPrintable(t *testing.T) {
	_, d := newRig(t, 2)
	d[0].Replica.Restate()
	d[0].flush()
	s := format.Statement{Device: d[1].Replica.ID(), Counter: 1 << 20, Rows: []format.Row{{Device: d[0].Replica.ID(), Echo: d[0].Replica.Rollback.Mark().Counter, EchoTime: 1 << 60}}}
	d[0].put("ends the lease")
	d[0].take(steal(d[1]).seal(d[0], &format.Letter{Statement: format.NewStatement(d[1].Replica.Vault(), s, d[1].keys.Link.Sign).Raw}))
	if slices.ContainsFunc(d[0].Status().Devices, func(s status.DeviceStatus) bool { _, err := s.Heard.MarshalJSON(); return err != nil }) {
		t.Fatal("a peer has made the status impossible to encode")
	}
}

func TestReplayedRequestCostsLittle(t *testing.T) {
	r, d := newRig(t, 2)
	chunk := d[0].Replica.Wanted.PutChunk(make([]byte, format.ChunkSize))
	d[0].Scheduler.SetOnline(true)
	want := d[0].flush().Want
	relay := want[slices.IndexFunc(want, func(p wire.Path) bool { return p.Role == wire.Relay })]
	d[0].Scheduler.Up(relay, nil)
	// What a relay has recorded of an honest download.
	whole := &format.Range{ID: chunk, Length: format.ChunkSize, Counter: 1 << 20}
	var recorded [][]byte
	for i := range uint64(20) {
		recorded = append(recorded, steal(d[1]).seal(d[0], &format.Letter{Purpose: format.PullRange, Serial: i + 1, Range: whole}))
	}
	play := func() (sent int) {
		for _, request := range recorded {
			r.elapsed += time.Second
			d[0].Scheduler.Receive(relay, &wire.Packet{Data: request})
			for _, send := range d[0].flush().Sends {
				sent += len(wire.Append(nil, send.Message))
			}
		}
		return sent
	}
	if first, again := play(), play(); first < format.ChunkSize || again > format.ChunkSize {
		t.Fatalf("the requests were answered with %d bytes, and their replay with %d", first, again)
	}
}
