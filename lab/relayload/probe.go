package relayload

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"sync/atomic"
	"time"

	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
)

// startProbe runs probe in another process. In this one it would time its own
// wait behind thousands of dialling goroutines. stop adds the probe's figures to f.
func (r *relay) startProbe(ctx context.Context, o options) (stop func(f figures) error, err error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	args := []string{"probe", "--size", fmt.Sprint(o.size), serverlist.Entry(r.entry)}
	cmd := exec.CommandContext(ctx, self, slices.Concat(o.path, args)...)
	cmd.Stderr = os.Stderr
	stdin, inErr := cmd.StdinPipe()
	stdout, outErr := cmd.StdoutPipe()
	if err := errors.Join(inErr, outErr, cmd.Start()); err != nil {
		return nil, err
	}
	results := json.NewDecoder(stdout)
	if err := results.Decode(new(figures)); err != nil {
		return nil, errors.Join(err, stdin.Close(), cmd.Wait())
	}
	return func(f figures) error { return errors.Join(stdin.Close(), results.Decode(&f), cmd.Wait()) }, nil
}

// probe times a packet's trip to a peer and back every few milliseconds, until
// stdin ends. It writes one line when it is connected, and one with its figures.
func probe(ctx context.Context, server string, size int, stdin io.Reader, stdout io.Writer) error {
	entry, err := serverlist.ParseEntry(server)
	if err != nil {
		return err
	}
	pairs, err := (&relay{entry: entry}).joinPairs(ctx, 1)
	if err != nil {
		return err
	}
	packet, c := &wire.Packet{Data: make([]byte, size)}, pairs[0][0]
	go bounce(pairs[0][1], wire.Append(nil, packet), new(atomic.Int64))
	var stopped atomic.Bool
	go func() {
		_, _ = io.Copy(io.Discard, stdin)
		stopped.Store(true)
	}()
	fmt.Fprintln(stdout, "{}")
	var trips []time.Duration
	for len(trips) == 0 || !stopped.Load() {
		start := time.Now()
		if err := c.conn.SetDeadline(start.Add(dialTimeout)); err != nil {
			return err
		}
		if _, err := ask[*wire.Packet](c, packet); err != nil {
			return err
		}
		trips = append(trips, time.Since(start))
		time.Sleep(5 * time.Millisecond)
	}
	f := figures{}
	f.spread("round_trip", trips)
	return json.NewEncoder(stdout).Encode(f)
}
