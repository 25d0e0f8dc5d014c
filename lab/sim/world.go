package sim

import (
	"context"
	"io"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/lab/sim/env"
	"keystead.example/keystead/lab/sim/model"
)

// world is one vault, its devices and its servers.
type world struct {
	cloned, restored []format.DeviceID // once for each time
	rescued          []*model.Device   // the backups that were recovered from
	alarmsFollowed   bool              // the owner has taken the next step of each alarm about a copy or a restore

	workAside
	datagramSettings
	env *env.Env

	settings
	devices  []*device
	servers  []*server
	links    uint64
	hardware map[*device]*hardware
	model    *model.Model
	queue    *runQueue // nil if each device has its own processor

	publisher publisher
	ledger
}

// settings are those of the setup command.
type settings struct{ relays, mailboxes, spares, quota, checkpoint, span, latency int }

func newWorld(ctx context.Context, seed, budget uint64, trace io.Writer) *world {
	e := env.New(ctx, seed, budget, trace)
	return &world{env: e, model: model.New(e), settings: settings{relays: 3, mailboxes: 4, latency: 40}, hardware: map[*device]*hardware{}}
}

// enlist makes a device one of the world's, and one that the model watches.
func (w *world) enlist(d *device) {
	w.devices, w.model.Devices = append(w.devices, d), append(w.model.Devices, d.Device)
}

// maxEvents bounds a run's time and memory.
const maxEvents = 10_000_000

// await lets time go by until check passes, and returns its last error if that takes too long.
func (w *world) await(limit time.Duration, check func() error) error {
	start := w.env.Now
	for {
		err, spent := check(), w.env.Now-start
		if err == nil || spent >= limit {
			return err
		}
		w.pass(min(max(spent/4, 100*time.Millisecond), limit-spent))
	}
}
