package keystead

import (
	"encoding/json"
	"fmt"
	"slices"

	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/core"
)

// ServerChange is what adopting a server list would do. Show it to the owner before SetServers.
type ServerChange struct {
	// Relays and Mailboxes count those of the new list.
	Relays    int `json:"relays"`
	Mailboxes int `json:"mailboxes"`
	// Added and Dropped name servers, as in "relay example.org:7443". One that has a new key or token is in both.
	Added   []string `json:"added"`
	Dropped []string `json:"dropped"`
	// Losses has a clause for each way of syncing that would end.
	Losses []string `json:"losses"`
	// OutOfOrder, unless it is empty, says why the list may need ReplaceServers.
	OutOfOrder string `json:"out_of_order"`
}

// PlanServers compares a server list file with the list in use. It changes nothing.
func (v *Vault) PlanServers(list []byte) (change ServerChange, err error) {
	next, err := serverlist.Parse(list)
	if err != nil {
		return change, err
	}
	err = v.driver.View(func(c *core.Core) error {
		now := c.Replica.Editions.Servers()
		if err := next.MayReplace(now); err != nil {
			change.OutOfOrder = err.Error()
		}
		if now == nil {
			now = new(serverlist.List)
		}
		change.Relays, change.Mailboxes = len(next.Relays), len(next.Mailboxes)
		change.Added, change.Dropped = serversOnlyIn(next, now), serversOnlyIn(now, next)
		change.Losses = serverLosses(now, next)
		return nil
	})
	return change, err
}

func serversOnlyIn(list, other *serverlist.List) (named []string) {
	add := func(role string, servers, others []wire.Server) {
		for _, s := range servers {
			if !slices.ContainsFunc(others, func(o wire.Server) bool {
				return o.Addr == s.Addr && o.Also == s.Also && o.Key == s.Key && o.Token == s.Token
			}) {
				named = append(named, role+" "+s.Addr)
			}
		}
	}
	add("relay", list.Relays, other.Relays)
	add("mailbox", list.Mailboxes, other.Mailboxes)
	return named
}

func serverLosses(now, next *serverlist.List) (losses []string) {
	if len(next.Relays)+len(next.Mailboxes) == 0 {
		return []string{"this list names no server, so your devices would sync only directly"}
	}
	stays := func(s wire.Server) bool { // A new token changes no server.
		return slices.ContainsFunc(slices.Concat(next.Relays, next.Mailboxes), func(o wire.Server) bool { return o.Addr == s.Addr && o.Key == s.Key })
	}
	if all := slices.Concat(now.Relays, now.Mailboxes); len(all) > 0 && !slices.ContainsFunc(all, stays) {
		losses = append(losses, "this list keeps none of your servers: leave those running until every device has synced")
	}
	if len(next.Mailboxes) == 0 && len(now.Mailboxes) > 0 {
		losses = append(losses, "this list has no mailbox, so your devices would sync only while online together")
	}
	if len(next.Relays) == 0 && len(now.Relays) > 0 {
		losses = append(losses, "this list has no relay, so devices on different networks could not talk to each other live")
	}
	return losses
}

// PreviousServers returns the list that the last SetServers or ReplaceServers replaced, on whichever device.
// ReplaceServers goes back to it. With no such list, the error is ErrNotFound.
func (v *Vault) PreviousServers() (list []byte, err error) {
	err = v.driver.View(func(c *core.Core) error {
		earlier, _ := c.Replica.Places.EarlierLists()
		for _, l := range earlier {
			if l.Visited { // That is the last edition of a list, and of none that a removal has voided.
				list = l.Marshal()
				return nil
			}
		}
		return fmt.Errorf("an earlier server list: %w", ErrNotFound)
	})
	return list, err
}

// OwnServers is the servers that one device offers its vault.
type OwnServers struct {
	Device string `json:"device"`
	// List is a server list file.
	List json.RawMessage `json:"list"`
}

// SetOwnServers has all devices use the servers of a list file, up to four, beside the vault's list. They replace those that this device
// offered before, and are used for as long as it is paired under its present keys. With no list it offers none. It works while locked.
// Renew, a Recover in this folder and a move to a new vault repeat the offer, if this device has since saved an edit or paired another.
// A Renew of this same open Vault always does.
func (v *Vault) SetOwnServers(list []byte) error { return v.driver.SetOwnServers(list) }

// OwnServers returns what each paired device offers.
func (v *Vault) OwnServers() (offers []OwnServers, err error) {
	offers = []OwnServers{}
	err = v.driver.View(func(c *core.Core) error {
		for _, own := range c.Replica.Places.OwnServers() {
			offers = append(offers, OwnServers{c.Replica.Roster().Get(own.Act.Author).Name, own.Marshal()})
		}
		return nil
	})
	return offers, err
}
