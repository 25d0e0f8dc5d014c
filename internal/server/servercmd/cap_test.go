package servercmd

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http/httptest"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"keystead.example/keystead/internal/host/transport"
	"keystead.example/keystead/internal/proto/datagram"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server/monthly"
	"keystead.example/keystead/lab/udpclient"
)

func TestAServerAnnouncesItsCapAndThenKeepsIt(t *testing.T) {
	for _, role := range []wire.Role{wire.Relay, wire.Mailbox} {
		t.Run(role.String(), func(t *testing.T) {
			t.Parallel()
			today := time.Now()
			o := Options{Role: role, Dir: t.TempDir(), MonthlyCap: 1_000_000, Drain: time.Millisecond, Now: func() time.Time { return today }}
			log := must(os.CreateTemp(t.TempDir(), ""))
			defer log.Close()
			o.Logger = slog.New(slog.NewTextHandler(log, nil))
			s := launch(t, o)
			// use has the server count some 20 kB, and returns what it said first.
			use := func() (nearCap bool, err error) {
				c, err := transport.Dialer{}.Connect(t.Context(), s.entry, wire.Name{1})
				if err != nil {
					return false, err
				}
				defer c.Close()
				must(c.Write(wire.Append(wire.Append(nil, &wire.Packet{Data: make([]byte, 15_000)}), &wire.Ping{})))
				must(wire.Read(c))
				return c.Welcome.NearCap, nil
			}
			watcher, held := leased(t, s.entry), must(dial(s.entry))
			join(t, held)
			uses := 0
			for ; !must(use()); uses++ {
			}
			if uses < 35 || uses > 850/15 {
				t.Errorf("it was announced after %d uses", uses)
			}
			must(watcher.Await(datagram.Ended, udpclient.Patience))
			if m, ok := must(wire.Read(held)).(*wire.Refusal); !ok || m.Code != wire.RefusedBusy || m.RetryAfter > time.Second {
				t.Errorf("a connection from before got %+v", m)
			}
			if join(t, must(dial(s.entry))).NearCap {
				t.Error("an earlier release was sent what it cannot read")
			}

			s.stop()
			s = launch(t, o)
			nearCap, err := use()
			for uses = 0; nearCap; uses++ {
				nearCap, err = use()
			}
			if uses == 0 || uses > 7 || err == nil || !strings.Contains(err.Error(), "monthly cap") {
				t.Fatalf("%d uses after a restart: %v", uses, err)
			}
			for !strings.Contains(string(must(os.ReadFile(log.Name()))), "is silent") {
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				if _, err := (transport.Dialer{}).Connect(ctx, s.entry, wire.Name{1}); err == nil {
					t.Fatal("it serves again")
				}
				cancel()
			}
			s.stop()
			month := must(monthly.Open(monthly.Config{Cap: 1 << 40, FirstDay: 1, File: filepath.Join(o.Dir, trafficFile), Now: o.Now}))
			if err := month.Close(); err != nil || month.Used() < 990_000 || month.Used() > o.MonthlyCap {
				t.Errorf("it fell silent at %d bytes: %v", month.Used(), err)
			}
		})
	}
}

func TestTheCapIsAnnouncedBehindAProxy(t *testing.T) {
	t.Parallel()
	s := launchHavingUsed(t, 860_000)
	proxy := httptest.NewServer(s.WebSocket(nil))
	defer proxy.Close()
	s.entry.Addr = "ws://" + proxy.Listener.Addr().String()
	c := must(transport.Dialer{AsksTicket: true}.Connect(t.Context(), s.entry, wire.Name{1}))
	defer c.Close()
	if !c.Welcome.NearCap || c.Ticket(wire.Name{1}) == nil {
		t.Errorf("its Welcome is %+v", c.Welcome)
	}
}

// launchHavingUsed starts a relay that has counted so many bytes of a million.
func launchHavingUsed(t *testing.T, bytes int) stoppable {
	o := Options{Role: wire.Relay, Dir: t.TempDir(), MonthlyCap: 1_000_000}
	count := fmt.Sprintf(`{"since":%q,"bytes":%d}`, time.Now().Add(time.Hour).Format(time.RFC3339), bytes)
	must(0, os.WriteFile(filepath.Join(o.Dir, trafficFile), []byte(count), 0o600))
	return launch(t, o)
}

func TestASilentServerDoesNotEvenAnswerADial(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux can filter a listener")
	}
	t.Parallel()
	s := launchHavingUsed(t, 999_000)
	for begin := time.Now(); time.Since(begin) < 30*time.Second; time.Sleep(10 * time.Millisecond) {
		c, err := net.DialTimeout("tcp", s.entry.Addr, 300*time.Millisecond)
		if os.IsTimeout(err) {
			return
		}
		_ = must(c, err).Close()
	}
	t.Error("it goes on answering")
}
