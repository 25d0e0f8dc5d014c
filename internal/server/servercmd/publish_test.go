package servercmd

import (
	"crypto/ed25519"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"keystead.example/keystead/internal/host/direct/reflector"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
)

func serving(t *testing.T, role wire.Role) wire.Server { return servingWith(t, Options{Role: role}) }

func servingWith(t *testing.T, options Options) wire.Server {
	ready, done := make(chan wire.Server, 1), make(chan error, 1)
	options.Dir, options.Listen, options.Ready = t.TempDir(), "127.0.0.1:0", func(s wire.Server) { ready <- s }
	go func() { done <- Run(t.Context(), options) }()
	select {
	case s := <-ready:
		t.Cleanup(func() {
			if err := <-done; err != nil {
				t.Error(err)
			}
		})
		return s
	case err := <-done:
		t.Fatal(err)
		return wire.Server{}
	}
}

// onList runs a list command on a file that holds l, and returns its output and what the file holds afterwards.
func onList(t *testing.T, l *serverlist.List, verb string, args ...string) (string, *serverlist.List, error) {
	path := filepath.Join(t.TempDir(), "servers.json")
	must(0, os.WriteFile(path, l.Marshal(), 0o600))
	out, err := exec.CommandContext(t.Context(), "keystead-server", append([]string{"list", verb, path}, args...)...).CombinedOutput()
	return string(out), must(serverlist.Parse(must(os.ReadFile(path)))), err
}

// That is how `both --listen` lists its one server.
func TestAMailboxInBothRolesPassesTheProbeAndTellsAnAddress(t *testing.T) {
	one := serving(t, wire.Mailbox)
	if out, _, err := onList(t, &serverlist.List{Relays: []wire.Server{one}, Mailboxes: []wire.Server{one}}, "probe"); err != nil {
		t.Error(out)
	}
	if out, _, err := onList(t, &serverlist.List{Relays: []wire.Server{one}}, "probe"); err == nil || !strings.Contains(out, "wrong role") {
		t.Errorf("as a relay alone: %s", out)
	}

	conn := must(net.Dial("udp", one.Addr))
	defer conn.Close()
	must(conn.Write(reflector.Request(reflector.ID{1})))
	must(0, conn.SetReadDeadline(time.Now().Add(30*time.Second)))
	answer := make([]byte, 100)
	n, err := conn.Read(answer)
	if _, seen, ok := reflector.ParseAnswer(answer[:n]); !ok || seen.String() != conn.LocalAddr().String() {
		t.Errorf("it sees %v at %v: %v", conn.LocalAddr(), seen, err)
	}
}

func TestProbeFindsWrongRolesAndKeys(t *testing.T) {
	relay, mailbox := serving(t, wire.Relay), serving(t, wire.Mailbox)
	list := &serverlist.List{Relays: []wire.Server{relay}, Mailboxes: []wire.Server{mailbox}}
	if out, _, err := onList(t, list, "probe"); err != nil {
		t.Fatal(out)
	}
	miscast, impostor := serving(t, wire.Relay), wire.Server{Addr: relay.Addr, Key: wire.Key{1}}
	list.Relays, list.Mailboxes = append(list.Relays, impostor), append(list.Mailboxes, miscast)
	if out, after, err := onList(t, list, "probe"); err == nil || !strings.Contains(out, "wrong role") || after.Retiring != nil {
		t.Fatal(out)
	}
	if out, after, err := onList(t, list, "probe", "--retire"); err != nil || !slices.Equal(after.Retiring, []wire.Key{impostor.Key, miscast.Key}) {
		t.Fatal(out)
	}
}

func TestProbeFindsAMailboxThatTakesNoDeposit(t *testing.T) {
	options := Options{Role: wire.Mailbox}
	options.Mailbox.MaxDisk = 1
	list := &serverlist.List{Mailboxes: []wire.Server{servingWith(t, options)}}
	if out, _, err := onList(t, list, "probe"); err == nil || !strings.Contains(out, "refuses deposits") {
		t.Fatal(out)
	}
}

