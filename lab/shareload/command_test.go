package shareload

import (
	"bytes"
	"encoding/json"
	"io"
	"os"
	"runtime"
	"strings"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"keystead.example/keystead/internal/server/servercmd"
	"keystead.example/keystead/internal/testrun"
)

func TestMain(m *testing.M) {
	testscript.Main(m, map[string]func(){"keystead-server": func() { os.Exit(servercmd.Main()) }})
}

func TestEachSceneRunsAgainstARealServer(t *testing.T) {
	testrun.Long(t)
	if runtime.GOOS != "linux" {
		t.Skip("needs Linux")
	}
	arrived := func(f figures) bool { return len(f) > 1 && f["megabyte_s"] < patience.Seconds() }
	answered := func(f figures) bool { return f["useful_per_s"] > 0 }
	const overload = "overload --devices 64 --rates 200 --period 3s --useful 1m --kind "
	for scene, ok := range map[string]func(figures) bool{
		"greedy --senders 2 --lead 0s -- keystead-server relay --max-rate 20":                  arrived,
		"greedy --senders 2 --lead 0s --kind fetches -- keystead-server mailbox --max-rate 20": arrived,
		"carrier --devices 20 -- keystead-server mailbox":                                      func(f figures) bool { return f["served"] == 20 },
		overload + "check-ins -- keystead-server mailbox":                                      answered,
		overload + "handshakes -- keystead-server relay":                                       answered,
	} {
		t.Run(scene, func(t *testing.T) {
			t.Parallel()
			cmd, out, f := Command(), new(bytes.Buffer), figures{}
			cmd.SetArgs(strings.Fields("--loopback " + scene))
			cmd.SetOut(out)
			cmd.SetErr(io.Discard)
			if err := cmd.Execute(); err != nil || json.Unmarshal(out.Bytes(), &f) != nil || !ok(f) {
				t.Errorf("%v: %s", err, out)
			}
		})
	}
}
