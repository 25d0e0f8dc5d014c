// Package naming finds the device that the owner means, and tells old keys from removed devices.
package naming

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"keystead.example/keystead/internal/names"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/replica"
)

// ShortID is the fewest digits of a device's ID that name it.
const ShortID = 12

// Device is converted to the library's DeviceName.
type Device struct{ ID, Name string }

// Of returns the ID and name of a member.
func Of(m *membership.Member) Device { return Device{m.ID.String(), m.Name} }

// NameOrID returns a device's name, or its ID if that is not known.
func NameOrID(c *core.Core, id format.DeviceID) string {
	return cmp.Or(c.Replica.Carried.NameOf(id), id.String())
}

// plainName matches a name that a shell leaves alone, and that is too short to pass for an ID.
var plainName = regexp.MustCompile(`^[a-zA-Z0-9][a-zA-Z0-9._-]{0,10}$`)

// Argument returns what names a device in a command that the owner will paste.
func (d Device) Argument() string {
	if plainName.MatchString(d.Name) {
		return d.Name
	}
	return d.ID[:ShortID]
}

// Find resolves the start of an ID, or else a name. A name passes over removed devices.
func Find(c *core.Core, nameOrID string) (format.DeviceID, error) {
	return FindAmong(c, nameOrID, func(m *membership.Member) bool { return m.Standing() != membership.Removed })
}

// FindRemovable is Find, but a name may also be that of a device whose removal is unconfirmed, or that has retired.
func FindRemovable(c *core.Core, nameOrID string) (format.DeviceID, error) {
	id, err := Find(c, nameOrID)
	if errors.Is(err, replica.ErrNotFound) {
		return FindAmong(c, nameOrID, c.Replica.MayRemoveAgain)
	}
	return id, err
}

// FindAmong is Find, but a name stands only for the devices that byName picks.
func FindAmong(c *core.Core, nameOrID string, byName func(*membership.Member) bool) (format.DeviceID, error) {
	var all []Candidate
	listed := map[string]format.DeviceID{}
	for _, m := range c.Replica.Strangers.Listed() {
		if !m.Paper {
			listed[m.ID.String()] = m.ID
			all = append(all, Candidate{Device: Of(m), NamesInDoubt: c.Replica.Eraser.NamesInDoubt(m), OnlyByID: !byName(m)})
		}
	}
	switch ids, err := Match(all, nameOrID); {
	case err != nil:
		return format.DeviceID{}, err
	case len(ids) == 0:
		return format.DeviceID{}, fmt.Errorf("device %q: %w", nameOrID, replica.ErrNotFound)
	case len(ids) == 1:
		return listed[ids[0]], nil
	default:
		return format.DeviceID{}, fmt.Errorf("%q names several devices; use an ID: %s", nameOrID, strings.Join(ids, ", "))
	}
}

// Candidate is a device that the owner may mean.
type Candidate struct {
	Device
	// NamesInDoubt are all that it has had, if the owner has yet to confirm one of its renames.
	NamesInDoubt []string
	// OnlyByID says that its name does not stand for it.
	OnlyByID bool
}

// Match is the one function that turns what the owner typed into IDs, each once. The start of an ID comes first, since a thief
// can choose a name that looks like one. It refuses a name that a device has or had, until the owner has confirmed its renames.
func Match(all []Candidate, nameOrID string) (ids []string, err error) {
	collect := func(fits func(Candidate) bool) {
		for _, d := range all {
			if fits(d) && !slices.Contains(ids, d.ID) {
				ids = append(ids, d.ID)
			}
		}
	}
	if collect(func(d Candidate) bool { return len(nameOrID) >= ShortID && strings.HasPrefix(d.ID, nameOrID) }); ids != nil {
		return ids, nil
	}
	isName := func(name string) bool { return names.Same(name, nameOrID) }
	if slices.ContainsFunc(all, func(d Candidate) bool { return slices.ContainsFunc(d.NamesInDoubt, isName) }) {
		return nil, renamedError(nameOrID)
	}
	collect(func(d Candidate) bool { return !d.OnlyByID && isName(d.Name) })
	return ids, nil
}

// renamedError asks for an ID in place of a name that a thief may have moved.
func renamedError(name string) error {
	return fmt.Errorf("a device was renamed from or to %q, and you have not confirmed that here: use the ID, which `keystead devices` shows with the earlier names", name)
}

// RenameIn returns the act that a notice is about, or nil if that is no rename.
func RenameIn(roster *membership.Roster, f findings.Finding) *format.Revision {
	for _, a := range roster.Of(format.Rename) {
		if f.Detail == findings.OfRename(a.Hash) {
			return a
		}
	}
	return nil
}

// FindAny is Find for devices of any standing. A name never stands for keys that have been replaced: to keep those
// would let in a stolen copy of them, and to remove them would leave the device itself in.
func FindAny(c *core.Core, nameOrID string) (format.DeviceID, error) {
	id, err := FindAmong(c, nameOrID, func(m *membership.Member) bool { return !hasNewKeys(c.Replica.Roster(), m) })
	if !errors.Is(err, replica.ErrNotFound) {
		return id, err
	}
	if !slices.ContainsFunc(c.Replica.Strangers.Listed(), func(m *membership.Member) bool { return !m.Paper && names.Same(m.Name, nameOrID) }) {
		return id, err
	}
	return id, fmt.Errorf("%q has new keys, under another name: give that name, which `keystead devices` shows, or the ID of the old keys", nameOrID)
}

// FindAll is FindAny for several.
func FindAll(c *core.Core, namesOrIDs []string) (ids []format.DeviceID, err error) {
	for _, name := range namesOrIDs {
		id, err := FindAny(c, name)
		if err != nil {
			return nil, err
		}
		ids = append(ids, id)
	}
	return ids, nil
}
