// Package describe turns the library's devices, findings and records into the command's rows and phrases.
package describe

import (
	"cmp"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/cli/exit"
	"keystead.example/keystead/internal/app/cli/prose"
)

func QuotedNames(names []string) string {
	var quoted []string
	for _, name := range names {
		quoted = append(quoted, strconv.Quote(name))
	}
	return prose.Phrases(quoted...)
}

func IsOpen(f keystead.Finding) bool { return !f.Acknowledged && !f.Resolved }

func IsOpenAlarm(f keystead.Finding) bool { return f.Severity == "alarm" && IsOpen(f) }

func WriteFinding(w io.Writer, f keystead.Finding) {
	prose.WriteLine(w, "%s (%s): %s", f.Severity, f.Kind, f.What)
	if f.Safe != "" {
		prose.WriteLine(w, "  safe: %s", f.Safe)
	}
	if f.Next != "" && IsOpen(f) {
		prose.WriteLine(w, "  next: %s", f.Next)
	}
	prose.WriteLine(w, "  id %s", prose.Phrases(f.ID, "seen "+prose.Stamp(f.Last), prose.When(f.Count > 1, prose.Count(f.Count, "time")),
		prose.When(f.HasProof, "with proof"), prose.When(f.Resolved, "resolved"), prose.When(f.Acknowledged, "acknowledged"),
		prose.When(IsOpenAlarm(f), "shown until `keystead forks ack "+f.ID+"`")))
}

// UnsentRemovals fails if no other device is known to have some removal. They all still trust its target meanwhile.
func UnsentRemovals(s keystead.Status) error {
	peers := 0
	for _, d := range s.Devices {
		if !d.Self && d.State == keystead.Paired {
			peers++
		}
	}
	var names []string
	for _, d := range s.Devices {
		if d.State == keystead.Removed && !d.Renewed && d.Retirement == "" && len(d.Pending) >= max(peers, 1) {
			names = append(names, d.Name)
		}
	}
	if names == nil || s.Standing != keystead.Paired {
		return nil
	}
	return exit.Reword(keystead.ErrLocalOnly, "the removal of %s is still local-only: no other device has confirmed storing it", QuotedNames(names))
}

// ByAddress sums up the connections to each server, which are listed together.
func ByAddress(paths []keystead.PathInfo) (all []keystead.PathInfo) {
	for _, p := range paths {
		if n := len(all); n > 0 && all[n-1].Role == p.Role && all[n-1].Addr == p.Addr {
			other := all[n-1]
			p.Up, p.Standby, p.Error = p.Up || other.Up, p.Standby && other.Standby, cmp.Or(other.Error, p.Error)
			all = all[:n-1]
		}
		all = append(all, p)
	}
	return all
}

// RecentMembership is how long status repeats a change of membership, whose one
// announcement may have gone into a script's log.
const RecentMembership = 7 * 24 * time.Hour

// MembershipRow begins with the time by this device's own clock, since a thief can give his act any date.
func MembershipRow(f keystead.Finding) []string {
	late := !f.Dated.IsZero() && f.Last.Sub(f.Dated).Abs() >= 10*time.Second
	return []string{prose.Stamp(f.Last), "heard: " + f.What + prose.When(late, " Its signer dated it "+prose.Stamp(f.Dated)+".")}
}

// Device says how a device stands with this one. It claims agreement
// only as of the moment that the device provably spoke.
func Device(d keystead.Device) string {
	return prose.Phrases(prose.When(d.NamesInDoubt != nil, "renamed, and has been called "+QuotedNames(d.NamesInDoubt)),
		prose.When(d.Retirement == keystead.RetirementAsked, "asks to be retired"), standing(d))
}

func standing(d keystead.Device) string {
	self := prose.When(d.Self, "this device")
	retired := map[keystead.Retirement]string{
		keystead.RetirementConfirmed:   "retired",
		keystead.RetirementUnconfirmed: "removed at its own request, and counts as lost until `keystead devices confirm`",
	}[d.Retirement]
	switch {
	case d.State == keystead.Removed:
		return prose.Phrases(self, cmp.Or(retired, prose.When(d.Renewed, "old keys, now replaced"), "removed by "+d.RemovedBy),
			prose.When(len(d.Pending) > 0, "pending: not yet known to "+strings.Join(d.Pending, ", ")))
	case d.State == keystead.Suspended:
		return prose.Phrases(self, "suspended until another device runs `keystead devices approve`")
	case d.Self:
		return self
	}
	heard := "never heard from"
	if d.LastHeard != nil {
		heard = "last heard"
		if d.Current && d.Behind == 0 && d.Ahead == 0 {
			heard = "in step as of"
		}
		heard += fmt.Sprintf(" %s (%s ago)", prose.Stamp(*d.LastHeard), prose.Span(time.Since(*d.LastHeard)))
	}
	return prose.Phrases(heard,
		prose.When(d.Behind > 0, "lacks "+prose.Count(d.Behind, "change")),
		prose.When(d.Ahead > 0, "has "+prose.Count(d.Ahead, "change")+" not yet here"),
		"route: "+d.Route,
		prose.When(d.Browser != nil, "in a browser"+prose.When(!d.Persistent, " that may clear it")),
		prose.When(d.PushError != "", "cannot be woken through "+d.PushService+": "+d.PushError),
		prose.When(d.ClockSkew > 0, "its clock is "+prose.Span(d.ClockSkew)+" ahead"),
		prose.When(d.ClockSkew < 0, "its clock is "+prose.Span(d.ClockSkew)+" behind"))
}
