package keystead

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"keystead.example/keystead/internal/names"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/compaction/agreement"
	"keystead.example/keystead/internal/vault/members/membership"
	"keystead.example/keystead/internal/vault/replica"
)

// A device erases old and purged values only once every paired device has agreed, and the owner has confirmed each
// removal. This file tells the owner what that waits for, and takes his word.

// urgeAfter is how long erasing waits before the owner is urged to end the wait.
const urgeAfter = 30 * 24 * time.Hour

// UnconfirmedRemoval is a removal that another device has signed, and that the owner has not confirmed on this one.
// It is in force. But a thief could have signed it, so this device erases nothing meanwhile.
type UnconfirmedRemoval struct {
	// ID is for ConfirmRemoval.
	ID     string     `json:"id"`
	Signer DeviceName `json:"signer"`
	// SignerOut says that the signer has itself been removed or suspended, as a thief's device would be.
	SignerOut bool `json:"signer_out"`
	// Removes and Suspends list the devices that it keeps out.
	Removes  []DeviceName `json:"removes"`
	Suspends []DeviceName `json:"suspends"`
	// NewKeys says that it only ends the earlier keys of a folder that was renewed or paired again.
	NewKeys bool `json:"new_keys"`
	// What says all that in a sentence, and Next is the command that confirms it.
	What string `json:"what"`
	Next string `json:"next"`
}

// ErasingWait says why old and purged values are still on this device's disk, hidden and encrypted.
type ErasingWait struct {
	Since time.Time `json:"since"`
	// Overdue says that this has lasted for 30 days. An app should then urge the owner to end it.
	Overdue bool `json:"overdue"`
	// Devices must each sync or be removed. The one that has been silent longest is first.
	// Each of Status.Unconfirmed must be confirmed too.
	Devices []DeviceName `json:"devices"`
	// What says that in a sentence. Next is the next step for a person, and Remedy for a program.
	What   string `json:"what"`
	Next   string `json:"next"`
	Remedy Remedy `json:"remedy"`
}

// ConfirmRemoval takes the owner's word that one of Status.Unconfirmed was his doing. Ask him first, and default to no.
// It holds for this device only, and works while locked. RemoveDevice on the removed device does as much.
func (v *Vault) ConfirmRemoval(id string) error {
	return v.do(func(c *core.Core) error {
		act, err := hex.DecodeString(id)
		if err != nil || len(act) != len(format.Hash{}) {
			return fmt.Errorf("removal %q: %w", id, ErrNotFound)
		}
		return c.Replica.Eraser.ConfirmRemoval(format.Hash(act))
	})
}

func nameOf(m *membership.Member) DeviceName { return DeviceName{m.ID.String(), m.Name} }

// quoted lists the names of some devices.
func quoted(devices []DeviceName) string {
	return strings.Join(mapped(devices, func(d DeviceName) string { return strconv.Quote(d.Name) }), ", ")
}

// plainName matches a name that a shell leaves alone, and that is too short to pass for an ID.
var plainName = regexp.MustCompile(`^[a-zA-Z0-9][a-zA-Z0-9._-]{0,10}$`)

// argument returns what names a device in a command that the owner will paste.
func (d DeviceName) argument() string {
	if plainName.MatchString(d.Name) {
		return d.Name
	}
	return d.ID[:shortID]
}

// describeRemovals names a device by its ID in the command, if its name is another's too, as after a renewal.
func describeRemovals(removals []agreement.Removal) []UnconfirmedRemoval {
	return mapped(removals, func(r agreement.Removal) UnconfirmedRemoval {
		u := describeRemoval(r)
		target := slices.Concat(u.Removes, u.Suspends)[0]
		namesake := func(m *membership.Member) bool { return names.Same(m.Name, target.Name) && m.ID.String() != target.ID }
		argument := target.argument()
		if slices.ContainsFunc(removals, func(other agreement.Removal) bool { return slices.ContainsFunc(other.Out, namesake) }) {
			argument = target.ID[:shortID]
		}
		u.Next = "keystead devices confirm " + argument
		return u
	})
}

func describeRemoval(r agreement.Removal) UnconfirmedRemoval {
	u := UnconfirmedRemoval{
		ID: r.Act.Hash.String(), Signer: nameOf(r.Signer), SignerOut: r.SignerOut, NewKeys: r.NewKeys,
		Removes: []DeviceName{}, Suspends: []DeviceName{},
	}
	for _, m := range r.Out {
		if m.Standing() == membership.Removed {
			u.Removes = append(u.Removes, nameOf(m))
		} else {
			u.Suspends = append(u.Suspends, nameOf(m))
		}
	}
	switch {
	case u.NewKeys:
		u.What = fmt.Sprintf("%s has new keys, and %q ended its old ones.", quoted(u.Removes), u.Signer.Name)
	case len(u.Removes) == 0:
		u.What = fmt.Sprintf("%q signed a removal that suspends %s.", u.Signer.Name, quoted(u.Suspends))
	case len(u.Suspends) == 0:
		u.What = fmt.Sprintf("%q removed %s.", u.Signer.Name, quoted(u.Removes))
	default:
		u.What = fmt.Sprintf("%q removed %s, which suspends %s.", u.Signer.Name, quoted(u.Removes), quoted(u.Suspends))
	}
	if u.SignerOut {
		u.What += fmt.Sprintf(" %q is no longer paired itself.", u.Signer.Name)
	}
	return u
}

