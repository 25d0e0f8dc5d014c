package wording

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"keystead.example/keystead/internal/device/naming"
	"keystead.example/keystead/internal/lists"
	"keystead.example/keystead/internal/names"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/agreement"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/replica"
)

// A device erases old and purged values only once every paired device has agreed, and the owner has confirmed each
// removal. This file tells the owner what that waits for.

// urgeAfter is how long erasing waits before the owner is urged to end the wait.
const urgeAfter = 30 * 24 * time.Hour

// Removal has the words for a removal that is to be confirmed. The library's UnconfirmedRemoval explains them.
type Removal struct {
	ID                 string
	Signer             naming.Device
	Removes, Suspends  []naming.Device
	SignerOut, NewKeys bool
	Retired            bool
	What, Next         string
}

// Wait has the words for what holds up erasing. The library's ErasingWait explains them.
type Wait struct {
	Since      time.Time
	Overdue    bool
	Devices    []naming.Device
	What, Next string
	First      Obstacle
}

// Obstacle is something that holds up erasing. Wait.First is the one that the owner should deal with first.
type Obstacle int

// The obstacles.
const (
	UnsyncedDevice Obstacle = iota + 1
	Unconfirmed
	LargeHistory
	NotUnlocked
)

// quoted lists the names of some devices.
func quoted(devices []naming.Device) string {
	return strings.Join(lists.Map(devices, func(d naming.Device) string { return strconv.Quote(d.Name) }), ", ")
}

// Removals names a device by its ID in the command, if its name is another's too, as after a renewal.
func Removals(removals []agreement.Removal) []Removal {
	return lists.Map(removals, func(r agreement.Removal) Removal {
		u := describeRemoval(r)
		target := slices.Concat(u.Removes, u.Suspends)[0]
		namesake := func(m *membership.Member) bool { return names.Same(m.Name, target.Name) && m.ID.String() != target.ID }
		argument := target.Argument()
		if slices.ContainsFunc(removals, func(other agreement.Removal) bool { return slices.ContainsFunc(other.Out, namesake) }) {
			argument = target.ID[:naming.ShortID]
		}
		u.Next = "keystead devices confirm " + argument
		return u
	})
}

func describeRemoval(r agreement.Removal) Removal {
	u := Removal{
		ID: r.Act.Hash.String(), Signer: naming.Of(r.Signer), SignerOut: r.SignerOut, NewKeys: r.NewKeys,
		Removes: []naming.Device{}, Suspends: []naming.Device{},
	}
	for _, m := range r.Out {
		if m.Standing() == membership.Removed {
			u.Removes = append(u.Removes, naming.Of(m))
		} else {
			u.Suspends = append(u.Suspends, naming.Of(m))
		}
	}
	switch {
	case r.Retired != nil && len(r.Out) == 1:
		u.Retired, u.What = true, retired(r.Retired.Name, u.Signer.Name)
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

// Erasing returns nil if nothing holds up erasing.
func Erasing(c *core.Core, unconfirmed []Removal) *Wait {
	wait := c.Replica.Eraser.ErasingWait()
	tooLarge := c.Replica.Summaries.TooLargeSince()
	if tooLarge != 0 && (wait.Since == 0 || tooLarge < wait.Since) {
		wait.Since = tooLarge
	}
	if wait.Since == 0 {
		return nil
	}
	w := &Wait{Since: time.UnixMilli(wait.Since).UTC(), Overdue: c.Replica.Since(wait.Since) >= urgeAfter, Devices: []naming.Device{}}
	peers := slices.Clone(c.Replica.Peers.All())
	slices.SortStableFunc(peers, func(a, b *replica.Peer) int { return cmp.Compare(a.Arrived, b.Arrived) })
	toDo := map[naming.Device]string{}
	for _, p := range peers {
		if p.Stated.Outdated() || c.Replica.Peers.NotUpgraded(p) {
			toDo[naming.Of(p.Member)] = "upgrade and sync"
		}
		if slices.Contains(wait.Devices, p.ID) {
			w.Devices = append(w.Devices, naming.Of(p.Member))
		}
	}
	var until, steps []string
	if len(w.Devices) > 0 {
		first, has := w.Devices[0], "has"
		if len(w.Devices) > 1 {
			has = "have"
		}
		argument := first.Argument()
		if id, err := naming.Find(c, argument); err != nil || id.String() != first.ID {
			argument = first.ID[:naming.ShortID]
		}
		until, w.First = append(until, fmt.Sprintf("%s %s synced", quoted(w.Devices), has)), UnsyncedDevice
		steps = append(steps, fmt.Sprintf("%s %q, or if it is gone for good run `keystead devices remove %s`", cmp.Or(toDo[first], "sync"), first.Name, argument))
	}
	if len(unconfirmed) > 0 {
		var out []naming.Device
		for _, u := range unconfirmed {
			for _, d := range slices.Concat(u.Removes, u.Suspends) {
				if !slices.ContainsFunc(out, func(o naming.Device) bool { return o.Name == d.Name }) {
					out = append(out, d)
				}
			}
		}
		next := "`keystead devices confirm`; it says what to do if not"
		if u := unconfirmed[0]; len(unconfirmed) == 1 && !u.Retired {
			next = fmt.Sprintf("`%s`, and if not, `keystead devices remove %s --paper`", u.Next, u.Signer.ID[:naming.ShortID])
		}
		until, w.First = append(until, fmt.Sprintf("you have confirmed here what became of %s", quoted(out))), Unconfirmed
		steps = slices.Insert(steps, 0, "if that was your doing, run "+next)
	}
	if tooLarge != 0 {
		until, w.First = append(until, "the vault's history is small enough for a checkpoint again"), LargeHistory
		steps = slices.Insert(steps, 0, "run `keystead purge --history PATH` on the records with the most earlier attachments or values")
	}
	if slices.Contains(wait.Devices, c.Replica.ID()) {
		until, w.First = append(until, "this device has been unlocked once since its upgrade"), NotUnlocked
		steps = slices.Insert(steps, 0, "run `keystead unlock`, or with no daemon `keystead ls`")
	}
	if wait.Rot {
		if until == nil {
			w.First = UnsyncedDevice
		}
		until = append(until, "data that has rotted here has come again, or for an attachment a day has passed")
		steps = append(steps, "run `keystead sync` here and on another device")
	}
	w.What = "old and purged values stay on this disk, hidden and encrypted, until " + strings.Join(until, " and ")
	w.Next = strings.Join(steps, "; then ")
	return w
}
