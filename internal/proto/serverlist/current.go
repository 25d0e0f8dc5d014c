package serverlist

import (
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
)

// This file is the form of version 3.

const (
	currentStart = "{\n  \"version\": 3,"

	maxAddrs = 8
	maxWords = 16 // capabilities of a server, or features that a list requires
)

var (
	roles     = [...]wire.Role{wire.Relay, wire.Mailbox}
	roleField = map[wire.Role]string{wire.Relay: "relays", wire.Mailbox: "mailboxes"}
)

// needsVersion3 reports whether the list has anything that version 2 could not say.
func (l *List) needsVersion3() bool {
	if l.Version == Version || l.Charter != nil || l.Require != nil || l.Unknown != nil || strings.HasPrefix(l.URL, "http://") {
		return true
	}
	for _, role := range roles {
		if slices.ContainsFunc(l.Servers(role), func(s wire.Server) bool { _, has := l.traits[post{role, s.Key}]; return has || s.Also != "" }) {
			return true
		}
	}
	return false
}

func (o object) key(name string) wire.Key {
	key, err := ParseKey(o.line(name))
	o.check(name, err)
	return key
}

func parseCurrent(text source) (*List, error) {
	o, err := readTree(text)
	if err != nil {
		return nil, err
	}
	l := &List{Version: int(o.number("version", Version, Version)), Serial: o.number("serial", 0, maxNumber), URL: o.line("url")}
	if l.Version == 0 {
		o.check("version", errors.New("is missing"))
	}
	if o.has("publisher") || o.has("signature") {
		l.Publisher = o.key("publisher")
		o.hex("signature", l.Signature[:])
	}
	if refresh := o.line("refresh"); refresh != "" {
		if l.Refresh, err = parseRefresh(refresh); err != nil {
			o.fail(err, "refresh")
		}
	}
	l.Require = o.words("require", maxWords)
	for _, e := range o.objects("succession", maxSuccession) {
		h := Handover{Key: e.key("key")}
		if e.hex("signature", h.Signature[:]); e.unknown() != nil {
			e.fail(errors.New(`an earlier key has only "key" and "signature"`), e.path...)
		}
		l.Succession = append(l.Succession, h)
	}
	if o.has("charter") {
		l.Charter = readCharter(o.object(take[map[string]any](o, "charter", "an object in { }"), o.at("charter")))
	}
	l.Relays, l.Mailboxes = l.readServers(o, wire.Relay), l.readServers(o, wire.Mailbox)
	if len(l.Relays)+len(l.Mailboxes) > MaxServers {
		return nil, fmt.Errorf("more than %d servers", MaxServers)
	}
	if n := l.CountAnchors(); n[0]+n[1]+n[2]+n[3] > MaxAnchors {
		return nil, fmt.Errorf("more than %d anchors, past and present", MaxAnchors)
	}
	if l.URL != "" && !validURL(l.URL, !l.HasToken()) {
		o.fail(fmt.Errorf("%w; http:// will do if no server has a token", errURL), "url")
	}
	l.Unknown = o.unknown()
	return l, o.err
}

// HasToken reports whether any server is private.
func (l *List) HasToken() bool {
	return slices.ContainsFunc(slices.Concat(l.Relays, l.Mailboxes), func(s wire.Server) bool { return s.Token != "" })
}

func (l *List) readServers(list object, role wire.Role) (servers []wire.Server) {
	seen := map[wire.Key]int{}
	for i, o := range list.objects(roleField[role], MaxServers) {
		e := readListing(o, fmt.Sprintf("%s %d: ", role, i+1))
		if first, dup := seen[e.Key]; dup {
			o.fail(fmt.Errorf("%s %d has the same key as %s %d", role, i+1, role, first), o.path...)
		}
		if e.Retiring && !slices.Contains(l.Retiring, e.Key) {
			l.Retiring = append(l.Retiring, e.Key)
		}
		l.SetTraits(role, e.Key, e.Traits)
		e.PublicOnly = l.publicOnly()
		servers, seen[e.Key] = append(servers, e.Server), i+1
	}
	return servers
}

// Listing is all that a list says of a server in one role.
type Listing struct {
	wire.Server
	Traits
	Retiring bool
}

// ParseListing reads a server's line.
func ParseListing(line string) (Listing, error) {
	o, err := readTree(source(strings.TrimPrefix(line, byteOrderMark)))
	if err != nil {
		return Listing{}, fmt.Errorf("not a server's line: %w", errors.Unwrap(err))
	}
	e := readListing(o, "")
	return e, errors.Unwrap(o.err) // without the line's number
}

