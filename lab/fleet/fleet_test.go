package fleet

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"keystead.example/keystead/internal/testrun"
	"keystead.example/keystead/lab/checker"
	"keystead.example/keystead/lab/child"
	"keystead.example/keystead/lab/report"
	"keystead.example/keystead/lab/workload"
)

func TestMain(m *testing.M) {
	child.Main(Roles()...)
	// A lie lasts a few seconds, which a busy disk can spend on one flush. No run here cuts a disk's power.
	const memory = "/dev/shm"
	if info, err := os.Stat(memory); err == nil && info.IsDir() && measureMachine(memory).disk > 4<<30 {
		_ = os.Setenv("TMPDIR", memory) // Or else the runs use the disk.
	}
	m.Run()
}

func parse(t *testing.T, text string) *workload.Workload {
	t.Helper()
	w, err := workload.Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func wholeRun(t *testing.T) {
	t.Helper()
	testrun.Long(t) // A run takes 30 s to settle.
	t.Parallel()
}

func requirePass(t *testing.T, r *report.Report, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
	if err := r.Summarize(t.Output()); err != nil || !r.Passed() || r.Undelivered > 0 || r.EditToPeer.N == 0 {
		t.Fatal("the run failed", err)
	}
}

func TestSmallWorkload(t *testing.T) {
	wholeRun(t)
	w, err := workload.Load("../workloads/small.json")
	if err != nil {
		t.Fatal(err)
	}
	s := Share{Workload: w, Out: t.TempDir()}
	if err := s.Run(t.Context(), io.Discard); err != nil {
		t.Fatal(err)
	}
	r, err := Merge(s.Out, nil, 0)
	requirePass(t, r, err)
	for _, key := range checker.Keys() {
		if r.Judged[key] == 0 {
			t.Errorf("nothing was judged under %s", key)
		}
	}
	// The report knows of these from the words of the devices' logs alone.
	dropped := func(l report.Liar) bool {
		return l.RejectedFor != "" && slices.ContainsFunc(l.Noticed, func(c checker.Catch) bool { return c.How == "dropped" })
	}
	if !slices.ContainsFunc(r.Liars, dropped) {
		t.Errorf("no liar is shown as rejected and dropped: %+v", r.Liars)
	}
	if _, err := os.Stat(s.data()); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("the stores were left behind: %v", err)
	}
}

// The second restore goes back to a moment at which the first had swapped the disk, but nothing had run on it yet.
func TestRestoreToWithinARestore(t *testing.T) {
	wholeRun(t)
	s := Share{Out: t.TempDir(), Workload: parse(t, `{"duration": "10s", "vaults": 2, "devices_per_vault": {"3": 1},
		"edits": {"per_second": 20}, "relays": 1, "mailboxes": 1, "events": [
		{"at": "3s", "do": "restore_old_disk", "target": "device", "fraction": 1, "by": "3s", "for": "4s"},
		{"at": "9s", "do": "restore_old_disk", "target": "device", "fraction": 1, "by": "4s"}]}`)}
	if err := s.Run(t.Context(), io.Discard); err != nil {
		t.Fatal(err)
	}
	r, err := Merge(s.Out, nil, 0)
	requirePass(t, r, err)
}

// Three shares run side by side. One is cut short and resumed; later, another's records go missing.
func TestSharesResumeAndMerge(t *testing.T) {
	wholeRun(t)
	w := parse(t, `{"duration": "8s", "vaults": 4, "devices_per_vault": {"3": 1}, "records_per_vault": {"median": 20},
		"edits": {"per_second": 20}, "direct_fraction": 0.3, "relays": 3, "mailboxes": 3,
		"events": [{"at": "2s", "do": "offline", "target": "device", "fraction": 0.5, "for": "2s"}]}`)
	hosts := []string{loopback(), loopback(), loopback()}
	if hosts[0] == hosts[1] {
		t.Skip("needs several loopback addresses")
	}
	out, start := t.TempDir(), time.Now().Add(5*time.Second)
	share := func(i int) Share {
		return Share{Workload: w, Layout: Layout{Hosts: hosts}, Index: i, Start: start, Out: out}
	}
	var shares errgroup.Group
	shares.Go(func() error { return share(0).Run(t.Context(), io.Discard) })
	shares.Go(func() error { return share(1).Run(t.Context(), io.Discard) })
	ctx, cancel := context.WithDeadline(t.Context(), start.Add(3*time.Second))
	defer cancel()
	victim := share(2)
	if err := victim.Run(ctx, io.Discard); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("the interrupted share returned %v", err)
	}
	time.Sleep(2 * time.Second)
	victim.Resume = true
	if err := errors.Join(victim.Run(t.Context(), io.Discard), shares.Wait()); err != nil {
		t.Fatal(err)
	}

	crashes := func(faults ...Outside) int {
		r, err := Merge(out, faults, 0)
		if err != nil {
			t.Fatal(err)
		}
		return r.Violations[checker.NoCrash]
	}
	if crashes() == 0 {
		t.Error("an unexplained crash passed")
	}
	cut := Outside{Machines: []int{2}, Do: "power_loss", At: workload.Duration(3 * time.Second)}
	r, err := Merge(out, []Outside{cut}, 0)
	requirePass(t, r, err)
	if err := os.RemoveAll(filepath.Join(out, "records", "share-1")); err != nil {
		t.Fatal(err)
	}
	if crashes(cut) == 0 || crashes(cut, Outside{Machines: []int{1}, Do: "destroy"}) > 0 {
		t.Error("a missing share must count as a crash, unless its machine was destroyed")
	}
}

