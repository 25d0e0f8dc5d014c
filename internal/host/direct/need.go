package direct

import (
	"maps"
	"net/netip"
	"slices"
	"time"
)

const (
	// askedFor is how long after Observe every device is sought. It allows for one repeated offer.
	askedFor = retryTime + callTime
	// A link that fails within movedFor of a change of network is sought for mendFor, though the servers may be back first.
	movedFor, mendFor = 5 * time.Second, 30 * time.Second
	// cardKnocks is how many searches knock at a device's last addresses in vain, while a relay is up.
	cardKnocks = 30
)

// Tag is the start of a device's ID. It decides only whether to link, never whom to believe.
type Tag [4]byte

// Need says with which devices a link is of use. Two that spare each other make none,
// unless one has the other's address configured. A device in neither list is linked
// with if it shows itself.
type Need struct {
	Sought, Spared []Tag
	// Pressing repeats the search for as long as it is set.
	Pressing bool
	// Heard says that a device which is sought has just spoken, and so may answer an offer.
	Heard bool
}

// card is where a device was last known to be, for when no relay passes offers.
type card struct {
	node   nodeID
	key    *key
	addrs  []netip.AddrPort
	at     time.Time
	knocks int
}

// mending is the links that a change of network has broken. It is guarded by Endpoint.mu.
type mending struct {
	movedAt time.Time
	broken  map[Tag]time.Time // until when each is sought
}

// noteFailed follows a link that has ended without a goodbye.
func (m *mending) noteFailed(tag Tag) {
	if time.Since(m.movedAt) < movedFor {
		if m.broken == nil {
			m.broken = map[Tag]time.Time{}
		}
		m.broken[tag] = time.Now().Add(mendFor)
	}
}

func (m *mending) mends(tag Tag) bool { return time.Now().Before(m.broken[tag]) }

func (m *mending) mendsAny() bool {
	maps.DeleteFunc(m.broken, func(tag Tag, _ time.Time) bool { return !m.mends(tag) })
	return len(m.broken) > 0
}

// SetNeed starts a search if a device is newly sought, or if any is and again is set.
// Until it is first called, every device is sought.
func (e *Endpoint) SetNeed(need Need, again bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	old := e.need
	e.need = &need
	for _, tag := range need.Spared {
		if c := e.cards[tag]; c != nil {
			c.knocks = 0
		}
	}
	if slices.ContainsFunc(need.Sought, func(tag Tag) bool { return again || old == nil || !slices.Contains(old.Sought, tag) }) {
		e.searchAgain()
	}
}

// seeksAll, like the rest of this file, needs e.mu.
func (e *Endpoint) seeksAll() bool { return e.need == nil || time.Now().Before(e.askedUntil) }

func (e *Endpoint) seeking() bool { return e.seeksAll() || e.mendsAny() || len(e.need.Sought) > 0 }

// worthOffering leaves silent devices to a card that is still to come. Most are asleep,
// and the rest are behind relays that pass signals but withhold letters.
func (e *Endpoint) worthOffering() bool {
	return e.seeksAll() || e.mendsAny() || e.seeking() && (e.need.Heard || !e.punch.cardDue)
}

func (e *Endpoint) seeks(tag Tag) bool {
	return e.seeksAll() || e.mends(tag) || slices.Contains(e.need.Sought, tag)
}

func (e *Endpoint) spares(tag Tag) bool { return !e.seeks(tag) && slices.Contains(e.need.Spared, tag) }

func (e *Endpoint) spared() []Tag {
	if e.seeksAll() {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(e.need.Spared), e.seeks)
}

// remember keeps one card for each device that is named in the Need.
func (e *Endpoint) remember(node nodeID, key *key, addrs []netip.AddrPort) {
	if tag := node.tag(); e.need != nil && (slices.Contains(e.need.Sought, tag) || slices.Contains(e.need.Spared, tag)) {
		e.cards[tag] = &card{node: node, key: key, addrs: distinct(addrs), at: time.Now()}
	}
}

// knockAtCards tries the last addresses of the devices that are sought.
func (e *Endpoint) knockAtCards(eagerly bool) {
	for tag, c := range e.cards {
		switch {
		case !e.seeks(tag) || e.linked(c.node) || !e.holds(c.key):
		case len(e.punch.relays) > 0 && c.knocks >= cardKnocks:
		case eagerly:
			c.knocks++
			e.call(c.node, c.key, c.addrs)
		default:
			c.knocks++
			e.wg.Go(func() { e.knockAt(c.node, c.key, c.addrs) })
		}
	}
}
