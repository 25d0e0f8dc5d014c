package memnet

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func expect(t *testing.T, want error) func(any, error) {
	return func(_ any, err error) {
		if t.Helper(); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}

func TestAStreamHoldsItsWriterBackAndEndsAfterItsData(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var n Network
		ln := must(n.Listen(":0"))
		expect(t, syscall.EADDRINUSE)(n.Listen(ln.Addr().String()))
		near, far := must(n.Dial(t.Context(), "tcp", ln.Addr().String())), must(ln.Accept())

		_ = near.SetDeadline(time.Now().Add(time.Second))
		sent := bytes.Repeat([]byte("0123456789"), capacity/8)
		must(near.Write(sent))
		expect(t, os.ErrDeadlineExceeded)(near.Write(sent))
		expect(t, os.ErrDeadlineExceeded)(near.Read(make([]byte, 1)))

		_ = near.Close()
		expect(t, net.ErrClosed)(near.Write(sent))
		if got := must(io.ReadAll(far)); !bytes.Equal(got, sent) {
			t.Errorf("read %d bytes of %d", len(got), len(sent))
		}
		_ = ln.Close()
		expect(t, syscall.ECONNREFUSED)(n.Dial(t.Context(), "tcp", ln.Addr().String()))
		expect(t, syscall.ENETUNREACH)(n.Dial(t.Context(), "tcp", "relay.example:443"))
	})
}

func TestDatagramsComeWholeAndAClosedPortRefuses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var n Network
		far := must(n.ListenPacket("udp", ":0"))
		near, began := must(n.Dial(t.Context(), "udp", far.LocalAddr().String())), time.Now()
		texts, b := []string{"one", "and two"}, make([]byte, 100)
		for _, text := range texts {
			must(near.Write([]byte(text)))
		}
		for _, want := range texts {
			size, from, err := far.ReadFrom(b)
			if err != nil || string(b[:size]) != want || from.String() != near.LocalAddr().String() || time.Since(began) != Latency {
				t.Errorf("got %q from %v after %v, with %v", b[:size], from, time.Since(began), err)
			}
		}
		_ = far.Close()
		must(near.Write(b))
		expect(t, syscall.ECONNREFUSED)(near.Read(b))
	})
}
