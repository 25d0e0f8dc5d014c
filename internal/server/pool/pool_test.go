package pool

import (
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
)

func keyOf(n int) ed25519.PrivateKey { return ed25519.NewKeyFromSeed(fmt.Appendf(nil, "%32d", n)) }

func publicHalf(key ed25519.PrivateKey) wire.Key { return wire.Key(key[ed25519.SeedSize:]) }

var (
	publisher, keeper = keyOf(-1), keyOf(-2)
	operators         = map[string]ed25519.PrivateKey{"a": keyOf(-3), "b": keyOf(-4), "c": keyOf(-5)}
)

type world struct {
	*testing.T
	*Pool
	now  time.Time
	list *serverlist.List
	made int
}

func newWorld(t *testing.T) *world {
	charter, named := &serverlist.List{URL: "http://pool.example/"}, map[string]serverlist.Operator{}
	for name, key := range operators {
		named[name] = serverlist.Operator{Key: publicHalf(key)}
	}
	charter.SignCharter(publisher, publicHalf(keeper), named, false)
	w := &world{T: t, Pool: new(Pool), now: time.Unix(1_800_000_000, 0).UTC(), list: new(serverlist.List)}
	w.SetCharter(charter)
	return w
}

// wish is a new server's. It is vouched for if the operator is one of the charter's.
func (w *world) wish(role wire.Role, operator string) Registration {
	w.made++
	r := Registration{
		Pool: publicHalf(publisher), Time: w.now, Key: publicHalf(keyOf(w.made)), Addrs: []string{fmt.Sprintf("s%d.example:443", w.made)},
		Roles: []wire.Role{role}, Can: []string{serverlist.Editions}, Operator: operator, Size: 1,
	}
	if key, ok := operators[operator]; ok {
		r.Vouch = serverlist.Vouch(key, r.Key)
	}
	return r
}

func (w *world) admit(r Registration, network string) error {
	return w.Admit(r, &Report{Addrs: r.Addrs, Passed: r.Addrs, Network: network}, w.now)
}

func (w *world) add(n int, role wire.Role, operator string) (keys []wire.Key) {
	w.Helper()
	for range n {
		r := w.wish(role, operator)
		if err := w.admit(r, r.Addrs[0]); err != nil {
			w.Fatal(err)
		}
		keys = append(keys, r.Key)
	}
	return keys
}

func (w *world) rounds(n int, down ...wire.Key) {
	for range n {
		w.now = w.now.Add(time.Minute)
		reports := map[wire.Key]Report{}
		for _, m := range w.Members {
			if reports[m.Key] = (Report{Addrs: m.Addrs, Passed: m.Addrs, Network: m.Network}); slices.Contains(down, m.Key) {
				reports[m.Key] = Report{Addrs: m.Addrs, Fault: "down"}
			}
		}
		w.Observe(reports, w.now)
	}
}

// publish returns the next edition as a device reads it.
func (w *world) publish() *serverlist.List {
	w.Helper()
	next := w.Draft(w.list, w.now)
	next.Sign(keeper, w.now)
	list, err := serverlist.Parse(next.Marshal())
	if err != nil {
		w.Fatal(err)
	}
	w.list = list
	return list
}

func (w *world) wantRetiring(when string, keys ...wire.Key) {
	w.Helper()
	if got := w.publish().Retiring; len(got) != len(keys) || slices.ContainsFunc(keys, func(k wire.Key) bool { return !slices.Contains(got, k) }) {
		w.Errorf("%s, %d are retiring, and not the %d expected", when, len(got), len(keys))
	}
}

func TestOnlyALastingFaultRetires(t *testing.T) {
	w := newWorld(t)
	one := w.add(5, wire.Mailbox, "")[0]
	for range 5 {
		w.rounds(inARow-1, one)
		w.wantRetiring("after a hang")
		w.rounds(1)
	}
	w.rounds(inARow, one)
	w.rounds(inARow - 1)
	w.wantRetiring("after a fault", one)
	w.rounds(1)
	w.wantRetiring("after its end")
	if w.rounds(inARow+24*60, one); len(w.publish().Mailboxes) != 4 {
		t.Error("a server that failed for a day is listed")
	}
}

