package wire

import (
	"crypto/sha256"
	"encoding/hex"
	"net/url"
)

const (
	// MaxFlows bounds the paths that one connection has forwarded.
	MaxFlows = 128
	// MaxForward bounds a forwarded datagram.
	MaxForward = 1232
)

// Target names a server on a gateway's list. The start of its key is enough, since what goes there is sealed for the whole key.
type Target struct {
	Role Role
	ID   [8]byte
}

// TargetOf returns the name of a server in a role.
func TargetOf(role Role, key Key) Target { return Target{role, [8]byte(key[:])} }

// Forward asks a relay to send a sealed datagram on to another server. Flow stands for the source port of one path.
type Forward struct {
	Flow uint8
	To   Target
	Data []byte
}

// Forwarded is a datagram that has come back on a flow. Without Data it says that the relay will not send to that server.
type Forwarded struct {
	Flow uint8
	Data []byte
}

func (*Forward) message()   {}
func (*Forwarded) message() {}

// TokenID stands for an access token. It is a hash, so that the time of a look-up says nothing about the tokens.
func TokenID(token string) [8]byte {
	sum := sha256.Sum256([]byte(token))
	return [8]byte(sum[:])
}

// Tunnel asks a relay, in the query of its WebSocket's address, to join that WebSocket to another server.
type Tunnel struct {
	To Target
	// Pass is the TokenID of the relay's token. A proxy may log it, and it admits to nothing but tunnels.
	Pass [8]byte
}

const tunnelKey, tunnelSize = "tunnel", 1 + 8 + 8

// Query returns the form that goes in an address.
func (t Tunnel) Query() string {
	return tunnelKey + "=" + hex.EncodeToString(append(append([]byte{byte(t.To.Role)}, t.To.ID[:]...), t.Pass[:]...))
}

// ParseTunnel reads a query. asked reports whether that asks for a tunnel at all. If it does so badly, the target is on no list.
func ParseTunnel(query url.Values) (t Tunnel, asked bool) {
	if b, err := hex.DecodeString(query.Get(tunnelKey)); err == nil && len(b) == tunnelSize {
		t = Tunnel{Target{Role(b[0]), [8]byte(b[1:])}, [8]byte(b[9:])}
	}
	return t, query.Has(tunnelKey)
}