// erasingWait returns nil if nothing holds up erasing. The status must have all else.
func (v *Vault) erasingWait(s Status) *ErasingWait {
	wait := v.core.Replica.Eraser.ErasingWait()
	tooLarge := v.core.Replica.Summaries.TooLargeSince()
	if tooLarge != 0 && (wait.Since == 0 || tooLarge < wait.Since) {
		wait.Since = tooLarge
	}
	if wait.Since == 0 {
		return nil
	}
	w := &ErasingWait{Since: time.UnixMilli(wait.Since).UTC(), Overdue: v.core.Replica.Since(wait.Since) >= urgeAfter, Devices: []DeviceName{}}
	peers := slices.Clone(v.core.Replica.Peers())
	slices.SortStableFunc(peers, func(a, b *replica.Peer) int { return cmp.Compare(a.Arrived, b.Arrived) })
	toDo := map[DeviceName]string{}
	for _, p := range peers {
		if p.Stated.Outdated() || v.core.Replica.PeerList.NotUpgraded(p) {
			toDo[nameOf(p.Member)] = "upgrade and sync"
		}
		if slices.Contains(wait.Devices, p.ID) {
			w.Devices = append(w.Devices, nameOf(p.Member))
		}
	}
	var until, steps []string
	if len(w.Devices) > 0 {
		first, has := w.Devices[0], "has"
		if len(w.Devices) > 1 {
			has = "have"
		}
		argument := first.argument()
		if id, err := findDevice(v.core, argument); err != nil || id.String() != first.ID {
			argument = first.ID[:shortID]
		}
		until, w.Remedy = append(until, fmt.Sprintf("%s %s synced", quoted(w.Devices), has)), RemedySyncOrRemove
		steps = append(steps, fmt.Sprintf("%s %q, or if it is gone for good run `keystead devices remove %s`", cmp.Or(toDo[first], "sync"), first.Name, argument))
	}
	if len(s.Unconfirmed) > 0 {
		var out []DeviceName
		for _, u := range s.Unconfirmed {
			for _, d := range slices.Concat(u.Removes, u.Suspends) {
				if !slices.ContainsFunc(out, func(o DeviceName) bool { return o.Name == d.Name }) {
					out = append(out, d)
				}
			}
		}
		next := "`keystead devices confirm`; it says what to do if not"
		if u := s.Unconfirmed[0]; len(s.Unconfirmed) == 1 {
			next = fmt.Sprintf("`%s`, and if not, `keystead devices remove %s --paper`", u.Next, u.Signer.ID[:shortID])
		}
		until, w.Remedy = append(until, fmt.Sprintf("you have confirmed here what became of %s", quoted(out))), RemedyConfirmRemoval
		steps = slices.Insert(steps, 0, "if that was your doing, run "+next)
	}
	if tooLarge != 0 {
		until, w.Remedy = append(until, "the vault's history is small enough for a checkpoint again"), RemedyPurgeHistory
		steps = slices.Insert(steps, 0, "run `keystead purge --history PATH` on the records with the most earlier attachments or values")
	}
	if slices.Contains(wait.Devices, v.core.Replica.ID()) {
		until, w.Remedy = append(until, "this device has been unlocked once since its upgrade"), RemedyUnlock
		steps = slices.Insert(steps, 0, "run `keystead unlock`, or with no daemon `keystead ls`")
	}
	w.What = "old and purged values stay on this disk, hidden and encrypted, until " + strings.Join(until, " and ")
	w.Next = strings.Join(steps, "; then ")
	return w
}

// erasingChecks fails only once the wait is overdue: nothing is lost by it, and it often ends by itself.
func erasingChecks(s Status) (checks []Check) {
	switch w := s.Erasing; {
	case w != nil && w.Overdue:
		return []Check{{Name: "erasing", Detail: w.What, Hint: w.Next, Remedy: w.Remedy}}
	case w != nil:
		return []Check{{Name: "erasing", OK: true, Detail: w.What, Hint: w.Next}}
	}
	for _, u := range s.Unconfirmed {
		checks = append(checks, Check{Name: "to confirm", OK: true, Detail: u.What + " Until you confirm that here, nothing is erased", Hint: "if that was your doing, " + u.Next})
	}
	return checks
}
