package pool

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
)

const (
	// MaxRegistration bounds a registration's bytes.
	MaxRegistration = 4 << 10
	// MaxSize is the most that a server can claim, in multiples of the smallest machine.
	MaxSize = 64
	// Each address costs a probe in each round, and room in every vault's copy of the list.
	maxAddrs, maxAddrText = 4, 300

	registrationLabel = "keystead pool registration\x00"
)

var releaseForm = regexp.MustCompile(`^[0-9A-Za-z.+-]{0,32}$`)

// Registration is a server's signed wish to be listed. A keeper takes nothing else from its line.
type Registration struct {
	Pool  wire.Key // the publisher's key, so that no other pool can be shown it
	Time  time.Time
	Key   wire.Key
	Addrs []string
	Roles []wire.Role
	Can   []string
	// Operator counts only with a Vouch that holds.
	Operator string
	Vouch    [64]byte
	Size     int
	Release  string
	// Leaving asks that vaults be moved off it.
	Leaving bool
}

type registrationForm struct {
	Pool    string `json:"pool"`
	Time    int64  `json:"time"`
	Line    string `json:"line"`
	Relay   bool   `json:"relay"`
	Mailbox bool   `json:"mailbox"`
	Size    int    `json:"size"`
	Release string `json:"release"`
	Leaving bool   `json:"leaving"`
}

// Sign returns the registration as it is sent: a line with the signature, and the JSON that it covers.
func (r Registration) Sign(key ed25519.PrivateKey) []byte {
	line := serverlist.Listing{Server: r.server(r.Addrs), Traits: serverlist.Traits{Can: r.Can, Vouch: r.Vouch}}.Line()
	body, _ := json.Marshal(registrationForm{ // Plain values always encode.
		hex.EncodeToString(r.Pool[:]), r.Time.UnixMilli(), line, r.has(wire.Relay), r.has(wire.Mailbox), r.Size, r.Release, r.Leaving,
	})
	return fmt.Appendf(nil, "%x\n%s", ed25519.Sign(key, append([]byte(registrationLabel), body...)), body)
}

func (r Registration) has(role wire.Role) bool { return slices.Contains(r.Roles, role) }

func (r Registration) server(addrs []string) wire.Server {
	return wire.Server{Addr: addrs[0], Also: strings.Join(addrs[1:], " "), Key: r.Key, Operator: r.Operator}
}

// ParseRegistration reads what Sign wrote, and checks the signature.
func ParseRegistration(data []byte) (Registration, error) {
	if len(data) > MaxRegistration {
		return Registration{}, fmt.Errorf("a registration may have %d bytes at most", MaxRegistration)
	}
	head, body, _ := bytes.Cut(data, []byte("\n"))
	var f registrationForm
	if err := json.Unmarshal(body, &f); err != nil {
		return Registration{}, errors.New("this is not a registration")
	}
	line, err := serverlist.ParseListing(f.Line)
	if err != nil {
		return Registration{}, err
	}
	signature, err := hex.DecodeString(string(head))
	if err != nil || !ed25519.Verify(line.Key[:], append([]byte(registrationLabel), body...), signature) {
		return Registration{}, errors.New("the registration is not signed by the server's key")
	}
	r := Registration{
		Time: time.UnixMilli(f.Time).UTC(), Key: line.Key, Operator: line.Operator, Vouch: line.Vouch, Size: f.Size, Release: f.Release, Leaving: f.Leaving,
	}
	for _, addr := range append([]string{line.Addr}, strings.Fields(line.Also)...) {
		if !slices.Contains(r.Addrs, addr) {
			r.Addrs = append(r.Addrs, addr)
		}
	}
	if slices.Contains(line.Can, serverlist.Editions) {
		r.Can = append(r.Can, serverlist.Editions)
	}
	if f.Relay {
		if r.Roles = append(r.Roles, wire.Relay); slices.Contains(line.Can, serverlist.Gateway) {
			r.Can = append(r.Can, serverlist.Gateway)
		}
	}
	if f.Mailbox {
		r.Roles = append(r.Roles, wire.Mailbox)
	}
	if r.Pool, err = serverlist.ParseKey(f.Pool); err != nil {
		return Registration{}, fmt.Errorf("the pool's key %w", err)
	}
	return r, r.check()
}

func (r Registration) check() error {
	plain, webSockets := r.server(r.Addrs).Addrs()
	switch text := strings.Join(r.Addrs, ""); {
	case r.Roles == nil:
		return errors.New("a registration needs a role")
	case r.Size < 1 || r.Size > MaxSize:
		return fmt.Errorf("the size must be from 1 to %d", MaxSize)
	case !releaseForm.MatchString(r.Release):
		return errors.New("the release must be a short number, such as 0.8.0")
	case len(r.Addrs) > maxAddrs || len(text) > maxAddrText:
		return fmt.Errorf("a pool takes %d addresses of a server at most, and %d bytes of them", maxAddrs, maxAddrText)
	case strings.ContainsFunc(text, func(c rune) bool { return c <= ' ' || c > '~' || c == '"' || c == '\\' }) || len(plain)+len(webSockets) != len(r.Addrs):
		return errors.New("each address must be host:port or a WebSocket's URL, in plain ASCII")
	}
	return nil
}
