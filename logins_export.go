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
// Such a program would give one side's password to the other side's site. So a login that is in conflict is left out, and named in Losses.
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
		case !ok || e.Trashed || e.Fields["password"]+e.Fields["totp"] == "":
		case slices.ContainsFunc(r.Conflicts, bearsOnFilling):
			out.Losses = append(out.Losses, fmt.Sprintf("%q is in conflict, and is left out; resolve it first", e.Path))
		default:
			out.Entries = append(out.Entries, Entry{
				Path: e.Path, Fields: e.Fields, Created: recordTime(e.Created), Modified: recordTime(e.Modified), Source: Source{ID: r.ID},
			})
		}
	}
	return out, nil
}

func bearsOnFilling(field string) bool {
	return slices.Contains([]string{"username", "password", "totp", site.FieldExpires}, field) || site.Governs(field, "")
}
