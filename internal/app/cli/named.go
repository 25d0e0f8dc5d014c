package cli

import (
	"slices"
	"strings"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/ops"
	"keystead.example/keystead/internal/device/naming"
	"keystead.example/keystead/internal/lists"
)

// No command compares a device's name itself, since a thief can move a name from one device to another.

// named is the IDs of the devices that an argument stands for.
type named []string

func (n named) has(id string) bool { return slices.Contains(n, id) }

func (n named) hasDevice(d keystead.DeviceName) bool { return n.has(d.ID) }

// devicesNamed finds none for an empty argument.
func (a *app) devicesNamed(nameOrID string) (named, error) {
	if nameOrID == "" {
		return nil, nil
	}
	status, err := ask(a, ops.Status)
	if err != nil {
		return nil, err
	}
	return naming.Match(candidates(status.Devices), nameOrID)
}

func candidates(devices []keystead.Device) []naming.Candidate {
	return lists.Map(devices, func(d keystead.Device) naming.Candidate {
		return naming.Candidate{Device: naming.Device{ID: d.ID, Name: d.Name}, NamesInDoubt: d.NamesInDoubt}
	})
}

// valuesNamed returns those of some values whose writer has a name or ID.
func (a *app) valuesNamed(values []keystead.Value, nameOrID string) ([]keystead.Value, error) {
	status, err := ask(a, ops.Status)
	if err != nil {
		return nil, err
	}
	return valuesBy(values, status.Devices, nameOrID)
}

func valuesBy(values []keystead.Value, devices []keystead.Device, nameOrID string) ([]keystead.Value, error) {
	all := candidates(devices)
	for _, v := range values {
		all = append(all, naming.Candidate{Device: writerOf(v)}, naming.Candidate{Device: naming.Device{ID: writerOf(v).ID, Name: v.Device}})
	}
	ids, err := naming.Match(all, nameOrID)
	return slices.DeleteFunc(slices.Clone(values), func(v keystead.Value) bool { return !named(ids).has(writerOf(v).ID) }), err
}

// writerOf tells apart the devices whose values one device has brought, as from an earlier vault. Those values all have the
// bringer's ID, so each name is added to that.
func writerOf(v keystead.Value) naming.Device {
	if name, _, brought := strings.Cut(v.Device, " (via "); brought {
		return naming.Device{ID: v.DeviceID + "/" + name, Name: name}
	}
	return naming.Device{ID: v.DeviceID, Name: v.Device}
}
