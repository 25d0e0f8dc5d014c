package slowlink

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"keystead.example/keystead/lab/workload"
)

func TestDatagramsPayALinksRateAndDelayButNoHandshake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, server := net.Pipe()
		go io.Copy(server, server) //nolint:errcheck // the echoes show that it works
		device, start := New(&workload.LinkClass{RoundTrip: workload.Duration(time.Second), Kbit: 80}).ShapeDatagrams(near), time.Now()
		defer device.Close()
		b := make([]byte, 1000)
		for b[0] = range 3 {
			_, _ = device.Write(b)
		}
		for i := range byte(3) {
			n, err := device.Read(b)
			off := time.Since(start) - time.Second - time.Duration(i+2)*100*time.Millisecond
			if n != len(b) || b[0] != i || off.Abs() > 10*time.Millisecond {
				t.Errorf("echo %d: %d bytes after %v: %v", i, n, time.Since(start), err)
			}
		}
	})
}
