package fleet

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/fstest"
)

const tiny = `{"duration": "1s", "vaults": 1, "devices_per_vault": {"1": 1}}`

func TestSeedingHoldsFieldsInMemoryButNotAttachments(t *testing.T) {
	need := func(contents string) float64 {
		w := parse(t, `{"duration": "1s", "vaults": 1, "devices_per_vault": {"20": 1}, `+contents+`}`)
		sup, err := (&Share{Out: t.TempDir(), Force: true, Workload: w}).prepare(io.Discard)
		if err != nil {
			t.Fatal(err)
		}
		return sup.needs().memory
	}
	if got := need(`"records_per_vault": {"median": 100000}, "record_bytes": {"median": 2000}`); got < 1e9 {
		t.Errorf("200 MB of fields are said to need %s", size(got))
	}
	if got := need(`"records_per_vault": {"median": 100}, "attachments": {"fraction": 1, "median_bytes": 20000000}`); got > 1e9 {
		t.Errorf("2 GB of attachments are said to need %s", size(got))
	}
}

func TestContainersLimitIsRead(t *testing.T) {
	for _, c := range []struct {
		name, text string
		want       float64
	}{{"memory.max", "4096\n", 4096}, {"memory/memory.limit_in_bytes", "8192\n", 8192}, {"memory.max", "max\n", unlimited.memory}} {
		if got := containerMemory(fstest.MapFS{c.name: {Data: []byte(c.text)}}); got != c.want {
			t.Errorf("%s with %q gave %v", c.name, c.text, got)
		}
	}
}

func TestASecondRunLeavesTheFirstsStoresAlone(t *testing.T) {
	first := Share{Out: t.TempDir(), Data: t.TempDir()}
	release, err := first.claimData()
	if err := errors.Join(err, image{"db": "kept"}.write(first.deviceDisk(0))); err != nil {
		t.Fatal(err)
	}
	defer release()
	second := Share{Out: t.TempDir(), Data: first.Data, Workload: parse(t, tiny)}
	if err := second.Run(t.Context(), io.Discard); err == nil || !strings.Contains(err.Error(), "another run") {
		t.Errorf("got %v", err)
	}
	if readImage(t, string(first.deviceDisk(0)))["db"] != "kept" {
		t.Error("the store is gone")
	}
}

func TestEarlierResultsGoOnlyOnceARunBegins(t *testing.T) {
	s := Share{Out: t.TempDir(), Workload: parse(t, `{"duration": "1s", "vaults": 1000, "devices_per_vault": {"5": 1},
		"records_per_vault": {"median": 1000000}, "attachments": {"fraction": 1, "median_bytes": 100000000}}`)}
	if err := (image{"report.json": "old", "report.html": "old", "records/share-0/a": "old"}).write(disk(s.Out)); err != nil {
		t.Fatal(err)
	}
	if err := s.Run(t.Context(), io.Discard); err == nil || len(readImage(t, s.Out)) != 3 {
		t.Fatalf("a refused run (%v) left %v", err, readImage(t, s.Out))
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	s.Workload = parse(t, tiny)
	if err := s.Run(ctx, io.Discard); !errors.Is(err, context.Canceled) {
		t.Fatalf("got %v", err)
	}
	if _, err := os.Stat(filepath.Join(s.Out, "report.json")); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("an interrupted run left an earlier run's report: %v", err)
	}
}
