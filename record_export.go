package keystead

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/transfer"
)

// Exported is all that a device can export.
type Exported struct {
	Entries []Entry `json:"entries"`
	// Warnings say why the entries may not be the whole vault. They hold no secret. Show them to the owner.
	Warnings []string `json:"warnings"`
	// Losses name the records that an entry cannot show as they are: those in conflict, and those with
	// earlier attachments. They hold no secret. Show them to the owner too.
	Losses []string `json:"losses,omitempty"`
}

// Export returns every record, trash and archive too, with its files and history. It fails rather than
// pass a part for the whole: with ErrIncomplete if an attachment has not arrived yet, and with ErrPartial
// if records may be missing or out of date here. ExportPartial still works then.
func (v *Vault) Export() ([]Entry, error) {
	all, err := v.ExportPartial(false)
	if len(all.Warnings) > 0 {
		return nil, fmt.Errorf("%w: %s", ErrPartial, strings.Join(all.Warnings, "; "))
	}
	return all.Entries, err
}

// ExportPartial is Export with warnings in place of ErrPartial. With skipMissing it also leaves out,
// and names, the attachments that have not arrived.
func (v *Vault) ExportPartial(skipMissing bool) (Exported, error) {
	var out Exported
	var all *records.Survey[transfer.Entry]
	var conflicts *records.Survey[records.Conflict]
	var earlier *records.Survey[transfer.EarlierFile]
	err := v.survey(func(s *records.State) []stepper {
		all, conflicts, earlier = transfer.SurveyExport(s), s.SurveyConflicts(), transfer.SurveyEarlierFiles(s)
		return []stepper{all, conflicts, earlier}
	}, func(s *records.State) { out.Warnings = v.unexported(s) })
	if err != nil {
		return Exported{}, err
	}
	entries := all.Result()
	out.Losses = exportLosses(conflicts.Result(), earlier.Result())
	out.Entries = mapped(entries, func(e transfer.Entry) Entry {
		return Entry{
			Path: e.Path, Fields: e.Fields, Archived: e.Archived, Trashed: e.Trashed,
			Created: recordTime(e.Created), Modified: recordTime(e.Modified),
		}
	})
	for i, e := range entries {
		entry := &out.Entries[i]
		for _, p := range e.History {
			entry.History = append(entry.History, Past{Time: recordTime(p.Time), Fields: p.Fields})
		}
		for _, f := range e.Files {
			data := bytes.NewBuffer(make([]byte, 0, f.Size))
			switch err := v.openFile(e.Path, f.Name, f.File, data); {
			case err == nil:
				entry.Files = append(entry.Files, File{Name: f.Name, Data: data.Bytes()})
			case skipMissing && errors.Is(err, ErrIncomplete):
				out.Warnings = append(out.Warnings, fmt.Sprintf("%q: the attachment %q has not reached this device, and is left out", e.Path, f.Name))
			default:
				return Exported{}, err
			}
		}
	}
	return out, nil
}

func exportLosses(conflicts []records.Conflict, earlier []transfer.EarlierFile) (losses []string) {
	for _, path := range slices.Compact(mapped(conflicts, func(c records.Conflict) string { return c.Path })) {
		losses = append(losses, fmt.Sprintf("%q is in conflict, and the export shows one side as if it were sure; resolve it first", path))
	}
	for _, f := range earlier {
		losses = append(losses, fmt.Sprintf("%q: the export leaves out an earlier attachment %q, which only the history has", f.Path, f.Name))
	}
	return losses
}

// unexported says what this device knows that its records lack. It must be called under the lock.
func (v *Vault) unexported(s *records.State) []string {
	warnings := v.unreceived()
	if _, _, held := s.Counts(); held > 0 {
		warnings = append(warnings, "the export leaves out "+counted(held, "held value")+", which may be newer; accept or discard what is held first")
	}
	if move := v.moveIn(s); move != nil {
		warnings = append(warnings, move.String()+", so records may be missing or out of date")
	}
	return warnings
}

// unreceived says what this device knows that it has not received, or cannot read. It must be called under the lock.
func (v *Vault) unreceived() []string {
	const so = ", so records may be missing or out of date"
	warnings, unread := []string{}, v.core.Replica.Reporter.Unread()
	warn := func(applies bool, text string) {
		if applies {
			warnings = append(warnings, text)
		}
	}
	warn(v.core.Replica.Joining(), "this device has not yet received the whole vault"+so)
	warn(v.core.Replica.IsRestored(), "this device was restored from an older copy, and no other has refilled it yet"+so)
	warn(unread.Unreadable > 0, "this device cannot read "+counted(unread.Unreadable, "edit")+" until a key or more history arrives"+so)
	warn(unread.Newer > 0, "this device cannot read "+counted(unread.Newer, "edit")+" until Keystead is upgraded"+so)
	warn(v.core.Replica.Boxes.HasUnopened(), "this device cannot open what another has left until that has synced again"+so)
	return warnings
}
