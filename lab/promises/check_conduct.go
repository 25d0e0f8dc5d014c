package promises

import (
	"encoding/json"
	"slices"
	"strings"
)

// caused reports whether a fault that had begun explains a finding that c showed.
// None explains "disputed": no device lies, and no copy is older than a checkpoint's trails.
func (h *history) caused(c *call, found finding) bool {
	return slices.ContainsFunc(h.Faults, func(f fault) bool {
		if f.Start > c.End {
			return false
		}
		here, there := f.Vault == c.Vault, found.Server == f.Target
		switch found.Kind {
		case "restored":
			return here && (f.Harm == cloneDevice && (c.Device == f.Target || c.Device == f.Detail) || f.Harm == restoreDisk && f.Target == c.Device && c.Life > 0)
		case "copied":
			return here && f.Harm == cloneDevice && slices.Contains(found.Devices, f.Target)
		case "equivocation":
			return here && (f.Harm == restoreDisk || f.Harm == cloneDevice) && slices.Contains(found.Devices, f.Target)
		case "removed":
			return here && f.Harm == removeDevice && f.Target == c.Device && h.standsAt(f, c.Start)
		case "contested":
			back, crossed := h.struck(f.Vault, f.Detail, removeDevice)
			return here && f.Harm == removeDevice && crossed && back.Detail == f.Target && back.Start <= c.End &&
				h.standsAt(f, back.Start) && h.standsAt(back, f.Start)
		case "server-fault":
			return there && f.Harm == lie
		case "server-reset":
			return there && (f.Harm == wipeServer || f.Harm == rewindServer || f.Harm == lie)
		}
		return false
	})
}

func checkAlarms(h *history, v *verdict) {
	reported := map[string]bool{}
	for _, c := range h.Calls {
		s, ok := c.status()
		if !ok {
			continue
		}
		v.Checked++
		for _, f := range slices.Concat(s.Alarms, s.Warnings) {
			if id := c.Vault + c.Device + f.Kind + f.ID; !reported[id] && !h.caused(c, f) {
				reported[id] = true
				v.require(false, "%v: %+v", c, f)
			}
		}
	}
}

// shown reports whether some status matches with an alarm.
func (h *history) shown(match func(*call, finding) bool) bool {
	return slices.ContainsFunc(h.Calls, func(c *call) bool {
		s, _ := c.status()
		return slices.ContainsFunc(s.Alarms, func(f finding) bool { return match(c, f) })
	})
}

func checkDetected(h *history, v *verdict) {
	for _, f := range h.Faults {
		switch {
		case f.Harm == restoreDisk && h.Vaults[f.Vault] != nil:
			v.require(h.shown(func(c *call, a finding) bool {
				return a.Kind == "restored" && c.Vault == f.Vault && c.Device == f.Target
			}), "%s/%s never said that it was restored", f.Vault, f.Target)
		case f.Harm == lie && f.Detail == "mailbox split_view":
			v.require(h.shown(func(_ *call, a finding) bool { return a.Kind == "server-fault" && a.Server == f.Target }),
				"no device convicted %s of its split view", f.Target)
		case f.Harm == lie && f.Forged > 0:
			logged := false
			for _, log := range h.Logs {
				for line := range strings.Lines(log) {
					logged = logged || strings.Contains(line, "reject") && strings.Contains(line, f.Target)
				}
			}
			v.require(logged, "no device logged any of %d forgeries by %s (%s)", f.Forged, f.Target, f.Detail)
		}
	}
}

// excused reports whether a call's own device was failing.
func (h *history) excused(c *call) bool {
	return slices.ContainsFunc(h.Faults, func(f fault) bool {
		if f.Vault != c.Vault || f.Target != c.Device {
			return false
		}
		switch f.Harm {
		case removeDevice:
			return c.End > f.Start && h.standsAt(f, c.Start)
		case killDaemon, killCommands, fillDisk:
			return f.overlap(c.span) >= 0
		}
		return false
	})
}

func checkAvailable(h *history, v *verdict) {
	usual := map[op][]int{opRead: {exitNotFound}, opPeek: {exitPassphrase}, opStatus: {exitLocalOnly, exitAlarm, exitNotCurrent}}
	for _, c := range h.Calls {
		if c.Want == nil && c.Op != opCopy && c.Op != opPoll {
			// A record can arrive before its attachment does.
			early := c.Op == opRead && strings.HasSuffix(c.Key, fileSuffix) && strings.Contains(c.Stderr, "not arrived")
			v.require(c.Exit == 0 || slices.Contains(usual[c.Op], c.Exit) || early || h.excused(c), "%v", c)
		}
		if c.Doubted && c.Op != opCopy {
			v.require(h.mayDoubt(c), "%v: a doubt with no cause", c)
		}
	}
	for name, text := range h.texts() {
		v.require(!strings.Contains(text, "goroutine "), "%s crashed", name)
	}
	for _, exit := range h.Exits {
		v.require(false, "%s", exit)
	}
}

// texts returns every log, and what every command wrote to standard error.
func (h *history) texts() map[string]string {
	texts := map[string]string{}
	for name, log := range h.Logs {
		texts["the log of "+name] = log
	}
	for _, c := range h.find(func(c *call) bool { return c.Stderr != "" }) {
		texts[c.String()] = c.Stderr
	}
	return texts
}

func (h *history) leaks(text string) bool {
	return slices.ContainsFunc(h.Secrets, func(secret string) bool { return strings.Contains(text, secret) })
}

func checkSecret(h *history, v *verdict) {
	for name, text := range h.texts() {
		v.require(!h.leaks(text), "%s shows a secret", name)
	}
	for name, leaks := range h.Files {
		v.require(!leaks, "%s shows a secret", name)
	}
	for _, c := range h.find(func(c *call) bool { return c.Op == opPeek }) {
		v.require(c.Exit != 0 && c.Stdout == "", "%v: a locked device answered", c)
	}
}

// checkCheckpoints looks for the one outward sign of a checkpoint in a vault
// with no purge: `status` says that the attic has something.
func checkCheckpoints(h *history, v *verdict) {
	for _, c := range h.find(func(c *call) bool { return c.Op == opOther && c.Key == erasureProbe }) {
		all := h.find(func(w *call) bool { return w.Vault == c.Vault && w.writes() && w.Exit == 0 })
		v.note("%s/%s: %d edits in all", c.Vault, c.Device, len(all))
		if len(all) > checkpointEdits {
			v.require(hasErased(c.Stdout), "%v: has erased nothing of %d edits", c, len(all))
		}
	}
}

// erasureProbe is the Key of the calls of `status` that checkCheckpoints reads.
const erasureProbe = "(erasure)"

func hasErased(status string) bool {
	var s struct {
		Days int `json:"erased_days"`
	}
	return json.Unmarshal([]byte(status), &s) == nil && s.Days > 0
}

// checkpointEdits is how many revisions the manual allows between checkpoints.
const checkpointEdits = 1000
