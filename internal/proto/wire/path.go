package wire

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
	Key      Key    // pins the TLS certificate and verifies receipts
	Operator string // a vault spreads its servers over operators
	Token    string // for a private server
}

// Path identifies a pipe: one channel on one server, or one direct link.
type Path struct {
	Role    Role
	Server  Server // zero for a direct link
	Channel Name   // zero for a direct link
	Link    uint64 // tells direct links apart; never reused
}
