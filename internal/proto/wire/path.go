package wire

import "strings"

// Role is what stands at the other end of a path.
type Role uint8

// The roles.
const (
	Relay Role = iota + 1
	Mailbox
	Direct
)

func (r Role) String() string {
	switch r {
	case Relay:
		return "relay"
	case Mailbox:
		return "mailbox"
	case Direct:
		return "direct"
	}
	return "none"
}

// Server is one entry of a server list.
type Server struct {
	Addr     string // host:port for TLS, or a ws:// or wss:// URL behind a reverse proxy
	Also     string // further addresses, with spaces between, so that a Server can be compared
	Key      Key    // pins the TLS certificate and verifies receipts
	Operator string // a vault spreads its servers over operators
	Token    string // for a private server
	// PublicOnly says that a keeper has listed it, who may not send devices to their own networks. It follows from the list's charter.
	PublicOnly bool
}

// Addrs returns the addresses of the two kinds that this release can dial, each in the list's order.
func (s Server) Addrs() (plain, webSockets []string) {
	for _, addr := range append([]string{s.Addr}, strings.Fields(s.Also)...) {
		if scheme, _, isURL := strings.Cut(addr, "://"); !isURL {
			plain = append(plain, addr)
		} else if strings.EqualFold(scheme, "ws") || strings.EqualFold(scheme, "wss") {
			webSockets = append(webSockets, addr)
		}
	}
	return plain, webSockets
}

// HasWebSocket reports whether a browser can dial the server.
func (s Server) HasWebSocket() bool {
	_, webSockets := s.Addrs()
	return webSockets != nil
}

// Path identifies a pipe: one channel on one server, or one direct link.
type Path struct {
	Role    Role
	Server  Server // zero for a direct link
	Channel Name   // zero for a direct link
	Link    uint64 // tells direct links apart; never reused
}
