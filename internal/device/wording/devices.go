package wording

import (
	"fmt"

	"keystead.example/keystead/internal/device/naming"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/membership"
)

// describeRename gives IDs and first names, since the present ones are what is in question.
func describeRename(out *Finding, f findings.Finding, roster *membership.Roster) {
	act := naming.RenameIn(roster, f)
	if act == nil {
		return
	}
	paired := func(id format.DeviceID) string {
		return fmt.Sprintf("%.*s (paired as %q)", naming.ShortID, id.String(), roster.Get(id).Identity.Name)
	}
	out.Dated = dateOf(act)
	out.What = fmt.Sprintf("The device %s renamed itself to %q.", paired(act.Author), act.Op.Name)
	if *act.Op.Target != act.Author {
		out.What = fmt.Sprintf("The device %s renamed %s to %q.", paired(act.Author), paired(*act.Op.Target), act.Op.Name)
	}
	out.Safe = "Until you answer, commands here take only that device's ID, and none of its names."
}

func retired(leaver, heir string) string {
	return fmt.Sprintf("%q asked to be retired, and %q removed it.", leaver, heir)
}

// describeRetirement words a removal that its target had asked for. A thief can ask too.
func describeRetirement(out *Finding, f findings.Finding, roster *membership.Roster) {
	if f.Kind != findings.Unpaired && (f.Kind != findings.Membership || f.Detail != format.Remove.String()) {
		return
	}
	leaver := roster.Get(f.Devices[len(f.Devices)-1])
	if leaver == nil || roster.Retirement(leaver) == nil {
		return
	}
	if f.Kind == findings.Unpaired {
		out.What, out.Next = "This device has been removed, as it had asked.", "`keystead devices retire` erases its folder"
		return
	}
	id := leaver.ID.String()[:naming.ShortID]
	out.What, out.Safe = retired(leaver.Name, out.Devices[0]), "It counts as lost until you say that you retired it."
	out.Next = "if you did, `keystead devices confirm " + id + "`; if not, `keystead devices remove " + id + "`"
}
