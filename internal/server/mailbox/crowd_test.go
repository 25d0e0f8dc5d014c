package mailbox

import (
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keystead.example/keystead/internal/host/udpport"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server"
	"keystead.example/keystead/internal/testrun"
	"keystead.example/keystead/lab/udpclient"
)

// Writers, repeats and readers race on one box by both ways in. Each request commits to the latest receipts.
func TestNoCrowdConvictsAnHonestMailbox(t *testing.T) {
	testrun.Long(t)
	for name, memory := range map[string]int64{"all in memory": 0, "little memory": 3000} {
		t.Run(name, func(t *testing.T) {
			disk := newDisk(vfs.NewMem())
			disk.syncTime = time.Millisecond
			s := open(t, disk, Config{Now: ticking(), WakeCache: memory})
			address := listen(t, s)
			var (
				mu       sync.Mutex
				receipts []*wire.Receipt
				probes   []*wire.Probe
				wg       sync.WaitGroup
			)
			for device := range 16 {
				udp, err := udpclient.Dial(t.Context(), address, testBox)
				must(t, err)
				t.Cleanup(func() { _ = udp.Close() })
				ask := udp.Request
				if device%4 == 0 {
					ask = func(m wire.Message) (wire.Message, error) { return s.Serve(client{box: testBox}, m), nil }
				}
				wg.Go(func() {
					for n := range uint64(100) {
						mu.Lock()
						probe := wire.NewProbe([16]byte{byte(device), byte(n)}, receipts[max(0, len(receipts)-20):]...)
						mu.Unlock()
						c := deposit(testBox, device, 1+n/2, 100, newPart(int(n/2), 100))
						c.Nonce, c.Backlog = probe.Nonce(), wire.MaxBacklog
						var m wire.Message = c
						if device >= 5 {
							m = c.Read()
							time.Sleep(disk.syncTime) // to last as long as the writers
						}
						reply, err := ask(m)
						shown, ok := reply.(*wire.CheckedIn)
						if !ok {
							t.Errorf("got %+v, %v", reply, err)
							return
						}
						mu.Lock()
						receipts, probes = append(receipts, &shown.Receipt), append(probes, probe)
						mu.Unlock()
					}
				})
			}
			wg.Wait()
			batched := 0
			for i, r := range receipts {
				if batched += min(len(r.Path), 1); !r.Verify(serverName) {
					t.Fatalf("%+v does not verify", r)
				}
				for _, other := range receipts {
					if r.Contradicts(other) || probes[i].ShowsStale(other, r) {
						t.Fatalf("%+v and %+v convict", other, r)
					}
				}
			}
			if t.Logf("%d of %d were batched", batched, len(receipts)); batched == 0 || s.failures.Load() > 0 {
				t.Errorf("%d failures of the store; want none, and some batches", s.failures.Load())
			}
		})
	}
}

// listen puts s behind a server that takes connections and datagrams.
func listen(t *testing.T, s *Service) wire.Server {
	return listenBy(t, s, func(port udpport.Port) udpport.Port { return port })
}

func listenBy(t *testing.T, s *Service, wrap func(udpport.Port) udpport.Port) wire.Server {
	srv, err := server.New(server.Config{Key: serverKey, Handler: s})
	must(t, err)
	t.Cleanup(func() { _ = srv.Close() })
	var address string
	eventually(t, "a port is free for both", func() bool {
		ln, err := server.Listen(t.Context(), "127.0.0.1:0")
		must(t, err)
		address = ln.Addr().String()
		port, err := udpport.Listen(netip.MustParseAddrPort(address), 1)
		if err != nil {
			must(t, ln.Close())
			return false
		}
		srv.ServeDatagrams(wrap(port), t.TempDir())
		go func() { _ = srv.Serve(ln) }()
		return true
	})
	return wire.Server{Addr: address, Key: serverName}
}
