package shareload

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/lab/gauge"
)

// pieceSize is what an honest device moves at a time.
const pieceSize = 64 << 10

// persist tries until it succeeds, and returns how many seconds that took: all its patience if it never did.
// Only a wrong answer is an error.
func persist(ctx context.Context, try func(context.Context) error) (float64, error) {
	began := time.Now()
	for ctx.Err() == nil && time.Since(began) < patience {
		once, hangUp := context.WithDeadline(ctx, began.Add(patience))
		err := try(once)
		if hangUp(); err == nil || errors.Is(err, errWrong) {
			return time.Since(began).Seconds(), err
		}
		time.Sleep(250 * time.Millisecond)
	}
	return patience.Seconds(), ctx.Err()
}

// carry takes data from one device to another, each on a new connection.
func carry(ctx context.Context, author, reader *device, data []byte) error {
	from, err := author.join(ctx)
	if err != nil {
		return err
	}
	to, err := reader.join(ctx)
	if err != nil {
		return err
	}
	var got []byte
	if author.target.mailbox {
		got, err = author.throughBox(from, to, data)
	} else {
		got, err = throughRelay(from, to, data)
	}
	if err == nil && !bytes.Equal(got, data) {
		return errWrong
	}
	return err
}

// throughRelay sends a piece at a time, so that one which is dropped shows as a wait.
func throughRelay(from, to net.Conn, data []byte) (got []byte, err error) {
	for piece := range slices.Chunk(data, pieceSize) {
		if err := send(from, &wire.Packet{Data: piece}); err != nil {
			return nil, err
		}
		p, err := await[*wire.Packet](to)
		if err != nil {
			return nil, err
		}
		got = append(got, p.Data...)
	}
	return got, nil
}

func (d *device) throughBox(from, to net.Conn, data []byte) (got []byte, err error) {
	part, err := d.deposit(from, data, pieceSize)
	for err == nil && len(got) < len(data) {
		var r *wire.Range
		if r, err = ask[*wire.Range](to, &wire.FetchRange{Slot: d.slot(), Part: part, Offset: uint32(len(got)), Length: pieceSize}); err == nil {
			got = append(got, r.Data...)
		}
	}
	return got, err
}

// deposit makes data the slot's one part.
func (d *device) deposit(c net.Conn, data []byte, pieceSize int) (wire.PartID, error) {
	request := d.checkIn()
	part := request.Keep[0]
	if len(data) <= wire.MaxBacklogPart {
		request.Upload[0].Data, data = data, nil
	}
	shown, err := ask[*wire.CheckedIn](c, request)
	if err != nil {
		return part, err
	}
	offset := 0
	for piece := range slices.Chunk(data, pieceSize) {
		taken, err := ask[*wire.Uploaded](c, wire.NewUpload(d.key, d.vault, part, offset, piece))
		if offset += len(piece); err != nil {
			return part, err
		} else if int(taken.Size) != offset {
			return part, fmt.Errorf("an upload was refused: %v", taken.Limit)
		}
	}
	return part, d.check(request, shown, true)
}

// carrier is many honest devices behind one address, each of its own vault.
type carrier struct{ devices int }

func (c *carrier) measure(ctx context.Context, t *target) error {
	if c.devices < 1 {
		return errors.New("--devices must be positive")
	}
	var retries, served atomic.Int64
	waits, began := make([]float64, c.devices), time.Now()
	trying, stop := context.WithTimeout(ctx, patience)
	defer stop()
	err := gauge.Each(ctx, c.devices, c.devices, func(i int) (err error) {
		d := t.device(0, i)
		join := func(ctx context.Context) error { _, err := d.join(ctx); return err }
		for _, step := range []func(context.Context) error{join, d.writeByDatagram} {
			for err = step(trying); err != nil && trying.Err() == nil; err = step(trying) {
				if retries.Add(1); errors.Is(err, errWrong) {
					return err
				}
				time.Sleep(rand.N(2 * time.Second))
			}
		}
		if waits[i] = time.Since(began).Seconds(); err == nil {
			served.Add(1)
		}
		return nil
	})
	return errors.Join(err, t.report(figures{
		"served": float64(served.Load()), "retries": float64(retries.Load()),
		"p50_s": gauge.Percentile(waits, 50), "p99_s": gauge.Percentile(waits, 99),
	}))
}