func TestOnlyAProofRemovesAMailbox(t *testing.T) {
	public, key, _ := ed25519.GenerateKey(nil)
	liar, honest := wire.Server{Addr: "liar.example:1", Key: wire.Key(public)}, wire.Server{Addr: "honest.example:1", Key: wire.Key{1}}
	list := &serverlist.List{Mailboxes: []wire.Server{liar, honest}}
	proof := func(against wire.Key) string {
		// The address is the accuser's word, and must not count.
		fault := format.Fault{Server: against, Addr: honest.Addr}
		for slot := range byte(2) {
			receipt := wire.Receipt{Incarnation: wire.Incarnation{1}, Marks: []wire.Mark{{Slot: wire.SlotID{slot}, Counter: 1}}}
			receipt.Sign(key)
			fault.Receipts = append(fault.Receipts, format.Receipt{Receipt: receipt})
		}
		path := filepath.Join(t.TempDir(), "proof")
		must(0, os.WriteFile(path, format.ProofText((&format.Proof{Fault: &fault}).Marshal()), 0o600))
		return path
	}
	if out, after, err := onList(t, list, "convict", proof(honest.Key)); err == nil || len(after.Mailboxes) != 2 {
		t.Fatal(out)
	}
	if out, after, err := onList(t, list, "convict", proof(liar.Key)); err != nil || !slices.Equal(after.Mailboxes, []wire.Server{honest}) {
		t.Fatal(out)
	}
	first := must(os.ReadFile(proof(liar.Key)))
	public, key, _ = ed25519.GenerateKey(nil)
	list.Mailboxes = append(list.Mailboxes, wire.Server{Addr: "second.example:1", Key: wire.Key(public)})
	two := proof(wire.Key(public))
	must(0, os.WriteFile(two, append(first, must(os.ReadFile(two))...), 0o600))
	if out, after, err := onList(t, list, "convict", two); err != nil || !slices.Equal(after.Mailboxes, []wire.Server{honest}) {
		t.Fatal("with two proofs in a file:", out)
	}
}

func TestProbeCountsOnlyServersInService(t *testing.T) {
	inService, retiring := serving(t, wire.Relay), serving(t, wire.Relay)
	inService.Key = wire.Key{1} // so it fails
	list := &serverlist.List{Relays: []wire.Server{inService, retiring}, Retiring: []wire.Key{retiring.Key}}
	if out, after, err := onList(t, list, "probe", "--retire"); err == nil || len(after.Retiring) != 1 {
		t.Fatal(out)
	}
}

func TestServersThatAreAddedAtOnceAreAllKept(t *testing.T) {
	const servers = 16
	path := filepath.Join(t.TempDir(), "servers.json")
	var all errgroup.Group
	for n := range byte(servers) {
		cmd := exec.CommandContext(t.Context(), "keystead-server", "list", "add", path, "relay")
		cmd.Stdin = strings.NewReader(fmt.Sprintf(`{"addr": "relay%d.example:1", "key": "%x"}`, n, wire.Key{n + 1}))
		all.Go(cmd.Run)
	}
	must(0, all.Wait())
	if kept := len(must(serverlist.Parse(must(os.ReadFile(path)))).Relays); kept != servers {
		t.Errorf("%d of %d servers are kept", kept, servers)
	}
}

func TestProbeNeverRetiresMostOfOneRole(t *testing.T) {
	back := serving(t, wire.Relay)
	list := &serverlist.List{
		Relays:    []wire.Server{serving(t, wire.Relay), serving(t, wire.Relay), back},
		Mailboxes: []wire.Server{serving(t, wire.Relay)}, // so it fails
		Retiring:  []wire.Key{back.Key},
	}
	if out, after, err := onList(t, list, "probe", "--retire"); err == nil || len(after.Retiring) != 1 || !strings.Contains(out, "is retiring, but answers") {
		t.Fatal(out)
	}
}
