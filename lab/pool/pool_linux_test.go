package pool

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"regexp"
	"testing"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/lab/child"
	"keystead.example/keystead/lab/liar"
)

func TestMain(m *testing.M) {
	child.Main(Role)
	os.Exit(m.Run())
}

// No server hangs here, since that alone takes three probes of 10 s.
func TestASmallPoolLivesThroughThreeDays(t *testing.T) {
	var out bytes.Buffer
	err := Run(t.Context(), Config{
		Dir: t.TempDir(), Relays: 6, Mailboxes: 9, Operators: 9, Vaults: 2, Days: 3, KeeperDay: 3, Day: time.Second, ProbeEvery: 100 * time.Millisecond,
		Replaced: 0.1, Faulty: 0.1, faults: map[wire.Role][]fault{wire.Relay: {fault(liar.Tamper)}, wire.Mailbox: {refuses}},
	}, &out)
	if err != nil {
		t.Errorf("%v:\n%s", err, &out)
	}
	for _, want := range []string{"relay leaves: dead +3 ", "relay leaves: tamper +3 ", "refuses writes +3 ", "is back +6 ", "is listed +6 ", "at the end +2 "} {
		if !regexp.MustCompile(want).Match(out.Bytes()) {
			t.Errorf("no %q in:\n%s", want, &out)
		}
	}
}

func TestLoadAndMovesAreJudged(t *testing.T) {
	edition := func(operatorOf func(int) int) *serverlist.List {
		list := new(serverlist.List)
		for i := range 20 {
			list.Relays = append(list.Relays, wire.Server{Key: wire.Key{byte(i)}, Operator: fmt.Sprint(operatorOf(i))})
		}
		return list
	}
	even, skewed := edition(func(i int) int { return i }), edition(func(i int) int { return min(i, 1) })
	shorter := even.Without(wire.Relay, func(s wire.Server) bool { return s.Key[0] == 19 })
	for name, c := range map[string]struct {
		before, after *serverlist.List
		passes        bool
	}{"one leaves": {even, shorter, true}, "one is in every vault": {skewed, skewed, false}, "half of all move": {skewed, shorter, false}} {
		r := &run{Config: Config{Sample: 4000}, out: io.Discard}
		r.judgeLoad(c.after, wire.Relay)
		if r.judgeMoves([]*serverlist.List{c.before, c.after}, wire.Relay); (r.violations == 0) != c.passes {
			t.Errorf("%s: %d violations", name, r.violations)
		}
	}
}

func TestAFailedSyncIsJudged(t *testing.T) {
	began := time.Now()
	err := fmt.Errorf("%w: this device needs 2 of 3 mailboxes, and could not read 127.1.1.1:1, 127.1.1.2:1", keystead.ErrUnreached)
	for mended, passes := range map[time.Time]bool{{}: true, began.Add(time.Second): true, began.Add(-time.Second): false} {
		r := &run{out: io.Discard}
		r.mended.Store("127.1.1.1:1", time.Time{})
		r.mended.Store("127.1.1.2:1", mended)
		if r.judgeSync("vault", began, err); (r.violations == 0) != passes {
			t.Errorf("mended at %v: %d violations", mended, r.violations)
		}
	}
}
