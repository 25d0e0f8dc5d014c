package light

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"time"

	"keystead.example/keystead/internal/proto/datagram"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server"
	"keystead.example/keystead/internal/server/mailbox"
	"keystead.example/keystead/lab/gauge"
	"keystead.example/keystead/lab/workload"
)

// ticketKeys are a server's keys around today, so that machines which seed on either side of midnight agree.
func (f *Fleet) ticketKeys(index int) map[datagram.Day]datagram.Key {
	today, key := datagram.DayOf(time.Now()), f.Secret("ticket key", index)
	return map[datagram.Day]datagram.Key{today - 1: key, today: key, today + 1: key}
}

// SeedTickets has the server with a folder take the light devices' tickets.
func (f *Fleet) SeedTickets(index int, dir string) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return server.WriteTicketKeys(dir, f.ticketKeys(index))
}

// Seed makes dir the folder of a server that the light devices have used before.
// It takes their tickets, and a mailbox has a slot of each, with any edit that they have left.
func (f *Fleet) Seed(ctx context.Context, index int, dir string, key ed25519.PrivateKey) error {
	if err := f.SeedTickets(index, dir); err != nil || f.Servers[index].Role != workload.Mailboxes {
		return err
	}
	service, err := mailbox.Open(mailbox.Config{Dir: dir, Key: key})
	if err != nil {
		return err
	}
	const sharingCommits = 64
	keys := f.slotKeys()
	err = gauge.Each(ctx, f.Light.All(), sharingCommits, func(i int) error {
		vault := f.Light.Number(i)
		for rank, server := range f.rank(f.secret(vault)) {
			if server != index {
				continue
			}
			box := channel(f.secret(vault), rank)
			for _, reply := range service.ServeAll(gauge.Seeder{Box: box}, f.firstCheckIns(vault, box, rank < usualMailboxes, keys)) {
				if r, refused := reply.(*wire.Refusal); refused {
					return fmt.Errorf("seeding was refused with code %d; is the disk full?", r.Code)
				}
			}
		}
		return nil
	})
	return errors.Join(err, service.Close())
}

func (f *Fleet) firstCheckIns(vault int, box wire.Name, usual bool, keys []ed25519.PrivateKey) (requests []wire.Message) {
	secret, plans := f.secret(vault), f.LightVault(vault)
	for i, plan := range plans {
		first, request, size := firstStatement(plans, i), new(wire.CheckIn), headSize
		if plan.Left > 0 {
			request.Keep, request.Upload, size = []wire.PartID{partID(1)}, []wire.Part{first.deposit(&secret, plan.Left)}, headSize+offerSize
		}
		if plan.Left > 0 && usual {
			size += seededReceipts
		}
		for edit := 0; i == 0 && workload.IsStanding(vault) && edit < f.Week; edit++ {
			id := wire.PartID{0xff, byte(edit)} // Every device has read them, and none is sent them again.
			request.Keep, request.Upload = append(request.Keep, id), append(request.Upload, wire.Part{ID: id, Data: note{counter: uint32(edit)}.seal(&secret, editOverhead+meanEdit)})
		}
		request.Slot = wire.NewSlot(keys[i], box, uint64(first.counter), first.seal(&secret, size))
		requests = append(requests, request)
	}
	return requests
}

// seededReceipts is the size of three receipts from boxes that have few slots.
const seededReceipts = 600

// seededCounter is that of the statement which each device knows of each other when a run begins.
const seededCounter = 1

// firstStatement is the one in a device's slots when a run begins.
func firstStatement(plans []workload.LightDevice, device int) note {
	n := note{kind: statement, from: uint8(device), counter: seededCounter, held: make(holdings, len(plans))}
	if plans[device].Left > 0 {
		n.counter++
		n.held[device], n.part = 1, 1
	}
	return n
}
