package demo

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"keystead.example/keystead"
	"keystead.example/keystead/lab/child"
)

var deviceRole = child.Role{Name: "device", Run: runDevice}

// request asks a device's process to make one call to the library.
type request struct {
	Call    string
	Servers []byte           `json:",omitempty"`
	Code    string           `json:",omitempty"`
	Entries []keystead.Entry `json:",omitempty"`
	Change  keystead.Change  `json:",omitzero"`
	File    keystead.File    `json:",omitzero"`
}

type response struct {
	Error     string
	Code      string
	Status    keystead.Status
	Findings  []keystead.Finding
	Entries   []keystead.Entry
	Conflicts []keystead.Conflict
}

// identity is a device process's first message.
type identity struct{ Name, Dir string }

// app is what a vault app would be: a program that embeds the library, through its public API alone.
type app struct {
	options    keystead.Options
	setup      keystead.Setup
	vault      *keystead.Vault
	invitation *keystead.Invitation
}

func runDevice(parent *child.Pipe) error {
	var id identity
	if err := parent.Receive(&id); err != nil {
		return err
	}
	a := &app{
		options: keystead.Options{
			Dir: filepath.Join(id.Dir, "vault"), StateDir: filepath.Join(id.Dir, "state"),
			Network: keystead.Network{NoDiscovery: true, NoPunching: true},
		},
		setup: keystead.Setup{Name: id.Name, Passphrase: []byte("the passphrase of " + id.Name)},
	}
	for {
		var in request
		if err := parent.Receive(&in); err != nil {
			return err
		}
		var out response
		if err := a.call(context.Background(), in, &out); err != nil {
			out.Error = err.Error()
		}
		if err := parent.Send(out); err != nil {
			return err
		}
	}
}

func (a *app) call(ctx context.Context, in request, out *response) (err error) {
	a.setup.Servers = in.Servers
	switch in.Call {
	case "create":
		if a.vault, _, err = keystead.Create(ctx, a.options, a.setup); err == nil {
			_, err = a.vault.Import(in.Entries, false)
		}
	case "join":
		a.vault, err = keystead.Join(ctx, a.options, a.setup, in.Code, nil)
	case "open":
		if a.vault, err = keystead.Open(ctx, a.options); err == nil {
			err = a.vault.Unlock(a.setup.Passphrase)
		}
	case "invite":
		if a.invitation, err = a.vault.Invite(); err == nil {
			out.Code = a.invitation.Code
		}
	case "admit":
		_, err = a.invitation.Wait(ctx, func(keystead.Newcomer) bool { return true })
	case "connect":
		a.vault.Connect()
	case "disconnect":
		a.vault.Disconnect()
	case "put":
		_, err = a.vault.Put(in.Change)
	case "attach":
		_, err = a.vault.Attach(in.Change.Path, in.File.Name, bytes.NewReader(in.File.Data))
	case "status":
		out.Status, err = a.vault.Status()
	case "export":
		var exportErr error
		out.Entries, exportErr = a.vault.Export()
		out.Conflicts, err = a.vault.Conflicts()
		out.Findings, err = a.vault.Findings(), errors.Join(exportErr, err)
	default:
		err = fmt.Errorf("unknown call %q", in.Call)
	}
	return err
}

// device is the demo's handle on a device's process.
type device struct {
	identity
	*child.Process
}

func (d *device) ask(in request) (response, error) {
	var out response
	if err := d.Send(in); err != nil {
		return out, fmt.Errorf("%s: %s: %w", d.Name, in.Call, err)
	}
	if err := d.Receive(&out); err != nil {
		return out, fmt.Errorf("%s: %s: its process ended: %w", d.Name, in.Call, d.Wait())
	}
	if out.Error != "" {
		return out, fmt.Errorf("%s: %s: %s", d.Name, in.Call, out.Error)
	}
	return out, nil
}

func (d *device) do(call string) error {
	_, err := d.ask(request{Call: call})
	return err
}

func (d *device) status() (keystead.Status, error) {
	out, err := d.ask(request{Call: "status"})
	return out.Status, err
}