func TestRunTooLargeForTheMachineIsRefused(t *testing.T) {
	s := Share{Out: t.TempDir(), Workload: parse(t, `{"duration": "1s", "vaults": 1000, "devices_per_vault": {"5": 1},
		"records_per_vault": {"median": 1000000}, "attachments": {"fraction": 1, "median_bytes": 100000000}}`)}
	if err := s.Run(t.Context(), io.Discard); err == nil || !strings.Contains(err.Error(), "of disk") {
		t.Fatalf("got %v", err)
	}
}

func TestEntriesWithNoEffectAreNamed(t *testing.T) {
	s := Share{Out: t.TempDir(), Workload: parse(t, `{"duration": "9s", "vaults": 2, "devices_per_vault": {"1": 1}, "relays": 1,
		"malicious": [{"role": "relay", "fraction": 1, "behaviour": "slow"}, {"role": "relay", "behaviour": "forge"}],
		"events": [{"at": "1s", "do": "kill", "target": "relay"}, {"at": "2s", "do": "remove_device"}]}`)}
	var said strings.Builder
	if _, err := s.prepare(&said); err != nil {
		t.Fatal(err)
	}
	if got := said.String(); strings.Count(got, "warning:") != 2 || !strings.Contains(got, "events[1]") || !strings.Contains(got, "malicious[1]") {
		t.Errorf("it said:\n%s", got)
	}
}

// The sponsor is down when the pairing is due, and both are wiped before it returns.
func TestPairingThatNeverBeginsIsASample(t *testing.T) {
	wholeRun(t)
	s := Share{Out: t.TempDir(), Workload: parse(t, `{"duration": "4s", "vaults": 1, "devices_per_vault": {"1": 1}, "relays": 1, "events": [
		{"at": "1s", "do": "kill", "target": "device", "for": "9s"}, {"at": "2s", "do": "pair_device"},
		{"at": "3s", "do": "wipe", "target": "device", "fraction": 1}]}`)}
	if err := s.Run(t.Context(), io.Discard); err != nil {
		t.Fatal(err)
	}
	r, err := Merge(s.Out, nil, 0)
	if err != nil {
		t.Fatal(err)
	}
	if !r.Passed() || r.Pairing.N != 1 || r.Pairing.Interrupted != 1 {
		t.Errorf("pairings: %+v; violations: %+v", r.Pairing, r.Explained)
	}
}

func TestVaultsAreSpreadOverMachines(t *testing.T) {
	w := parse(t, `{"duration": "1s", "vaults": 50, "devices_per_vault": {"5": 1}, "relays": 4, "mailboxes": 2, "direct_fraction": 1}`)
	p, err := newPlacement(w, Layout{Hosts: make([]string, 12), ServerHosts: 3, Port: DefaultPort})
	if err != nil {
		t.Fatal(err)
	}
	taken := map[place]bool{}
	for _, v := range p.Vaults {
		machines := map[int]bool{}
		for _, i := range v.Devices {
			at := p.devices[i]
			if at.machine < 3 || machines[at.machine] || taken[at] {
				t.Fatalf("device %d is misplaced at %v", i, at)
			}
			machines[at.machine], taken[at] = true, true
		}
	}
}

func TestRolesAndWholeVaultsGetTheirOwnMachines(t *testing.T) {
	w := parse(t, `{"duration": "1s", "vaults": 50, "devices_per_vault": {"5": 1}, "relays": 7, "mailboxes": 5, "recorded_in_full": 0.1}`)
	p, err := newPlacement(w, Layout{Hosts: make([]string, 12), ServerHosts: 5, MailboxHosts: 2, WholeVaults: true, Port: DefaultPort})
	if err != nil {
		t.Fatal(err)
	}
	for i, at := range p.servers {
		if at.machine >= 5 || (at.machine >= 3) != (p.Servers[i].Role == workload.Mailboxes) || at == p.timekeeper {
			t.Errorf("server %d is misplaced at %v", i, at)
		}
	}
	inFull := 0
	for _, v := range p.Vaults {
		elsewhere := func(i int) bool { return p.devices[i].machine != p.devices[v.Devices[0]].machine }
		if slices.ContainsFunc(v.Devices, elsewhere) {
			t.Errorf("%+v is spread", v)
		}
		if !v.Brief {
			inFull++
		}
	}
	if inFull != 5 {
		t.Errorf("%d vaults are recorded in full", inFull)
	}
}
