package pair

import (
	"context"
	"crypto/rand"
	"time"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/sync/pairing"
)

const (
	// farTrip is the round trip to a server from which a newcomer asks for a head start.
	farTrip = 20 * time.Millisecond
	// askSpread is about how far apart a newcomer's first requests come by its several paths.
	askSpread = 20 * time.Millisecond
	// headStartSilence is how long it waits for the next part, before it fetches the rest.
	headStartSilence = 2 * time.Second
)

// awaitOtherPaths lets a head start use them all, even if nobody had to confirm the pairing.
func (i *Invitation) awaitOtherPaths() {
	if i.request.Far {
		time.Sleep(time.Until(i.askedAt.Add(askSpread)))
	}
}

// cutHeadStart returns the parts to send behind the welcome, and the paths by which they take turns. It needs the lock.
func (i *Invitation) cutHeadStart(c *core.Core) (parts []*pairing.Part, by []wire.Path) {
	for path, asked := range i.asks {
		if path.Role == wire.Direct {
			return nil, nil // The two are near each other.
		}
		if time.Since(asked) < 4*requestEvery {
			by = append(by, path)
		}
	}
	if by != nil && i.request.Far {
		if envelopes := c.Scheduler.HeadStart(*i.reply.To, pairing.LeastHeadStart, pairing.MostHeadStart); envelopes != nil && i.device.Flush() == nil {
			parts, i.reply.Follows = pairing.Cut(envelopes)
		}
	}
	return parts, by
}

func (i *Invitation) sendHeadStart(parts []*pairing.Part, by []wire.Path) {
	for n, part := range parts {
		if links := i.device.Paths(); links != nil {
			links.Send(by[n%len(by)], i.code.Seal(rand.Reader, &pairing.Message{To: i.reply.To, Part: part}))
		}
	}
}

// takeHeadStart stores what follows the welcome, until that is whole, stalls or is refused.
func (j *joining) takeHeadStart(ctx context.Context, a *pairing.Assembly, state *Progress) {
	silence := time.NewTimer(headStartSilence)
	for !a.Done() {
		select {
		case part := <-j.parts:
			envelopes, awaited := a.Add(part)
			for _, envelope := range envelopes {
				var refusal error
				err := j.device.Do(func(c *core.Core) error {
					refusal = c.Scheduler.Unbundle(envelope)
					state.Missing = c.Replica.Newcomers.Missing()
					return nil
				})
				if err != nil || refusal != nil {
					return // The fetch meets any fault that lasts, and reports it.
				}
				j.Progress(*state)
			}
			if awaited {
				silence.Reset(headStartSilence)
			}
		case <-silence.C:
			return
		case <-ctx.Done():
			return
		}
	}
}

// connect goes online, and takes the head start while the vault's own paths are dialled.
func (j *joining) connect(ctx context.Context, follows []uint16, state *Progress) {
	a := pairing.Assemble(follows)
	if a.Done() {
		j.hangUp()
		j.device.Connect()
		return
	}
	pause := func(paused bool) {
		_ = j.device.Do(func(c *core.Core) error { c.Scheduler.PauseFetching(paused); return nil }) // The fetch sees a closing.
	}
	j.links.Meet()
	pause(true)
	j.device.Connect()
	j.takeHeadStart(ctx, a, state)
	pause(false)
	j.hangUp()
	// The sponsor waits to hear that the vault has come, and this process may end as soon as Join returns.
	_ = j.device.Await(ctx, func(c *core.Core) bool {
		return c.Scheduler.Answered(c.Replica.Self().Admission.Author) || c.Scheduler.Idle() || j.device.LastFault() != nil
	})
}
