package keystead

import (
	"context"
	"fmt"
	"time"

	"keystead.example/keystead/internal/core"
	"keystead.example/keystead/internal/paths"
)

// Check is one line of a diagnosis.
type Check struct {
	Name   string `json:"name"`
	OK     bool   `json:"ok"`
	Detail string `json:"detail"`
	Hint   string `json:"hint,omitempty"`
}

// Doctor tries a round of sync and every path, and says what stands in the way.
func (v *Vault) Doctor(ctx context.Context) []Check {
	_ = v.use(func() { v.users++ })
	defer v.release()
	round, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	_ = v.Sync(round) // What went wrong shows in the status.
	s, err := v.Status()
	if err != nil {
		return []Check{{Name: "store", Detail: err.Error()}}
	}
	checks := []Check{
		verdict("store", s.Fault == "", "readable and writable", s.Fault, "free some disk space; if the store is damaged, pair again in a new folder"),
		verdict("membership", s.Standing == Paired, "this device is paired", "this device is "+string(s.Standing), "see `keystead devices`"),
	}
	var manager *paths.Manager
	hasServers := false
	_ = v.view(func(c *core.Core) error { manager, hasServers = v.manager, c.Servers() != nil; return nil })
	if !hasServers || v.options.Network.NoServers {
		checks = append(checks, Check{Name: "servers", OK: true, Detail: "none in use: devices sync only when they can reach each other directly"})
	}
	if manager != nil {
		checks = append(checks, mapped(manager.Diagnose(ctx), func(c paths.Check) Check { return Check(c) })...)
	}
	peers := 0
	for _, d := range s.Devices {
		if !d.Self && d.State == Paired {
			peers++
			checks = append(checks, peerChecks(d)...)
		}
	}
	if peers == 0 {
		checks = append(checks, Check{Name: "peers", Detail: "no other device is paired, so every edit is local-only", Hint: "keystead invite"})
	}
	for _, f := range append(s.Alarms, s.Warnings...) {
		checks = append(checks, Check{Name: f.Kind, Detail: f.What, Hint: f.Next})
	}
	return checks
}

func verdict(name string, ok bool, good, bad, hint string) Check {
	if ok {
		return Check{Name: name, OK: true, Detail: good}
	}
	return Check{Name: name, Detail: bad, Hint: hint}
}

func peerChecks(d Device) []Check {
	heard := "has never answered"
	if d.LastHeard != nil {
		heard = "last answered at " + d.LastHeard.Local().Format(time.DateTime)
	}
	detail := fmt.Sprintf("%s (route: %s); it lacks %d revisions, and has %d that this device lacks", heard, d.Route, d.Behind, d.Ahead)
	checks := []Check{verdict("peer "+d.Name, d.Behind == 0 && d.Ahead == 0 && d.LastHeard != nil, detail, detail, "run `keystead sync` or the daemon there")}
	if d.ClockSkew != 0 {
		checks = append(checks, Check{
			Name: "clock of " + d.Name, Detail: fmt.Sprintf("differs from this device's by %s", d.ClockSkew.Round(time.Minute)),
			Hint: "sync works anyway, but dates in the history will be wrong",
		})
	}
	return checks
}
