package checker

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"keystead.example/keystead/lab/record"
)

// aftermath tells what became of a flag that m owed from seen on, with all times counted from then.
// The record of a large run is seldom kept, so the one line must tell a late flag from a missing one.
func (v *vault) aftermath(m *member, seen time.Duration, owed flag) string {
	offset := func(at time.Duration) string { return fmt.Sprintf("%+.3f", (at - seen).Seconds()) }
	first := func(findings []timed[*record.Finding]) string {
		for _, f := range findings {
			if f.body.Kind == owed.kind && slices.Contains(f.body.Devices, owed.about) {
				return offset(f.at)
			}
		}
		return "never"
	}
	earlier := slices.Clone(between(m.findings, always, seen-1))
	slices.Reverse(earlier)
	text := fmt.Sprintf("published %s, read %s, before that %s", first(after(m.published, seen)), first(after(m.findings, seen)), first(earlier))

	heard := func(by, from *member) string {
		const most = 3 // on each side of seen
		var past, next []string
		for _, x := range by.exchanges {
			if x.body.Peer != from.key {
				continue
			}
			if word := offset(x.at) + " " + v.standing(x.body); x.at <= seen {
				past = append(past, word)
			} else {
				next = append(next, word)
			}
		}
		return fmt.Sprintf("; %v found itself [%s]", by.id, strings.Join(slices.Concat(past[max(0, len(past)-most):], next[:min(len(next), most)]), ", "))
	}
	if peer := v.byKey[owed.about]; peer != nil && peer != m {
		text += heard(m, peer) + heard(peer, m)
	}
	return text
}

// standing says how a device's history stood to the statement that it heard.
func (v *vault) standing(x *record.Exchange) string {
	switch hasAll, gaveAll := v.contains(x.Ours, x.Theirs), v.contains(x.Theirs, x.Ours); {
	case hasAll && gaveAll:
		return "level"
	case hasAll:
		return "ahead"
	case gaveAll:
		return "behind"
	}
	return "forked"
}
