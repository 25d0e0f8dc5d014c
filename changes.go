package keystead

import (
	"cmp"
	"slices"
	"time"

	"keystead.example/keystead/internal/device/driver"
	"keystead.example/keystead/internal/device/naming"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/records"
)

// lately is how far back RecentChanges looks by default: as long as a purge can be undone.
const lately = 30 * 24 * time.Hour

// RecentChanges is what some devices have done that is in force here.
type RecentChanges struct {
	Since time.Time `json:"since"`
	// Edits are newest first. Undo has those of them that Vault.Undo takes, each once.
	Edits []LogEntry `json:"edits"`
	Undo  []Edit     `json:"undo"`
	// Purges are as in Vault.Purges. Unpurge undoes them, with the paper key.
	Purges []LogEntry `json:"purges"`
	// DeviceIDs are those devices and their earlier keys, for Unpurging.Devices.
	DeviceIDs []string `json:"device_ids"`
}

// RecentChanges lists what some devices, paired or not, have changed or purged since a time, or if that is zero, in 30 days.
// Show it after a removal, and offer to undo it: a thief's edits apply if they came before that. He sets his own clock
// and can take new keys, so an edit also counts if it reached this device in that time, or is by earlier keys of the same folder.
func (v *Vault) RecentChanges(since time.Time, namesOrIDs ...string) (RecentChanges, error) {
	out := RecentChanges{Edits: []LogEntry{}, Undo: []Edit{}, Purges: []LogEntry{}, DeviceIDs: []string{}}
	err := v.driver.View(func(c *core.Core) error {
		out.Since = cmp.Or(since, recordTime(c.Replica.Timeline.Now()).Add(-lately))
		ids, err := naming.FindAll(c, namesOrIDs)
		for _, id := range ids {
			for earlier := range c.Replica.Roster().Folder(c.Replica.Roster().Get(id)) {
				out.DeviceIDs = append(out.DeviceIDs, earlier.String())
			}
		}
		return err
	})
	if err != nil {
		return out, err
	}
	slices.Sort(out.DeviceIDs)
	out.DeviceIDs = slices.Compact(out.DeviceIDs)
	log, err := v.logWhere(0, func(o records.Origin) bool {
		return slices.Contains(out.DeviceIDs, o.Author.String()) && v.driver.Replica().Timeline.SeenBy(o) >= out.Since.UnixMilli()
	})
	if err != nil {
		return out, err
	}
	out.Edits = append(out.Edits, log...)
	out.Undo = append(out.Undo, undoable(log)...)
	purges, err := v.Purges() // A purge that can still be undone is recent, whatever its date says.
	for _, p := range purges {
		if slices.Contains(out.DeviceIDs, p.DeviceID) {
			out.Purges = append(out.Purges, p)
		}
	}
	return out, err
}

// undoable returns the edits of some entries that Undo takes, each once.
func undoable(entries []LogEntry) (edits []Edit) {
	skip := map[Edit]bool{}
	for _, e := range entries {
		skip[e.Edit] = skip[e.Edit] || e.Action == ActionCopy
	}
	for _, e := range entries {
		if !skip[e.Edit] && !e.Purged {
			edits, skip[e.Edit] = append(edits, e.Edit), true
		}
	}
	return edits
}

// logWhere is Log, less the entries that fail a test, which runs under the lock.
func (v *Vault) logWhere(limit int, pass func(records.Origin) bool) ([]LogEntry, error) {
	all, err := driver.Surveyed(v.driver, func(s *records.State) *records.Survey[*records.Logged] {
		return s.SurveyLog(v.driver.Replica().Timeline.MadeAt)
	})
	entries, err := driver.MapInTurns(v.driver, records.LogOf(all, limit), err, func(e records.LogEntry) LogEntry {
		if !pass(e.Origin) {
			return LogEntry{}
		}
		entry := v.logEntry(e.Origin, e.Action)
		entry.Path, entry.Fields, entry.Purged = e.Path, e.Fields, e.Purged
		if written := recordTime(e.Written); e.Written != 0 && written.Before(entry.Time) { // That is only its signer's word.
			entry.Time, entry.Stamped = written, cmp.Or(entry.Stamped, entry.Time)
		}
		return entry
	})
	return slices.DeleteFunc(entries, func(e LogEntry) bool { return e.Edit == "" }), err
}
