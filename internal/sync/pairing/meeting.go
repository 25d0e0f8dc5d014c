package pairing

import (
	"encoding/base64"
	"errors"
	"slices"
	"strings"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
)

// A whole code is its words, this mark, and the servers at which to meet.
const serversMark = "@"

const (
	// namedServers lets a pairing outlast one dead server of each role, with a QR code that fits a terminal.
	namedServers = 4
	// namedPlain lets a household's server be named by its local address and its public one.
	namedPlain = 2
	// maxServersText bounds what is decoded. The longest addresses and tokens stay under it.
	maxServersText = 8192
)

// publicLine follows the addresses of a server that is PublicOnly. With a further field, this release could not read an earlier one's code, and say which to upgrade.
const publicLine = "\npublic"

var errServers = errors.New(`the part after "@" is cut short or mistyped`)

type namedServer struct {
	_            struct{} `cbor:",toarray"`
	Mailbox      bool
	Addrs, Token string // The addresses have a line each.
	Key          wire.Key
}

// NameServers adds the first few of the sponsor's paths to the code, taking relays and mailboxes in turn.
func (c *Code) NameServers(paths []wire.Path) {
	byRole := map[wire.Role][]wire.Server{}
	for _, p := range paths {
		byRole[p.Role] = append(byRole[p.Role], p.Server)
	}
	for _, servers := range byRole {
		// The newcomer may be a browser.
		if i := slices.IndexFunc(servers, wire.Server.HasWebSocket); i > 1 {
			s := servers[i]
			copy(servers[2:], servers[1:i])
			servers[1] = s
		}
	}
	for rank := range paths {
		for _, role := range []wire.Role{wire.Relay, wire.Mailbox} {
			if servers := byRole[role]; rank < len(servers) && len(c.servers) < namedServers {
				s := servers[rank]
				plain, webSockets := s.Addrs()
				addrs := slices.Concat(plain[:min(len(plain), namedPlain)], webSockets[:min(len(webSockets), 1)])
				named := namedServer{Mailbox: role == wire.Mailbox, Addrs: strings.Join(addrs, "\n"), Token: s.Token, Key: s.Key}
				if s.PublicOnly {
					named.Addrs += publicLine
				}
				c.servers = append(c.servers, named)
			}
		}
	}
}

// Text returns the whole code.
func (c *Code) Text() string {
	if c.servers == nil {
		return c.words
	}
	return c.words + serversMark + base64.RawURLEncoding.EncodeToString(format.Encode(c.servers))
}

// Words returns the code without its servers, which is short enough to type.
func (c *Code) Words() string { return c.words }

// NamesServers reports whether the code says where to meet.
func (c *Code) NamesServers() bool { return c.servers != nil }

func (c *Code) parseServers(text string) error {
	// Mail and chat programs break long lines.
	if text = strings.Join(strings.Fields(text), ""); len(text) > maxServersText {
		return errServers
	}
	data, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || format.Decode(data, &c.servers) != nil || len(c.servers) == 0 || len(c.servers) > namedServers {
		return errServers
	}
	// The rules for a server list's entries hold here too.
	if _, err := serverlist.Parse(c.namedList().Marshal()); err != nil {
		return errServers
	}
	return nil
}

func (c *Code) namedList() *serverlist.List {
	list := new(serverlist.List)
	for _, s := range c.servers {
		addrs, publicOnly := strings.CutSuffix(s.Addrs, publicLine)
		first, also, _ := strings.Cut(addrs, "\n")
		if server := (wire.Server{Addr: first, Also: strings.ReplaceAll(also, "\n", " "), Key: s.Key, Token: s.Token, PublicOnly: publicOnly}); s.Mailbox {
			list.Mailboxes = append(list.Mailboxes, server)
		} else {
			list.Relays = append(list.Relays, server)
		}
	}
	return list
}

// NewcomerPaths returns where a newcomer looks for its sponsor: the servers that the code names, and
// those that Paths gives for its own list, if it has one.
func (c *Code) NewcomerPaths(list *serverlist.List, depth int) []wire.Path {
	paths := c.Paths(list, depth)
	for _, named := range c.Paths(c.namedList(), namedServers) {
		listed := func(p wire.Path) bool { return p.Channel == named.Channel && hasAddrsOf(p.Server, named.Server) }
		if !slices.ContainsFunc(paths, listed) {
			paths = append(paths, named)
		}
	}
	return paths
}

func hasAddrsOf(s, other wire.Server) bool {
	has := slices.Concat(s.Addrs())
	return !slices.ContainsFunc(slices.Concat(other.Addrs()), func(addr string) bool { return !slices.Contains(has, addr) })
}
