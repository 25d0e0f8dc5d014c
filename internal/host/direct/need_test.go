package direct

import (
	"testing"
	"time"
)

// trio returns three devices on one relay, each of which spares the others.
func trio(t *testing.T) (nodes []*node, signals func() int64) {
	for i := range byte(3) {
		n := startAs(t, Tag{i + 1}, loopback(t))
		n.SetNeed(Need{Spared: []Tag{{(i+1)%3 + 1}, {(i+2)%3 + 1}}}, false)
		n.Meet(secretA)
		for n.socket.Load() == nil { // Until then it ignores an offer, and an unanswered one is not repeated.
			time.Sleep(time.Millisecond)
		}
		nodes = append(nodes, n)
	}
	return nodes, joinChannel(t, false, nodes...).Load
}

func TestOnlyTheSoughtDeviceIsLinked(t *testing.T) { virtual(t, testOnlyTheSoughtDeviceIsLinked) }

func testOnlyTheSoughtDeviceIsLinked(t *testing.T) {
	nodes, signals := trio(t)
	a, b, c := nodes[0], nodes[1], nodes[2]
	if a.quiet(settleTime + time.Second); signals() != 0 || a.cable.sent.Load() != 0 {
		t.Error("a device with no need paid for punching")
	}
	a.SetNeed(Need{Sought: []Tag{{2}}, Spared: []Tag{{3}}, Heard: true}, false)
	a.up()
	b.up()
	if c.quiet(500 * time.Millisecond); c.cable.sent.Load() != 0 {
		t.Error("a spared device took part")
	}
}

func TestUnknownDeviceIsNotSpared(t *testing.T) { virtual(t, testUnknownDeviceIsNotSpared) }

func testUnknownDeviceIsNotSpared(t *testing.T) {
	nodes, _ := trio(t)
	a, c := nodes[0], nodes[2]
	c.SetNeed(Need{Spared: []Tag{{2}}}, false)
	a.SetNeed(Need{Sought: []Tag{{9}}, Spared: []Tag{{2}, {3}}, Heard: true}, false)
	a.up()
	c.up()
}

func TestCardsLinkNobodyUntilTheRelaysAreGone(t *testing.T) {
	virtual(t, testCardsLinkNobodyUntilTheRelaysAreGone)
}

func testCardsLinkNobodyUntilTheRelaysAreGone(t *testing.T) {
	nodes, signals := trio(t)
	a, b := nodes[0], nodes[1]
	a.quiet(settleTime)
	a.mu.Lock()
	a.broadcast(a.id)
	a.mu.Unlock()
	if a.quiet(time.Second); signals() != 3 {
		t.Fatalf("want a card and two replies, got %d signals", signals())
	}
	b.RemoveRelay(b.punch.relays[0])
	b.SetNeed(Need{Sought: []Tag{{1}}, Spared: []Tag{{3}}}, false)
	a.up()
	b.up()
}

// A relay may pass signals and withhold all else, which makes a device seem asleep.
func TestSilentDeviceIsFoundByTheCard(t *testing.T) { virtual(t, testSilentDeviceIsFoundByTheCard) }

func testSilentDeviceIsFoundByTheCard(t *testing.T) {
	nodes, signals := trio(t)
	a := nodes[0]
	a.SetNeed(Need{Sought: []Tag{{2}}, Spared: []Tag{{3}}}, false)
	if a.quiet(stayTime / 2); signals() != 0 {
		t.Error("a wake paid for a device that is probably asleep")
	}
	a.up()
	nodes[1].up()
}

func TestSparedListIsPaddedAndBound(t *testing.T) {
	from, other := newNodeID(Tag{1}), newNodeID(Tag{1})
	list := encodeSpared(from, []Tag{{2}, {3}})
	if len(list) != len(encodeSpared(from, nil)) || !isSpared(list, from, Tag{3}) || isSpared(list, from, Tag{4}) || isSpared(list, other, Tag{3}) {
		t.Errorf("%x", list)
	}
}

// hearOf gives n the announcement that another node would make, sparing some devices.
func (n *node) hearOf(other *node, spared ...Tag) {
	k := newKey(secretA)
	n.heardName(k.seal(nil, forName, other.id[:]), k.seal(nil, forSpared, encodeSpared(other.id, spared)), addrPort(other.cable.LocalAddr()))
}

func TestAnnouncementIsAnsweredUnlessSpared(t *testing.T) {
	virtual(t, testAnnouncementIsAnsweredUnlessSpared)
}

func testAnnouncementIsAnsweredUnlessSpared(t *testing.T) {
	nodes, _ := trio(t)
	a, b := nodes[0], nodes[1]
	a.quiet(200 * time.Millisecond)
	a.hearOf(b, Tag{1}, Tag{3})
	if a.quiet(500 * time.Millisecond); a.cable.sent.Load() != 0 {
		t.Error("a spared device knocked")
	}
	a.hearOf(b, Tag{3})
	link := a.up()
	b.up()

	// The other end has given the link up, and this one must not ignore it for that link's sake.
	a.quiet(searchEvery/5 + time.Second)
	b.cable.cut.Store(true)
	a.hearOf(b, Tag{3})
	a.down(link)
}
