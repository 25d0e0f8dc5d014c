package serverlist

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"

	"keystead.example/keystead/internal/proto/wire"
)

// A signed list that has a URL is one edition of many. A vault that was given one follows the later ones by itself.

// How often a vault looks for a new edition. The publisher chooses within these bounds.
const (
	DefaultRefresh = 12 * time.Hour
	MinRefresh     = time.Minute
	MaxRefresh     = 7 * 24 * time.Hour
)

// maxSuccession bounds how often a publisher's key can be replaced.
const maxSuccession = 64

// Handover is an earlier key of the publisher's, and its signature on the next.
type Handover struct {
	Key       wire.Key
	Signature [64]byte
}

func handoverText(from, to wire.Key) []byte {
	return slices.Concat([]byte("keystead v2 next publisher\x00"), from[:], to[:])
}

// HandOver records that the holder of old passes the list on to the key next, which must sign it from now on.
func (l *List) HandOver(old ed25519.PrivateKey, next wire.Key) {
	from := publicHalf(old)
	l.Succession = append(l.Succession, Handover{from, [64]byte(ed25519.Sign(old, handoverText(from, next)))})
}

// keys lists the publisher's keys, from the first to the one that signed this edition.
func (l *List) keys() (keys []wire.Key) {
	for _, h := range l.Succession {
		keys = append(keys, h.Key)
	}
	return append(keys, l.Publisher)
}

// SuccessionHolds reports whether each of the publisher's keys has signed for the next.
func (l *List) SuccessionHolds() bool {
	keys := l.keys()
	for i, h := range l.Succession {
		repeated := slices.Contains(keys[i+1:], h.Key)
		if repeated || !ed25519.Verify(h.Key[:], handoverText(h.Key, keys[i+1]), h.Signature[:]) {
			return false
		}
	}
	return true
}

// SamePublisher reports whether l is signed by old's key, or by a successor of it.
func (l *List) SamePublisher(old *List) bool { return slices.Contains(l.keys(), old.Publisher) }

// Followed reports whether later editions are to be fetched.
func (l *List) Followed() bool { return l != nil && l.Signed() && l.URL != "" }

// RefreshEvery returns how often a vault should look for a later edition.
func (l *List) RefreshEvery() time.Duration {
	if l.Refresh == 0 {
		return DefaultRefresh
	}
	return l.Refresh
}

// ErrEmpty refuses an edition that would leave a vault nowhere to meet.
var ErrEmpty = errors.New("the edition has no server in service")

// MayFollow says why a vault that uses old must not move to l by itself.
func (l *List) MayFollow(old *List) error {
	if err := l.MayReplace(old); err != nil {
		return err
	}
	if l.Edition() == old.Edition() && l.Publisher == old.Publisher {
		return ErrOlder
	}
	if err := l.usable(old); err != nil {
		return err
	}
	if len(l.staying(l.Relays))+len(l.staying(l.Mailboxes)) == 0 {
		return ErrEmpty
	}
	return nil
}

// InService returns the list without the servers that are retiring. It is not signed.
// Retiring mailboxes stay if there is no other, or devices that are never online together could not sync.
func (l *List) InService() *List {
	serving := l.Without(wire.Relay, l.isRetiring).Without(wire.Mailbox, l.isRetiring)
	if len(serving.Mailboxes) == 0 {
		serving.Mailboxes = slices.Clone(l.Mailboxes)
	}
	return serving
}

func (l *List) staying(servers []wire.Server) []wire.Server {
	return slices.DeleteFunc(slices.Clone(servers), l.isRetiring)
}

func (l *List) isRetiring(s wire.Server) bool { return slices.Contains(l.Retiring, s.Key) }

var errURL = fmt.Errorf("url must be an https:// address of at most %d bytes, with no password", maxText)

// validURL takes http:// only if mayBePlain. An edition proves itself, but its tokens are secrets.
func validURL(text string, mayBePlain bool) bool {
	u, err := url.Parse(text)
	return err == nil && (u.Scheme == "https" || mayBePlain && u.Scheme == "http") && u.Hostname() != "" && u.User == nil && len(text) <= maxText
}

func parseRefresh(text string) (time.Duration, error) {
	refresh, err := time.ParseDuration(text)
	if err != nil || refresh < MinRefresh || refresh > MaxRefresh {
		return 0, errors.New(`refresh must be a time from "1m" to "168h"`)
	}
	return refresh, nil
}

// ParseAddress reads a list's address, which may end in # and the publisher's key. Only then may it be http://.
func ParseAddress(address string) (location string, publisher wire.Key, err error) {
	location, key, pinned := strings.Cut(address, "#")
	if pinned {
		if publisher, err = ParseKey(key); err != nil {
			return "", publisher, fmt.Errorf("the publisher's key after # %w", err)
		}
	}
	if u, err := url.Parse(location); err != nil || u.Scheme != "https" && (u.Scheme != "http" || !pinned) || u.Hostname() == "" || u.User != nil {
		return "", publisher, errors.New("a server list's address must be https://, with no password; http:// needs the publisher's key after a #")
	}
	return location, publisher, nil
}
