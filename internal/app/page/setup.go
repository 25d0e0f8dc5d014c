package page

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/ops"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/sync/pairing"
	"keystead.example/keystead/kit"
)

// maxServerList is far more than a list of servers takes.
const maxServerList = 4 << 20

// newDevice describes the device to set up. The request's file is its server list, or empty.
type newDevice struct {
	Name, Passphrase string
	Code             string // of an invitation
}

func (c *call) serverList() ([]byte, error) {
	list, err := c.wholeFile(maxServerList)
	if err != nil || len(list) == 0 {
		return nil, err
	}
	if _, err := serverlist.Parse(list); err != nil {
		return nil, fmt.Errorf("that file is not a server list: %w", err)
	}
	return list, nil
}

func (c *call) setup(in newDevice) (keystead.Setup, error) {
	list, err := c.serverList()
	return keystead.Setup{Name: in.Name, Passphrase: []byte(in.Passphrase), Servers: list}, err
}

// isWeak needs no vault.
func (*call) isWeak(passphrase string) (bool, error) { return kit.IsWeak(passphrase), nil }

// create makes a vault only once the owner says that its paper key is written down. A tab that closes before then leaves none.
func (c *call) create(in newDevice) (ops.None, error) {
	setup, err := c.setup(in)
	if err != nil {
		return ops.None{}, err
	}
	setup.ShowPaperKey = func(key string) error {
		if !c.ask("paper_key", key) {
			return errors.New("the paper key was not written down")
		}
		return nil
	}
	return ops.None{}, c.client.Become(c.ctx, Becoming{true, in.Passphrase, c.ctx, func(o keystead.Options, _ func() error, _ func()) (*keystead.Vault, error) {
		vault, _, err := keystead.Create(c.ctx, o, setup)
		if err != nil {
			return nil, fmt.Errorf("no vault was made, so any paper key that was shown is void: %w", err)
		}
		return vault, nil
	}})
}

// joining asks to pair. Follow is the owner's word that the code is from the vault to which he has moved.
type joining struct {
	newDevice
	Follow      bool
	LeaveUnread bool `json:"leave_unread"`
}

// joined is the end of a pairing that has made this folder a device.
type joined struct {
	Incomplete bool `json:"incomplete"`
}

// join stops at any answer to its question, and then still says whether the device is paired.
func (c *call) join(in joining) (out joined, err error) {
	setup, err := c.setup(in.newDevice)
	if err != nil {
		return out, err
	}
	setup.Follow, setup.LeaveUnread = in.Follow, in.LeaveUnread
	code := strings.TrimSpace(in.Code)
	if _, err := pairing.ParseCode(code); err != nil { // before a daemon steps aside in vain
		return out, err
	}
	ctx, stop := context.WithCancel(c.ctx)
	defer stop()
	question := c.questions.put(func(bool) { stop() })
	defer c.questions.Delete(question)
	_ = c.step(map[string]any{"question": question}) // If the tab has gone, ctx ends.
	err = c.client.Become(c.ctx, Becoming{false, in.Passphrase, ctx, func(o keystead.Options, admitted func() error, waiting func()) (*keystead.Vault, error) {
		setup.Admitted = admitted
		vault, err := keystead.Join(ctx, o, setup, code, func(p keystead.JoinProgress) {
			waiting()
			_ = c.step(map[string]any{"check": p.Check, "missing": p.Missing})
		})
		out.Incomplete = errors.Is(err, keystead.ErrJoining)
		return vault, err
	}})
	return out, err
}
