package serverlist

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"net/url"
	"slices"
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
	from := wire.Key(old[ed25519.SeedSize:])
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
	if l.Serial == old.Serial && l.Publisher == old.Publisher {
		return ErrOlder
	}
	if len(l.staying(l.Relays))+len(l.staying(l.Mailboxes)) == 0 {
		return ErrEmpty
	}
	return nil
}

// InService returns the list without the servers that are retiring. It is not signed.
// Retiring mailboxes stay if there is no other, or devices that are never online together could not sync.
func (l *List) InService() *List {
	serving := &List{Serial: l.Serial, Relays: l.staying(l.Relays), Mailboxes: l.staying(l.Mailboxes)}
	if len(serving.Mailboxes) == 0 {
		serving.Mailboxes = slices.Clone(l.Mailboxes)
	}
	return serving
}

func (l *List) staying(servers []wire.Server) []wire.Server {
	return slices.DeleteFunc(slices.Clone(servers), func(s wire.Server) bool { return slices.Contains(l.Retiring, s.Key) })
}

// needsVersion2 reports whether the list has anything that version 1 could not say.
func (l *List) needsVersion2() bool {
	return l.URL != "" || l.Refresh != 0 || len(l.Retiring) > 0 || l.Succession != nil
}

type handoverEntry struct {
	Key       string `json:"key"`
	Signature string `json:"signature"`
}

// readEdition reads the fields that version 2 added.
func (l *List) readEdition(f *file, text source) error {
	if l.URL = f.URL; f.URL != "" {
		u, err := url.Parse(f.URL)
		if err != nil || u.Scheme != "https" || u.Hostname() == "" || u.User != nil || len(f.URL) > maxText {
			return text.errorIn(fmt.Errorf("url must be an https:// address of at most %d bytes, with no password", maxText), "url")
		}
	}
	if f.Refresh != "" {
		var err error
		if l.Refresh, err = time.ParseDuration(f.Refresh); err != nil || l.Refresh < MinRefresh || l.Refresh > MaxRefresh {
			return text.errorIn(errors.New(`refresh must be a time from "1m" to "168h"`), "refresh")
		}
	}
	if len(f.Succession) > maxSuccession {
		return text.errorIn(fmt.Errorf("more than %d earlier keys", maxSuccession), "succession")
	}
	for _, e := range f.Succession {
		var h Handover
		var err error
		if h.Key, err = ParseKey(e.Key); err == nil {
			err = decodeHex(h.Signature[:], e.Signature)
		}
		if err != nil {
			return text.errorIn(fmt.Errorf("an earlier key or its signature: %w", err), "succession")
		}
		l.Succession = append(l.Succession, h)
	}
	servers := slices.Concat(l.Relays, l.Mailboxes)
	for i, e := range slices.Concat(f.Relays, f.Mailboxes) {
		if e.Retiring {
			l.Retiring = append(l.Retiring, servers[i].Key)
		}
	}
	if l.needsVersion2() && f.Version < 2 {
		return text.errorIn(errors.New(`url, refresh, retiring and succession need "version": 2`), "version")
	}
	return nil
}
