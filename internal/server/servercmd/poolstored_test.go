package servercmd

import (
	"bytes"
	"encoding/json"
	"log/slog"
	"net"
	"os"
	"testing"
	"time"

	"keystead.example/keystead/internal/server/pool"
)

func TestAKeeperGoesOnFromTheFolderOfRelease080(t *testing.T) {
	t.Parallel()
	dir, stopped := t.TempDir(), time.Date(2027, 1, 10, 12, 35, 0, 0, time.UTC)
	must(0, os.CopyFS(dir, os.DirFS("testdata/keeper-0.8.0")))
	k := &keeper{PoolOptions: PoolOptions{
		Dir: dir, AllowPrivate: true, ProbeEvery: 2 * time.Second, Logger: slog.New(slog.DiscardHandler), Now: func() time.Time { return stopped },
	}, metrics: newKeeperMetrics(newRegistry())}

	// A field that was renamed would be dropped in silence.
	var stored history
	strict := json.NewDecoder(bytes.NewReader(must(os.ReadFile(k.file(historyFile)))))
	strict.DisallowUnknownFields()
	must(0, strict.Decode(&stored))

	defer must(k.open(&net.TCPAddr{}))()
	must(0, k.publish())
	if served := k.served.Load(); string(served.text) != stored.Edition {
		t.Errorf("it serves %s, and had signed %s", served.text, stored.Edition)
	}
	if members := k.pool.Members; len(members) != 3 || members[0].State(stopped) != pool.Probation || members[1].State(stopped) != pool.Retired {
		t.Errorf("its members are now %s", must(json.Marshal(members)))
	}
}
