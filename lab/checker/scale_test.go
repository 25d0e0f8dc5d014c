package checker

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"keystead.example/keystead/lab/record"
)

// fleet invents the record of an uneventful run, at the density of a real one:
// vaults of five, 60% of devices waking every minute, each edit acknowledged by
// everyone to everyone, and a flush every five seconds.
type fleet struct {
	*rand.Rand
	machines [][]record.Event
	length   time.Duration
}

type fleetDevice struct {
	node    record.Node
	key     record.Hash
	offline bool
	has     int
	tips    frontier
}

func (f *fleet) log(at time.Duration, n record.Node, b record.Body) {
	m := n.Index() % len(f.machines)
	f.machines[m] = append(f.machines[m], record.Event{At: at, Node: n, Body: b})
}

func (f *fleet) hash() record.Hash { return record.Digest(fmt.Sprint(f.Uint64())) }

func (f *fleet) vault(id, edits int) {
	var all []*fleetDevice
	var chain []record.Revision
	var tips frontier
	var want []record.Node
	values := map[record.Hash]record.Value{}
	for i := range 5 {
		all = append(all, &fleetDevice{node: record.DeviceNode(id*5 + i), key: f.hash()})
		tips, want = append(tips, record.Ref{Author: all[i].key, Seq: 600, Hash: f.hash()}), append(want, record.ServerNode(f.IntN(150)))
	}
	type act struct {
		at     time.Duration
		device int // or -1 for an edit
	}
	var acts []act
	for i, d := range all {
		d.tips = tips
		f.log(-sec, d.node, &record.Device{Vault: id, Machine: d.node.Index() % len(f.machines)})
		f.log(-sec, d.node, &record.Opened{Key: d.key, Frontier: tips})
		f.log(-sec, d.node, &record.Links{Want: want, Up: want})
		for at := sec; i >= 2 && at < f.length; at += time.Duration(f.ExpFloat64() * float64(30*sec)) {
			acts = append(acts, act{at, i})
		}
	}
	for range edits {
		acts = append(acts, act{time.Duration(f.Int64N(int64(f.length))), -1})
	}
	slices.SortFunc(acts, func(a, b act) int { return cmp.Compare(a.at, b.at) })
	var now time.Duration
	tick := func() time.Duration { now += time.Duration(f.Int64N(int64(ms))) + record.Tick; return now }
	hear := func(d, from *fleetDevice) {
		c := &record.Commit{Exchanges: []record.Exchange{{Peer: from.key, Theirs: from.tips, Ours: d.tips}}}
		if d.has < from.has {
			c.Revisions, c.Frontier, d.has, d.tips = chain[d.has:from.has], from.tips, from.has, from.tips
		}
		f.log(tick(), d.node, c)
	}
	toggle := func(d *fleetDevice) {
		d.offline = !d.offline
		f.log(tick(), d.node, &record.Traffic{Bytes: f.IntN(30000)})
		f.log(now, d.node, &record.Presence{Online: !d.offline})
		if d.offline {
			return
		}
		f.log(tick(), d.node, &record.Links{Want: want, Up: want})
		current := &record.Current{}
		for _, p := range all {
			if p != d && !p.offline {
				hear(d, p)
				hear(p, d)
				current.Claims = append(current.Claims, record.Claim{Peer: p.key, Age: time.Duration(f.IntN(20)) * ms})
			}
		}
		f.log(tick(), d.node, current)
	}
	for _, a := range acts {
		if now = max(now, a.at); a.device >= 0 {
			toggle(all[a.device])
			continue
		}
		i := f.IntN(2)
		d, due := all[i], now
		r := record.Revision{Ref: record.Ref{Author: d.key, Seq: tips[i].Seq + 1, Hash: f.hash()}, Kind: record.EditRevision, Parents: tips, Size: 500 + f.IntN(900)}
		tips = slices.Clone(tips)
		tips[i], chain = r.Ref, append(chain, r)
		d.has, d.tips = len(chain), tips
		v := record.Value{Record: record.Digest(fmt.Sprint(id, "/", f.IntN(300))), Write: record.Write{Field: secret, Value: f.hash()}}
		values[v.Record] = v
		f.log(tick(), d.node, &record.Commit{Revisions: chain[len(chain)-1:], Frontier: tips})
		f.log(tick(), d.node, &record.Edit{Due: due, Record: v.Record, Writes: []record.Write{v.Write}, Revision: r.Hash})
		for _, from := range slices.Concat(all[i:], all[:i]) {
			for _, to := range all {
				if to != from && !to.offline && !from.offline {
					hear(to, from)
				}
			}
		}
		f.log(tick(), d.node, &record.Synced{Revision: r.Hash})
	}
	final := &record.Final{Frontier: tips, Head: f.hash(), Contents: f.hash()}
	for _, v := range values {
		final.Values = append(final.Values, v)
	}
	for _, d := range all {
		if now = max(now, f.length); d.offline {
			toggle(d)
		}
		f.log(f.length+31*sec, d.node, final)
	}
}

func inventRun(tb testing.TB, vaults, machines, edits int, length time.Duration) (files [][]byte) {
	f := &fleet{rand.New(rand.NewPCG(1, 2)), make([][]record.Event, machines), length}
	f.machines[0] = []record.Event{{Body: &record.Run{Duration: length, Settle: 30 * sec}}}
	for i := range 150 {
		f.log(-sec, record.ServerNode(i), &record.Server{Role: record.Relay})
	}
	weights := 0.0
	for rank := range vaults {
		weights += 1 / float64(rank+1)
	}
	for rank := range vaults {
		f.vault(rank, int(float64(edits)/float64(rank+1)/weights+0.5))
	}
	for machine, events := range f.machines {
		var buf bytes.Buffer
		w, err := record.NewWriter(&buf, machine)
		if err != nil {
			tb.Fatal(err)
		}
		slices.SortStableFunc(events, byTime)
		for i, e := range events {
			if i > 0 && e.At/(5*sec) != events[i-1].At/(5*sec) {
				_ = w.Flush() // Close repeats any error
			}
			w.Append(e.At, e.Node, e.Body)
		}
		if err := w.Close(); err != nil {
			tb.Fatal(err)
		}
		files = append(files, buf.Bytes())
	}
	return files
}

func readAndCheck(tb testing.TB, data [][]byte) (r *Report, events int) {
	files := make([]*record.File, len(data))
	var err error
	for i := range data {
		if files[i], err = record.Read(data[i]); err != nil {
			tb.Fatal(err)
		}
		events += len(files[i].Events)
	}
	if r, err = Check(files); err != nil || !r.Passed() {
		tb.Fatalf("%v, %+v", err, r)
	}
	return r, events
}

func TestManyVaultsThroughFiles(t *testing.T) {
	r, _ := readAndCheck(t, inventRun(t, 40, 7, 500, 2*time.Minute))
	if r.Devices != 200 || r.EditToPeer.N < r.Edits || r.WakeToCurrent.N == 0 || r.Judged[NoLoss] != r.Edits {
		t.Errorf("got %+v", r)
	}
}

// BenchmarkFullSize reads and checks 20,000 devices on 1,000 machines for 15 minutes.
func BenchmarkFullSize(b *testing.B) {
	files := inventRun(b, 4000, 1000, 45000, 15*time.Minute)
	events := 0
	for b.Loop() {
		_, events = readAndCheck(b, files)
	}
	b.ReportMetric(float64(len(slices.Concat(files...)))/1e6, "record-MB")
	b.ReportMetric(float64(events), "events")
}
