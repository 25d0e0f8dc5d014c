package server

import (
	"log/slog"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/datagram"
	"keystead.example/keystead/internal/proto/wire"
)

func TestRefusedCheckInsAreBookedAtThePaceOfTheDisk(t *testing.T) {
	w := work{channels: map[wire.Name]int{}, sites: map[Source]int{}, writeTakes: time.Second}
	for i := range 3 * maxCheckIns {
		want := time.Duration(i+1) * time.Second / maxCheckIns
		if i < maxCheckIns {
			want = 0
		}
		if got := w.begin(Source{}, wire.Name{1, byte(i)}, true, maxCheckIns, 0); got != want {
			t.Fatalf("check-in %d waits %v, not %v", i, got, want)
		}
	}
	for i := range workPerChannel + 1 {
		if got := w.begin(Source{}, wire.Name{2}, false, maxCheckIns, 0); (got == 0) != (i < workPerChannel) {
			t.Fatalf("one channel's read %d waits %v", i, got)
		}
	}
	if w.end(Source{}, wire.Name{1}, true, time.Second); w.begin(Source{}, wire.Name{3}, true, maxCheckIns, 0) != 0 {
		t.Error("a free turn is not given out")
	}
}

func TestEditsDoNotQueueBehindBareCheckIns(t *testing.T) {
	for behind, want := range map[bool]int{false: turnsAtDisk, true: maxCheckIns} {
		d := datagrams{server: &Server{started: time.Now()}, work: work{channels: map[wire.Name]int{}, sites: map[Source]int{}}}
		if behind {
			d.behindUntil.Store(int64(time.Hour))
		}
		begins := func(i int, m *wire.CheckIn) bool {
			return d.work.begin(Source{}, wire.Name{byte(i), byte(i >> 8)}, true, d.turnsFor(m), 0) == 0
		}
		bare := 0
		for begins(bare, &wire.CheckIn{}) {
			bare++
		}
		if edit := begins(bare, &wire.CheckIn{Upload: []wire.Part{{}}}); bare != want || !edit {
			t.Errorf("behind %v: %d bare check-ins wait for the disk, and an edit begins: %v", behind, bare, edit)
		}
	}
}

func TestTicketKeysChangeDailyAndAreErased(t *testing.T) {
	dir, now, keys := t.TempDir(), time.Now(), map[datagram.Key]bool{}
	for day := range 35 {
		f := ticketFiles{dir: dir, log: slog.Default()}
		f.load()
		f.renew(now.Add(time.Duration(day) * 24 * time.Hour))
		if keys[f.keys[f.today]] = true; len(keys) != day+1 || len(f.keys) != min(day+1, 31) {
			t.Fatalf("on day %d there are %d keys, of %d so far", day, len(f.keys), len(keys))
		}
	}
}
