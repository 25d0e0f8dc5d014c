package keystead

import (
	"fmt"
	"slices"

	"keystead.example/keystead/internal/device/driver"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/transfer"
	"keystead.example/keystead/internal/vault/site"
	"keystead.example/keystead/internal/vault/status"
)

// ExportLogins is ExportPartial for a copy from which another program fills in logins. It has the records outside the trash and
// the archive that have a password or a one-time code, with no attachments or history. Each has its record's ID in Source.ID.
//
// Such a program would give one side's password to the other side's site. So a login that is in conflict, or Crossed, is left out, and named in Losses.
func (v *Vault) ExportLogins() (Exported, error) {
	v.driver.AwaitComing()
	var out Exported
	var entries *records.Survey[transfer.Entry]
	var listed *records.Survey[records.Record]
	begin := func(s *records.State) []driver.Stepper {
		entries, listed = transfer.SurveyExport(s), records.SurveyList(s, false, func(r records.Record) records.Record { return r })
		return []driver.Stepper{entries, listed}
	}
	if err := v.driver.Survey(begin, func(*records.State) { out.Doubts = doubtsOf(v.driver.Core(), status.OfExport(v.driver.Core().Lacks())) }); err != nil {
		return Exported{}, err
	}
	out.Warnings = out.Doubts.warnings()
	inUse := map[string]records.Record{}
	for _, r := range listed.Result() {
		inUse[r.Path] = r
	}
	for _, e := range entries.Result() {
		switch r, ok := inUse[e.Path]; {
		case !ok || e.Trashed || e.Fields["password"]+e.Fields["totp"] == "" && !slices.ContainsFunc(e.Withheld, bearsOnFilling):
		case slices.ContainsFunc(r.Conflicts, bearsOnFilling):
			out.Losses = append(out.Losses, fmt.Sprintf("%q is in conflict, and is left out; resolve it first", e.Path))
		case e.Crossed != nil:
			out.Losses = append(out.Losses, fmt.Sprintf("%q is left out, since %s", e.Path, crossedLoss(e.Crossed)))
		case e.Fields["password"]+e.Fields["totp"] == "":
			out.Losses = append(out.Losses, fmt.Sprintf("%q is left out, since its secrets were saved for another site; save them again if they are this site's", e.Path))
		default:
			if withheld := slices.DeleteFunc(e.Withheld, func(field string) bool { return !bearsOnFilling(field) }); len(withheld) > 0 {
				out.Losses = append(out.Losses, fmt.Sprintf("%q goes without the %s that were saved for another site", e.Path, quotedList(withheld)))
			}
			out.Entries = append(out.Entries, Entry{
				Path: e.Path, Fields: e.Fields, Created: recordTime(e.Created), Modified: recordTime(e.Modified), Source: Source{ID: r.ID},
			})
		}
	}
	return out, nil
}

func bearsOnFilling(field string) bool {
	return slices.Contains([]string{"username", "email", "password", "totp", site.FieldExpires}, field) || site.Governs(field, "")
}

func crossedLoss(addresses []string) string {
	return fmt.Sprintf("its %s and one of its secrets were saved on different devices, each without sight of the other; "+
		"if they belong together, save the address again", quotedList(addresses))
}

// withheldLoss says what an export or a move does with the values of a record that its shown addresses do not all get.
func withheldLoss(path string, fields []string) string {
	return fmt.Sprintf("%q has a %s that was not saved for all of its sites, which goes in a field such as %q; save it again first if it is theirs",
		path, quotedList(fields), records.ApartPrefix+fields[0])
}

// withheldLosses names all such records.
func withheldLosses(s *records.State) (losses []string) {
	for _, r := range s.InOrder((*records.Merged).Active) {
		if fields := s.Withheld(r.Merged); fields != nil {
			losses = append(losses, withheldLoss(r.Name, fields))
		}
	}
	return losses
}