// Line returns the server's line, without a newline.
func (e Listing) Line() string { return string(e.fields().json()) }

func readListing(o object, name string) (e Listing) {
	server, err := entry{Addr: o.line("addr"), Key: o.line("key"), Operator: o.line("operator"), Token: o.line("token")}.server()
	also := o.words("also", maxAddrs-1)
	for _, addr := range also {
		// A later release may add ways to reach a server.
		if plain, webSockets := (wire.Server{Addr: addr}).Addrs(); err == nil && (plain != nil || webSockets != nil) {
			err = checkAddr(addr)
		}
	}
	if err != nil {
		o.fail(fmt.Errorf("%s%w", name, err), o.path...)
	}
	e.Server, e.Also, e.Retiring = server, strings.Join(also, " "), o.flag("retiring")
	e.Traits = Traits{
		Weight: uint16(o.number("weight", 1, MaxWeight)), Can: o.words("can", maxWords), Network: o.line("network"), Until: int64(o.number("until", 0, maxNumber)),
	}
	o.hex("vouch", e.Vouch[:])
	e.Anchor = readAnchor(o)
	e.Unknown = o.unknown()
	return e
}

func (e Listing) fields() fields {
	return fields{{"addr", e.Addr}}.
		with("also", strings.Fields(e.Also), e.Also != "").
		with("key", hex.EncodeToString(e.Key[:]), true).
		with("operator", e.Operator, e.Operator != "").
		with("token", e.Token, e.Token != "").
		with("weight", e.Weight, e.Weight > 1).
		with("can", e.Can, len(e.Can) > 0).
		with("network", e.Network, e.Network != "").
		with("anchor", e.Anchor.Group, e.Anchor.Group != 0).
		with("anchor_from", e.Anchor.From, e.Anchor.From != 0).
		with("anchor_to", e.Anchor.To, e.Anchor.To != 0).
		with("retiring", true, e.Retiring).
		with("until", e.Until, e.Until != 0).
		with("vouch", hex.EncodeToString(e.Vouch[:]), e.Vouch != [64]byte{}).
		withUnknown(e.Unknown)
}

func (l *List) listings(role wire.Role) (all []fields) {
	for _, s := range l.Servers(role) {
		all = append(all, Listing{s, l.Traits(role, s.Key), slices.Contains(l.Retiring, s.Key)}.fields())
	}
	return all
}

func (l *List) successionTree() []any {
	tree := []any{}
	for _, h := range l.Succession {
		tree = append(tree, map[string]any{"key": hex.EncodeToString(h.Key[:]), "signature": hex.EncodeToString(h.Signature[:])})
	}
	return tree
}

// heading is all but the servers and the signature.
func (l *List) heading() fields {
	f := fields{{"version", Version}, {"serial", l.Serial}}.
		with("require", l.Require, len(l.Require) > 0).
		with("url", l.URL, l.URL != "").
		with("refresh", l.Refresh.String(), l.Refresh != 0).
		with("succession", l.successionTree(), len(l.Succession) > 0).
		with("publisher", hex.EncodeToString(l.Publisher[:]), l.Signed())
	if c := l.Charter; c != nil {
		f = f.with("charter", c.fields().with("signature", hex.EncodeToString(c.Signature[:]), true).tree(), true)
	}
	return f.withUnknown(l.Unknown)
}

func (l *List) signedCurrent() []byte {
	tree := l.heading().tree()
	if l.Refresh != 0 {
		tree["refresh"] = l.Refresh.Nanoseconds() // A time has many spellings.
	}
	for _, role := range roles {
		entries := []any{}
		for _, f := range l.listings(role) {
			entries = append(entries, f.tree())
		}
		tree[roleField[role]] = entries
	}
	return append([]byte("keystead v3 server list\x00"), format.Encode(tree)...)
}

func (l *List) currentLines() []byte {
	b := []byte("{\n")
	for _, f := range l.heading().with("signature", hex.EncodeToString(l.Signature[:]), l.Signed()) {
		b = fmt.Appendf(b, "  %s: %s,\n", marshal(f.name), marshal(f.value))
	}
	return appendRoles(b, func(role wire.Role) (lines [][]byte) {
		for _, f := range l.listings(role) {
			lines = append(lines, f.json())
		}
		return lines
	})
}

// UnknownKeys returns the keys that this release ignores. In a list that a person has written they are more likely slips.
func (l *List) UnknownKeys() []string {
	keys := slices.Collect(maps.Keys(l.Unknown))
	for _, role := range roles {
		for _, s := range l.Servers(role) {
			keys = slices.AppendSeq(keys, maps.Keys(l.Traits(role, s.Key).Unknown))
		}
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}
