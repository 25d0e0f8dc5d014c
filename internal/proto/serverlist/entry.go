package serverlist

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/url"
	"strconv"
	"strings"
	"unicode"

	"keystead.example/keystead/internal/proto/wire"
)

type entry struct {
	Addr     string `json:"addr"`
	Key      string `json:"key"`
	Operator string `json:"operator,omitempty"`
	Token    string `json:"token,omitempty"`
	Retiring bool   `json:"retiring,omitempty"`
}

// Entry returns a server's line for the list, without a newline.
func Entry(s wire.Server) string { return Listing{Server: s}.Line() }

func entryOf(s wire.Server, retiring bool) entry {
	return entry{s.Addr, hex.EncodeToString(s.Key[:]), s.Operator, s.Token, retiring}
}

func marshal(v any) []byte {
	var b bytes.Buffer
	e := json.NewEncoder(&b)
	e.SetEscapeHTML(false) // That would make a token up to six times as long.
	if err := e.Encode(v); err != nil {
		panic(err) // plain values always encode
	}
	return bytes.TrimSpace(b.Bytes())
}

// ParseEntry reads a line that Entry wrote.
func ParseEntry(line string) (wire.Server, error) {
	e, err := ParseListing(line)
	return e.Server, err
}

// ParseKey reads a server's or publisher's key, written in hexadecimal.
func ParseKey(text string) (wire.Key, error) {
	var k wire.Key
	if err := decodeHex(k[:], text); err != nil {
		return wire.Key{}, err
	}
	if k == (wire.Key{}) {
		return k, errors.New("must not be all zeros")
	}
	return k, nil
}

func decodeHex(dst []byte, text string) error {
	if len(text) == 2*len(dst) {
		if _, err := hex.Decode(dst, []byte(text)); err == nil {
			return nil
		}
	}
	return fmt.Errorf("must be %d hexadecimal digits", 2*len(dst))
}

func (e entry) server() (wire.Server, error) {
	for _, text := range [...]string{e.Addr, e.Operator, e.Token} {
		if len(text) > maxText {
			return wire.Server{}, fmt.Errorf("addr, operator and token may each have %d bytes at most", maxText)
		}
		if strings.ContainsFunc(text, func(r rune) bool { return !unicode.IsPrint(r) }) {
			return wire.Server{}, errors.New("addr, operator and token must be printable")
		}
	}
	if err := checkAddr(e.Addr); err != nil {
		return wire.Server{}, err
	}
	key, err := ParseKey(e.Key)
	if err != nil {
		return wire.Server{}, fmt.Errorf("key %w", err)
	}
	return wire.Server{Addr: e.Addr, Key: key, Operator: e.Operator, Token: e.Token}, nil
}

func checkAddr(addr string) error {
	if !validAddr(addr) {
		return fmt.Errorf("addr %q is neither host:port nor a ws:// or wss:// URL", addr)
	}
	return nil
}

func validAddr(addr string) bool {
	if strings.Contains(addr, "://") {
		u, err := url.Parse(addr)
		return err == nil && (u.Scheme == "ws" || u.Scheme == "wss") && u.Hostname() != "" && u.User == nil
	}
	host, port, err := net.SplitHostPort(addr)
	if err != nil || host == "" || strings.ContainsAny(host, " /@?#") {
		return false
	}
	n, err := strconv.ParseUint(port, 10, 16)
	return err == nil && n != 0
}
