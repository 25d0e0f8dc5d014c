package pair

import (
	"context"
	"slices"
	"time"

	"keystead.example/keystead/internal/host/paths"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/core"
)

const (
	// The two sides of a pairing meet on pairingDepth relays and as many mailboxes. Each goes on to
	// widePairingDepth if those have failed, or have brought nothing after widenAfter.
	pairingDepth, widePairingDepth = 3, 12
	widenAfter                     = 2 * time.Second
)

// nameServers completes the code, once it knows of a server that works or has given them all their time.
func (i *Invitation) nameServers() error {
	d := i.device
	if !d.Options().Network.NoServers && !i.openServers(pairingDepth) {
		i.openServers(widePairingDepth)
	}
	return d.View(func(*core.Core) error {
		up, dialling, failed := i.sortServers()
		i.code.NameServers(slices.Concat(up, dialling, failed))
		i.Code, i.Words = i.code.Text(), i.code.Words()
		return nil
	})
}

// openServers reports whether one of the code's servers, down to a rank, answers in time.
func (i *Invitation) openServers(depth int) (found bool) {
	d, more := i.device, false
	_ = d.View(func(c *core.Core) error {
		all := i.code.Paths(c.Replica.Places.AllServers(), depth)
		more, i.paths = len(all) > len(i.paths), all
		d.Steer()
		return nil
	})
	ctx, cancel := context.WithTimeout(context.Background(), widenAfter)
	defer cancel()
	_ = d.Await(ctx, func(*core.Core) bool {
		up, dialling, _ := i.sortServers()
		found = len(up) > 0
		return found || len(dialling) == 0 || !more
	})
	return found
}

// sortServers needs the lock.
func (i *Invitation) sortServers() (up, dialling, failed []wire.Path) {
	var all []paths.Info
	if m := i.device.Paths(); m != nil {
		all = m.Info()
	}
	for _, path := range i.paths {
		switch at := slices.IndexFunc(all, func(info paths.Info) bool { return info.Path == path }); {
		case at >= 0 && all[at].Up:
			up = append(up, path)
		case at >= 0 && all[at].Err == nil:
			dialling = append(dialling, path)
		default:
			failed = append(failed, path)
		}
	}
	return up, dialling, failed
}
