package keystead

import (
	"cmp"
	"slices"
	"time"

	"keystead.example/keystead/internal/device/driver"
	"keystead.example/keystead/internal/device/naming"
	"keystead.example/keystead/internal/lists"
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
	// Older has those of Undo that are dated before Since, and have only reached this device since then. A thief may have
	// set his clock back, but on a device that was paired lately they are the owner's whole past. Ask about them apart.
	Older []Edit `json:"older"`
	// Beneath has the edits of that time, by devices that were removed before, whose values Undo would bring back.
	// A thief may have had those devices too, unless their retirement is confirmed. Vault.Undo takes them, with the others or afterwards.
	// It takes an edit whole, so all of an edit's entries are here, though only one may lie beneath.
	Beneath []LogEntry `json:"beneath"`
	// Purges are as in Vault.Purges. Unpurge undoes them, with the paper key.
	Purges []LogEntry `json:"purges"`
	// DeviceIDs are those devices and their earlier keys, for Unpurging.Devices and Unpurging.PurgedBy.
	DeviceIDs []string `json:"device_ids"`
}

// RecentChanges lists what some devices, paired or not, have changed or purged since a time, or if that is zero, in 30 days.
// Show it after a removal, and offer to undo it: a thief's edits apply if they came before that. He sets his own clock
// and can take new keys, so an edit also counts if it reached this device in that time, or is by earlier keys that he may have shed.
// Name all that were removed together in one call: to undo one's edit after another's can bring the first back.
func (v *Vault) RecentChanges(since time.Time, namesOrIDs ...string) (RecentChanges, error) {
	out := RecentChanges{Edits: []LogEntry{}, Undo: []Edit{}, Older: []Edit{}, Beneath: []LogEntry{}, Purges: []LogEntry{}, DeviceIDs: []string{}}
	var gone map[string]bool
	err := v.driver.View(func(c *core.Core) error {
		out.Since = cmp.Or(since, recordTime(c.Replica.Timeline.Now()).Add(-lately))
		gone = v.lostDevices()
		ids, err := naming.FindAll(c, namesOrIDs)
		for _, id := range ids {
			for earlier := range naming.Blamed(c, c.Replica.Roster().Get(id)) {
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

// lostDevices has the IDs of the devices that are neither paired nor retired, under those keys or later ones. It must be called under the lock.
func (v *Vault) lostDevices() map[string]bool {
	gone, roster := map[string]bool{}, v.driver.Replica().Roster()
	for _, m := range roster.Members {
		gone[m.ID.String()] = true
	}
	for _, m := range roster.Members {
		if m.Paired() || v.retirementOf(m) == RetirementConfirmed {
			for id := range roster.Machine(m) {
				delete(gone, id.String())
			}
		}
	}
	return gone
}

// sortOut fills Edits and Beneath from a log, in which the entries of one edit stand together.
func (r *RecentChanges) sortOut(log []LogEntry, gone map[string]bool) {
	uncovered := map[fieldAt]bool{} // by undoing the newer edits
	liesBeneath := func(e LogEntry) bool {
		return gone[e.DeviceID] && e.Action != ActionCopy && !e.Purged && slices.ContainsFunc(fieldsOf(e), func(f fieldAt) bool { return uncovered[f] })
	}
	for len(log) > 0 {
		n := 1
		for n < len(log) && log[n].Edit == log[0].Edit {
			n++
		}
		edit, undone := log[:n], true
		switch log = log[n:]; {
		case slices.Contains(r.DeviceIDs, edit[0].DeviceID):
			r.Edits = append(r.Edits, edit...)
		case slices.ContainsFunc(edit, liesBeneath):
			r.Beneath = append(r.Beneath, edit...)
		default:
			undone = false
		}
		for _, e := range edit {
			for _, f := range fieldsOf(e) {
				uncovered[f] = undone
			}
		}
	}
}

type fieldAt struct{ path, field string }

// fieldsOf returns what an entry wrote. A field with no name stands for the record's path, or whether it is in use.
func fieldsOf(e LogEntry) []fieldAt {
	if len(e.Fields) == 0 {
		return []fieldAt{{e.Path, ""}}
	}
	return lists.Map(e.Fields, func(field string) fieldAt { return fieldAt{e.Path, field} })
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
