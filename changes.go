package keystead

import (
	"cmp"
	"slices"
	"time"

	"keystead.example/keystead/internal/device/driver"
	"keystead.example/keystead/internal/device/naming"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/members/membership"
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
	// Older has those of Undo that are dated before Since, and have only reached this device since then. A thief may have
	// set his clock back, but on a device that was paired lately they are the owner's whole past. Ask about them apart.
	Older []Edit `json:"older"`
	// Beneath has the edits of that time, by devices that were removed before, whose values Undo would bring back.
	// A thief may have had those devices too. Vault.Undo takes them, with the others or afterwards.
	Beneath []LogEntry `json:"beneath"`
	// Purges are as in Vault.Purges. Unpurge undoes them, with the paper key.
	Purges []LogEntry `json:"purges"`
	// DeviceIDs are those devices and their earlier keys, for Unpurging.Devices and Unpurging.PurgedBy.
	DeviceIDs []string `json:"device_ids"`
}

// RecentChanges lists what some devices, paired or not, have changed or purged since a time, or if that is zero, in 30 days.
// Show it after a removal, and offer to undo it: a thief's edits apply if they came before that. He sets his own clock
// and can take new keys, so an edit also counts if it reached this device in that time, or is by earlier keys of the same folder.
// Name all that were removed together in one call: to undo one's edit after another's can bring the first back.
func (v *Vault) RecentChanges(since time.Time, namesOrIDs ...string) (RecentChanges, error) {
	out := RecentChanges{Edits: []LogEntry{}, Undo: []Edit{}, Older: []Edit{}, Beneath: []LogEntry{}, Purges: []LogEntry{}, DeviceIDs: []string{}}
	var gone map[string]bool
	err := v.driver.View(func(c *core.Core) error {
		out.Since = cmp.Or(since, recordTime(c.Replica.Timeline.Now()).Add(-lately))
		gone = goneDevices(c.Replica.Roster())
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
		return v.driver.Replica().Timeline.SeenBy(o) >= out.Since.UnixMilli()
	})
	if err != nil {
		return out, err
	}
	out.sortOut(log, gone)
	out.Undo = append(out.Undo, undoable(out.Edits)...)
	out.Older = append(out.Older, undoable(slices.DeleteFunc(slices.Clone(out.Edits), func(e LogEntry) bool { return !e.Time.Before(out.Since) }))...)
	purges, err := v.Purges() // A purge that can still be undone is recent, whatever its date says.
	for _, p := range purges {
		if slices.Contains(out.DeviceIDs, p.DeviceID) {
			out.Purges = append(out.Purges, p)
		}
	}
	return out, err
}

// goneDevices has the IDs of the devices that are not paired, under those keys or later ones.
func goneDevices(roster *membership.Roster) map[string]bool {
	gone := map[string]bool{}
	for _, m := range roster.Members {
		gone[m.ID.String()] = true
	}
	for _, m := range roster.Members {
		if m.Paired() {
			for id := range roster.Folder(m) {
				delete(gone, id.String())
			}
		}
	}
	return gone
}

// sortOut fills Edits and Beneath from a log.
func (r *RecentChanges) sortOut(log []LogEntry, gone map[string]bool) {
	type place struct{ path, field string }
	uncovered := map[place]bool{} // by undoing the newer entries
	for _, e := range log {
		fields := e.Fields
		if len(fields) == 0 {
			fields = []string{""} // its path, or whether it is in use
		}
		named := slices.Contains(r.DeviceIDs, e.DeviceID)
		beneath := !named && gone[e.DeviceID] && e.Action != ActionCopy && !e.Purged &&
			slices.ContainsFunc(fields, func(field string) bool { return uncovered[place{e.Path, field}] })
		if named {
			r.Edits = append(r.Edits, e)
		} else if beneath {
			r.Beneath = append(r.Beneath, e)
		}
		for _, field := range fields {
			uncovered[place{e.Path, field}] = named || beneath
		}
	}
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