func TestTheKeepersOwnFaultRetiresNobody(t *testing.T) {
	w := newWorld(t)
	relays, mailboxes := w.add(10, wire.Relay, ""), w.add(2, wire.Mailbox, "")
	w.rounds(3*24*60, slices.Concat(relays, mailboxes)...)
	w.wantRetiring("with no network")
	w.rounds(2*24*60, slices.Concat(relays[1:], mailboxes[1:])...)
	if w.wantRetiring("with only the servers beside it"); len(w.Members) != 12 {
		t.Fatalf("%d of 12 servers are left", len(w.Members))
	}
	w.rounds(maxDoubted, relays[:8]...)
	w.wantRetiring("with part of one")
	w.rounds(inARow, relays[:8]...)
	w.wantRetiring("when most stay away", relays[:8]...)
	w.rounds(2*24*60, mailboxes...)
	if l := w.publish(); l.Retiring != nil || len(l.Mailboxes) != 1 || l.Mailboxes[0].Key != mailboxes[0] {
		t.Errorf("with every mailbox down: %s", l.Marshal())
	}
}

func TestWeightIsEarned(t *testing.T) {
	w := newWorld(t)
	r := w.wish(wire.Mailbox, "not in the charter")
	r.Size, r.Roles = MaxSize, roles
	if err := w.admit(r, "n"); err != nil {
		t.Fatal(err)
	}
	for age, want := range map[time.Duration][2]uint16{0: {8, 8}, time.Hour: {64, 8}, day: {64, 16}, 3 * day: {64, 32}, 7 * day: {64, 64}} {
		l := w.Draft(w.list, w.now.Add(age))
		if got := [2]uint16{l.Traits(wire.Relay, r.Key).Weight, l.Traits(wire.Mailbox, r.Key).Weight}; got != want || l.Relays[0].Operator != "" {
			t.Errorf("at %v a stranger has %v and the name %q", age, got, l.Relays[0].Operator)
		}
	}
	w.add(50, wire.Relay, "a")
	if w.now = w.now.Add(day); w.publish().Traits(wire.Relay, r.Key).Weight != unit {
		t.Error("a network has more than a fiftieth of the vouched weight")
	}
}

func TestANetworkIsCapped(t *testing.T) {
	w := newWorld(t)
	for i := range maxStrangers + 1 {
		if err := w.admit(w.wish(wire.Relay, ""), "n"); (err == nil) != (i < maxStrangers) {
			t.Errorf("stranger %d: %v", i, err)
		}
	}
	if err := w.admit(w.wish(wire.Relay, "a"), "n"); err != nil {
		t.Error(err)
	}
	mover := w.Find(w.add(1, wire.Relay, "")[0])
	w.Observe(map[wire.Key]Report{mover.Key: {Addrs: mover.Addrs, Network: "n"}}, w.now)
	w.wantRetiring("after a name is pointed at a full network", mover.Key)
	for addr, want := range map[string]string{"::ffff:198.51.100.7": "198.51.0.0/16", "2001:db8:1::1": "2001:db8::/32"} {
		if got := NetworkOf(netip.MustParseAddr(addr)); got != want {
			t.Errorf("%s is in %s", addr, got)
		}
	}
}

func TestDrainingLastsAWeekAndNoReplayUndoesIt(t *testing.T) {
	w := newWorld(t)
	first := w.Find(w.add(2, wire.Mailbox, "")[0]).Registration
	leave := first
	leave.Time, leave.Leaving = first.Time.Add(time.Second), true
	if err := w.Admit(leave, nil, w.now); err != nil || w.admit(first, "n") == nil {
		t.Fatal(err)
	}
	w.rounds(7*24*60 - 1)
	w.wantRetiring("for a week", first.Key)
	if w.rounds(1); len(w.publish().Mailboxes) != 1 {
		t.Error("it is still listed")
	}
}

func TestNoStepOfTheClockShortensALeaversWeek(t *testing.T) {
	w := newWorld(t)
	leave := w.Find(w.add(2, wire.Mailbox, "")[0]).Registration
	leave.Time, leave.Leaving = leave.Time.Add(time.Second), true
	if err := w.Admit(leave, nil, w.now); err != nil {
		t.Fatal(err)
	}
	for _, step := range []time.Duration{10 * day, -10 * day} {
		w.now = w.now.Add(step)
		w.rounds(5)
	}
	w.rounds(6 * 24 * 60)
	w.wantRetiring("after six days", leave.Key)
	if w.rounds(24 * 60); len(w.publish().Mailboxes) != 1 {
		t.Error("it is still listed after its week")
	}
}

func TestAServerThatDiesWhileTheClockIsAheadIsForgottenAfterADay(t *testing.T) {
	w := newWorld(t)
	dead := w.add(4, wire.Mailbox, "")[0]
	w.now = w.now.Add(365 * day)
	w.rounds(inARow, dead)
	w.now = w.now.Add(-365 * day)
	if w.rounds(24*60+1, dead); w.Find(dead) != nil {
		t.Error("it is still listed")
	}
}

