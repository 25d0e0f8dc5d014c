package keystead

import (
	"context"
	"fmt"
	"slices"
	"time"

	"keystead.example/keystead/internal/host/paths"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/replica"
)

// Check is one line of a diagnosis.
type Check struct {
	Name   string `json:"name"`
	OK     bool   `json:"ok"`
	Detail string `json:"detail"`
	Hint   string `json:"hint"`
	// Remedy is Hint for a program. It is set if OK is not.
	Remedy Remedy `json:"remedy"`
}

// awaitLaggards gives the peers that seem to differ more time than a round does. One on a busy machine
// would otherwise be reported by a statement that it is about to replace.
func (v *Vault) awaitLaggards(ctx context.Context) {
	const patience = 3 * time.Second
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	_ = v.await(ctx, func(c *core.Core) bool { // Those that stay silent show in the status.
		return !slices.ContainsFunc(c.Replica.Peers(), func(p *replica.Peer) bool {
			return c.Replica.Offers.HasRevisionsFor(p) || c.Replica.Contact.MustFetchFrom(p)
		})
	})
}

// Doctor tries a round of sync and every path, and says what stands in the way.
func (v *Vault) Doctor(ctx context.Context) []Check {
	_ = v.use(func() { v.users++ })
	defer v.release(ctx)
	round, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	_ = v.Sync(round) // What went wrong shows in the status.
	v.awaitLaggards(round)
	damage := v.Verify()
	s, err := v.Status()
	if err != nil {
		return []Check{{Name: "store", Detail: err.Error(), Remedy: RemedyCheckDisk}}
	}
	if damage != nil {
		s.Fault = damage.Error()
	}
	checks := []Check{
		verdict("store", s.Fault == "", "readable and writable", s.Fault,
			"free some disk space; if the store is damaged, pair again in a new folder", RemedyCheckDisk),
		verdict("membership", s.Standing == Paired, "this device is paired", "this device is "+string(s.Standing),
			"see `keystead devices`", RemedyJoin),
	}
	var manager *paths.Manager
	hasServers := false
	_ = v.view(func(c *core.Core) error {
		manager, hasServers = v.manager, c.Replica.Editions.Servers() != nil
		if v.publisherFault != nil {
			checks = append(checks, Check{
				Name: "server list", Detail: "its latest edition could not be fetched: " + v.publisherFault.Error(),
				Hint: "the servers in use go on working; if this lasts, ask the list's publisher", Remedy: RemedyCheckNetwork,
			})
		}
		return nil
	})
	if !hasServers || v.options.Network.NoServers {
		checks = append(checks, Check{Name: "servers", OK: true, Detail: "none in use: devices sync only when they can reach each other directly"})
	}
	if manager != nil {
		checks = append(checks, mapped(manager.Diagnose(ctx), pathCheck)...)
	}
	peers := 0
	for _, d := range s.Devices {
		if !d.Self && d.State == Paired {
			peers++
			checks = append(checks, peerChecks(d)...)
		}
	}
	if peers == 0 {
		checks = append(checks, Check{
			Name: "peers", Detail: "no other device is paired, so every edit is local-only", Hint: "keystead invite", Remedy: RemedyInvite,
		})
	}
	checks = append(checks, erasingChecks(s)...)
	for _, f := range append(s.Alarms, s.Warnings...) {
		checks = append(checks, Check{Name: f.Kind, Detail: f.What, Hint: f.Next, Remedy: f.Remedy})
	}
	return checks
}

// Verify reads the whole store, attachments too, and fails with ErrDamaged if any of it has rotted. Otherwise a chunk
// is checked only when it is used. A rotted chunk is fetched again at the next sync.
// It works while locked, and the vault waits meanwhile.
func (v *Vault) Verify() error {
	return v.view(func(c *core.Core) error {
		if err := v.store.Audit(); err != nil {
			return err
		}
		return c.Replica.FindRot()
	})
}

func pathCheck(c paths.Check) Check {
	check := Check{Name: c.Name, OK: c.OK, Detail: c.Detail, Hint: c.Hint}
	if !c.OK {
		check.Remedy = RemedyCheckNetwork
	}
	return check
}

func verdict(name string, ok bool, good, bad, hint string, remedy Remedy) Check {
	if ok {
		return Check{Name: name, OK: true, Detail: good}
	}
	return Check{Name: name, Detail: bad, Hint: hint, Remedy: remedy}
}

func peerChecks(d Device) []Check {
	heard := "has never answered"
	if d.LastHeard != nil {
		heard = "last answered at " + d.LastHeard.Local().Format(time.DateTime)
	}
	detail := fmt.Sprintf("%s (route: %s); it lacks %d revisions, and has %d that this device lacks", heard, d.Route, d.Behind, d.Ahead)
	checks := []Check{verdict("peer "+d.Name, d.Behind == 0 && d.Ahead == 0 && d.LastHeard != nil, detail, detail,
		"run `keystead sync` or the daemon there", RemedySync)}
	if d.PushError != "" {
		checks = append(checks, Check{
			Name: "push to " + d.Name, Detail: d.PushService + ": " + d.PushError, Remedy: RemedyCheckNetwork,
			Hint: "it gets edits when it next syncs; if that is your own server, allow it with `keystead config set push-server URL`",
		})
	}
	if d.ClockSkew != 0 {
		checks = append(checks, Check{
			Name: "clock of " + d.Name, Detail: fmt.Sprintf("differs from this device's by %s", d.ClockSkew.Round(time.Minute)),
			Hint: "sync works anyway, but dates in the history will be wrong", Remedy: RemedySetClock,
		})
	}
	return checks
}
