package storm

import (
	"bytes"
	"encoding/json"
	"io"
	"runtime"
	"strings"
	"testing"

	"keystead.example/keystead/internal/testrun"
	"keystead.example/keystead/lab/child"
	"keystead.example/keystead/lab/light"
)

func TestMain(m *testing.M) {
	child.Main(Roles()...)
	m.Run()
}

func execute(t *testing.T, flags string) (*bytes.Buffer, error) {
	t.Helper()
	cmd, out := Command(), new(bytes.Buffer)
	cmd.SetArgs(strings.Fields(flags))
	cmd.SetOut(out)
	cmd.SetErr(io.Discard)
	return out, cmd.ExecuteContext(t.Context())
}

func TestASmallStormMeetsARestart(t *testing.T) {
	if testrun.Long(t); runtime.GOOS != "linux" || runtime.NumCPU() < 2 {
		t.Skip("it needs Linux, and two processors")
	}
	t.Parallel()
	out, err := execute(t, "--cores 1 --load 0.004 --standing 0 --for 12s --fault lost-tickets --dir "+t.TempDir())
	var got result
	if err != nil || json.Unmarshal(out.Bytes(), &got) != nil {
		t.Fatal(err, out)
	}
	// Every path that is read needs a handshake, since no ticket is taken.
	if n := got.Counts; n[light.Devices] < 30 || n[light.Reads] < n[light.Devices] || n[light.Dials] < n[light.Devices] || got.Connections == 0 || got.RSS == 0 {
		t.Error(out)
	}
}

func TestDevicesWithoutUDPReturnThroughRealGateways(t *testing.T) {
	if testrun.Long(t); runtime.GOOS != "linux" || runtime.NumCPU() < 2 {
		t.Skip("it needs Linux, and two processors")
	}
	t.Parallel()
	out, err := execute(t, "--cores 1 --load 0.004 --standing 0 --for 12s --relays --no-udp 1 --without-udp gateways --dir "+t.TempDir())
	var got result
	if err != nil || json.Unmarshal(out.Bytes(), &got) != nil {
		t.Fatal(err, out)
	}
	if n := got.Counts; n[light.Devices] < 30 || n[light.Forwarded] < n[light.Devices] || got.Leases < n[light.Devices] || got.Relays.Connections == 0 {
		t.Error(out)
	}
}

func TestBadFlagsAreRefused(t *testing.T) {
	for _, flags := range []string{"--fault fire", "--load 0", "--load NaN", "--load 1e9", "--no-udp 2", "--standing -1", "--cores 0", "--cores 100000 --load 0.00001", "--for 5s", "--without-udp gateways", "--without-udp pigeons"} {
		if _, err := execute(t, flags+" --dir "+t.TempDir()); err == nil {
			t.Errorf("%s was taken", flags)
		}
	}
}