func TestAFullPoolStillMakesAnEdition(t *testing.T) {
	for _, length := range []int{1, 130} {
		w, random := newWorld(t), rand.New(rand.NewPCG(1, 2))
		for _, operator := range []string{"", "a"} {
			had := len(w.Members)
			for err := error(nil); err == nil; {
				r := w.wish(wire.Relay, operator)
				for i := range 2 {
					path := make([]byte, length)
					for j := range path {
						path[j] = byte('&' + random.IntN(54))
					}
					r.Addrs = append(r.Addrs[:i], fmt.Sprintf("ws://h%d/%s", i, path))
				}
				err = w.admit(r, fmt.Sprint(w.made))
			}
			if len(w.Members) == had {
				t.Errorf("no room for the servers of %q", operator)
			}
		}
		w.publish()
	}
}

func TestTheHistoryIsAllThatAKeeperNeeds(t *testing.T) {
	w := newWorld(t)
	keys := slices.Concat(w.add(4, wire.Mailbox, "a"), w.add(4, wire.Relay, ""))
	w.Convict(keys[0])
	w.rounds(inARow, keys[1])
	data, _ := json.Marshal(w.Pool)
	var again Pool
	if err := json.Unmarshal(data, &again); err != nil {
		t.Fatal(err)
	}
	if again.SetCharter(w.charter); !reflect.DeepEqual(&again, w.Pool) {
		t.Errorf("%s is read as %+v", data, again)
	}
}

func TestBadRegistrations(t *testing.T) {
	for want, change := range map[string]func(*Registration){
		"not signed":  func(r *Registration) { r.Key = publicHalf(keeper) },
		"this pool's": func(r *Registration) { r.Pool = publicHalf(keeper) },
		"clock":       func(r *Registration) { r.Time = r.Time.Add(2 * day) },
		"size":        func(r *Registration) { r.Size = MaxSize + 1 },
		"release":     func(r *Registration) { r.Release = "\x1b[2J" },
		"role":        func(r *Registration) { r.Roles = nil },
		"4 addresses": func(r *Registration) { r.Addrs = strings.Fields("a:1 b:1 c:1 d:1 e:1") },
		"WebSocket":   func(r *Registration) { r.Addrs = append(r.Addrs, "ftp://a") },
		"not listed":  func(r *Registration) { r.Leaving = true },
	} {
		w := newWorld(t)
		r := w.wish(wire.Relay, "")
		change(&r)
		r, err := ParseRegistration(r.Sign(keyOf(w.made)))
		if err == nil {
			err = w.admit(r, "n")
		}
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("wanted %q, and got %v", want, err)
		}
	}
}

// FuzzRegistration signs what it is given, as any volunteer can. Whatever is admitted must make an edition that devices take.
func FuzzRegistration(f *testing.F) {
	w := newWorld(nil)
	_, body, _ := strings.Cut(string(w.wish(wire.Mailbox, "a").Sign(keyOf(1))), "\n")
	f.Add(body)
	f.Add(strings.Replace(body, `\"can\"`, `\"weight\":9999,\"anchor\":1,\"token\":\"t\",\"network\":\"x\",\"also\":[\"ws://b/<i>\"],\"can\"`, 1))
	f.Fuzz(func(t *testing.T, body string) {
		r, err := ParseRegistration(fmt.Appendf(nil, "%x\n%s", ed25519.Sign(keyOf(1), []byte(registrationLabel+body)), body))
		if w := newWorld(t); err == nil && w.admit(r, "n") == nil {
			l := w.publish()
			if got := l.Traits(r.Roles[0], r.Key); l.HasToken() || int(got.Weight) > r.Size*unit/8 || got.Anchor.Group != 0 || got.Unknown != nil {
				t.Errorf("it took too much: %s", l.Marshal())
			}
		}
	})
}

func TestStrangersWhoFallSilentDelayNothing(t *testing.T) {
	for operator, age := range map[string]time.Duration{"a": 0, "": veteranAge} {
		w := newWorld(t)
		honest := w.add(5, wire.Relay, operator)
		w.now = w.now.Add(age)
		silent := append(w.add(50, wire.Relay, ""), honest[0])
		w.rounds(inARow, silent...)
		w.wantRetiring(fmt.Sprintf("beside servers of %q", operator), silent...)
	}
}

func TestVouchedServersBesideTheKeeperDoNotClearIt(t *testing.T) {
	w := newWorld(t)
	for range 5 {
		if err := w.admit(w.wish(wire.Relay, "a"), "the keeper's"); err != nil {
			t.Fatal(err)
		}
	}
	w.rounds(2*maxDoubted, w.add(50, wire.Relay, "")...)
	w.wantRetiring("with the uplink cut")
}
