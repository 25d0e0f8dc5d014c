package core_test

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server/mailbox"
	"keystead.example/keystead/internal/sync/tally"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/status"
)

// town is a rig whose devices take turns, and whose mailboxes can be down.
type town struct {
	*rig
	open map[wire.Key]*mailbox.Boxes
	down map[wire.Key]bool
	// hung mailboxes neither open nor refuse.
	hung map[wire.Key]bool
	// token is what every mailbox demands.
	token string
	// stranded says that a device has lately wanted a later edition.
	stranded bool
}

// newTown returns devices that have agreed on a list.
func newTown(t *testing.T, devices int, first func(*town) *serverlist.List) (*town, []*member) {
	r, all := newRig(t, devices)
	w := &town{rig: r, open: map[wire.Key]*mailbox.Boxes{}, down: map[wire.Key]bool{}, hung: map[wire.Key]bool{}}
	r.ok(all[0].Replica.ReplaceServers(first(w).Marshal()))
	meet(all...)
	w.stop(r.list.Mailboxes...)
	r.elapsed += 8 * 24 * time.Hour // The rig's own list is then of no account.
	meet(all...)
	w.turns(all...)
	return w, all
}

func (w *town) mailboxes(n int) (all []wire.Server) {
	for range n {
		all = append(all, w.server())
	}
	return all
}

func (w *town) stop(servers ...wire.Server) {
	for _, s := range servers {
		w.down[s.Key] = true
	}
}

func (w *town) start(servers ...wire.Server) {
	for _, s := range servers {
		delete(w.down, s.Key)
	}
}

// sign returns the edition that follows a list, which is left as it was.
func (w *town) sign(list *serverlist.List, change func(*serverlist.List)) *serverlist.List {
	w.elapsed += time.Minute
	next := list.Clone()
	next.URL = "https://list.invalid/"
	change(next)
	next.Sign(ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, ed25519.SeedSize)), w.now())
	return next
}

func (w *town) withMailboxes(n int) func(*serverlist.List) {
	return func(l *serverlist.List) { l.Mailboxes = w.mailboxes(n) }
}

// withAnchors gives a list three new anchors, and retires any that it had.
func (w *town) withAnchors(l *serverlist.List) {
	for _, s := range l.Mailboxes {
		if l.EndAnchor(s.Key) && !slices.Contains(l.Retiring, s.Key) {
			l.Retiring = append(l.Retiring, s.Key)
		}
	}
	for i, s := range w.mailboxes(serverlist.AnchorGroups) {
		l.Mailboxes = append(l.Mailboxes, s)
		w.ok(l.StartAnchor(s.Key, uint8(i+1)))
	}
}

func unchanged(*serverlist.List) {}

func (w *town) turns(all ...*member) {
	for _, m := range slices.Concat(all, all) {
		w.turn(m)
	}
}

// turn gives a device one sync.
func (w *town) turn(m *member) tally.Verdict {
	s := m.Scheduler
	s.SetOnline(true)
	defer s.SetOnline(false)
	sync := s.Inquire()
	defer sync.End()
	w.stranded = false
	for range 40 {
		w.elapsed += 100 * time.Millisecond
		out := m.flush()
		for _, path := range out.Want {
			switch {
			case s.IsOpen(path) || w.hung[path.Server.Key]:
			case path.Role != wire.Mailbox || w.down[path.Server.Key] || path.Server.Token != w.token:
				s.Down(path)
				s.Refused(path)
			default:
				s.Up(path, &wire.Welcome{Quota: mailbox.DefaultQuota})
			}
		}
		for _, sent := range out.Sends {
			if reply := w.answer(w.boxesAt(sent.Path), sent.Path, sent.Message); reply != nil {
				s.Receive(sent.Path, reply)
			}
		}
		w.stranded = w.stranded || s.Stranded()
	}
	return sync.Verdict()
}

func (w *town) boxesAt(path wire.Path) *mailbox.Boxes {
	if w.open[path.Server.Key] == nil {
		w.open[path.Server.Key] = w.boxes(path)
	}
	return w.open[path.Server.Key]
}

func isLeft(v tally.Verdict) bool { return v.Left != nil && v.Left.Enough() }

// leave has a device save a record, and its sync call that left.
func (w *town) leave(m *member, path string) {
	w.Helper()
	if m.put(path); !isLeft(w.turn(m)) {
		w.Fatal("the edit was not called left")
	}
}

func (w *town) take(list *serverlist.List, all ...*member) {
	w.Helper()
	for _, m := range all {
		w.ok(m.Replica.TakeEdition(list))
		m.flush()
	}
}

func (w *town) offer(m *member, servers ...wire.Server) {
	w.Helper()
	var list []byte
	if servers != nil {
		list = (&serverlist.List{Mailboxes: servers}).Marshal()
	}
	w.ok(m.Replica.SetOwnServers(list))
	m.flush()
}

func (w *town) relist(m *member, servers ...wire.Server) {
	w.Helper()
	w.ok(m.Replica.ReplaceServers((&serverlist.List{Serial: 1, Mailboxes: servers}).Marshal()))
	m.flush()
}

func (w *town) remove(by, m *member) {
	w.Helper()
	w.ok(by.Remove(m.Replica.ID()))
	by.flush()
}

func (m *member) holds() bool {
	s, err := m.Replica.Records()
	m.rig.ok(err)
	_, _, held := s.Counts()
	return held > 0
}

func plainEdition(n int) func(*town) *serverlist.List {
	return func(w *town) *serverlist.List { return w.sign(new(serverlist.List), w.withMailboxes(n)) }
}

func anchoredEdition(w *town) *serverlist.List { return w.sign(new(serverlist.List), w.withAnchors) }

func onlyARelay(w *town) *serverlist.List {
	return &serverlist.List{Serial: 2, Relays: []wire.Server{w.server()}}
}

func TestANewListKeepsTheEditionThatAPeerIsOn(t *testing.T) {
	w, d := newTown(t, 2, anchoredEdition)
	second := w.sign(d[0].Replica.Editions.Servers(), w.withAnchors)
	w.take(second, d[1])
	w.turns(d...)
	w.take(second, d[0])
	w.turns(d...)
	w.relist(d[0], w.mailboxes(1)...)
	w.leave(d[0], "bank")
	if w.turn(d[1]); !d[1].has("bank") {
		t.Error("the peer has not got an edit that was called left")
	}
}

func TestASkippedEditionSendsNoSyncBackToRetiredMailboxes(t *testing.T) {
	w, d := newTown(t, 2, plainEdition(3))
	first := d[0].Replica.Editions.Servers()
	second := w.sign(first, w.withMailboxes(3))
	w.take(second, d...)
	w.turns(d...)
	w.stop(first.Mailboxes...)
	third := w.sign(second, unchanged)
	w.take(third, d[1])
	w.take(w.sign(third, unchanged), d[0])
	w.leave(d[1], "bank")
	if v := w.turn(d[0]); !v.Reached() || !d[0].has("bank") {
		t.Errorf("reached: %v; has the edit: %v", v.Reached(), d[0].has("bank"))
	}
}

func TestAnAuthorThatTrailsLeavesItsEditOnTheLastEditionInCommon(t *testing.T) {
	w, d := newTown(t, 2, plainEdition(3))
	second := w.sign(d[0].Replica.Editions.Servers(), w.withMailboxes(3))
	w.take(second, d[0])
	w.take(w.sign(second, w.withMailboxes(3)), d[1])
	w.turn(d[1])
	w.leave(d[0], "bank")
	if w.turn(d[1]); !d[1].has("bank") {
		t.Error("the peer has not got an edit that was called left")
	}
}

func TestANewcomerDoesNotNeedTheVaultsFirstEdition(t *testing.T) {
	w, d := newTown(t, 2, plainEdition(3))
	first := d[0].Replica.Editions.Servers()
	second := w.sign(first, w.withMailboxes(3))
	w.take(second, d...)
	w.turns(d...)
	w.stop(first.Mailboxes...)
	w.take(w.sign(second, unchanged), d[0])
	newcomer := d[0].pair("newcomer")
	if v := w.turn(newcomer); len(v.Missing) > 0 && v.Missing[0].Short != nil {
		t.Errorf("it needs %+v", v.Missing[0].Short.Place)
	}
}

func TestAnEditionThatForgetsThePastAnchorsHidesNoLeftEdit(t *testing.T) {
	for _, readerHadIt := range []bool{true, false} {
		w, d := newTown(t, 2, anchoredEdition)
		backup := d[0].Replica.Editions.Servers()
		forgotten := w.sign(backup, w.withAnchors)
		if w.take(forgotten, d[0]); readerHadIt {
			w.take(forgotten, d[1])
			w.turns(d...)
		}
		w.take(w.sign(backup, unchanged), d[1])
		w.turn(d[1])
		d[0].put("bank")
		left := isLeft(w.turn(d[0]))
		if w.turn(d[1]); !left || !d[1].has("bank") {
			t.Errorf("if the reader had the forgotten edition (%v), left: %v; has the edit: %v", readerHadIt, left, d[1].has("bank"))
		}
	}
}

func TestTooFewMailboxesForAnAuthorAskForAnEdition(t *testing.T) {
	for gone, want := range map[int]bool{2: false, 3: true} {
		w, d := newTown(t, 2, plainEdition(6))
		w.stop(d[0].Replica.Editions.Servers().Mailboxes[:gone]...)
		if w.turn(d[0].copy()); w.stranded != want {
			t.Errorf("with %d of six gone, it asks: %v", gone, w.stranded)
		}
	}
}

func TestASyncWhoseMailboxesAllHangAsksForAnEdition(t *testing.T) {
	w, d := newTown(t, 2, plainEdition(3))
	for _, s := range d[0].Replica.Editions.Servers().Mailboxes {
		w.hung[s.Key] = true
	}
	if w.turn(d[0].copy()); !w.stranded {
		t.Error("it waits for its dials to fail")
	}
}

func TestAnEndedOfferCountsForAPeerThatKnowsNoOther(t *testing.T) {
	w, d := newTown(t, 2, onlyARelay)
	home := w.mailboxes(1)
	w.offer(d[0], home...)
	meet(d...)
	w.turns(d...)
	w.stop(home...)
	w.relist(d[0], w.mailboxes(1)...)
	w.offer(d[0])
	if d[0].put("bank"); isLeft(w.turn(d[0])) {
		t.Error("the edit is called left where the peer never looks")
	}
	if w.start(home...); !isLeft(w.turn(d[0])) {
		t.Error("it is not left once the peer's mailbox is back")
	}
}

func TestAnOfferCountsThatAPeerMayHaveTakenSinceItsLastWord(t *testing.T) {
	w, d := newTown(t, 2, onlyARelay)
	w.offer(d[0], w.mailboxes(1)...)
	meet(d...)
	w.turns(d...)
	w.offer(d[0], w.mailboxes(1)...)
	d[1].take(d[0].envelopes()...)
	w.leave(d[1], "bank")
	w.offer(d[0], w.mailboxes(1)...)
	if w.turn(d[0]); !d[0].has("bank") {
		t.Error("the device has not got an edit that was called left")
	}
}

func TestARemoverReadsEverySite(t *testing.T) {
	ownServer := func(w *town, lost *member, all []*member) {
		w.offer(lost, w.mailboxes(1)...)
		meet(all...)
		w.turns(all...)
		w.leave(lost, "bank")
	}
	for name, c := range map[string]struct {
		first  func(*town) *serverlist.List
		before func(w *town, remover, lost *member)
	}{
		"the lost device's own server": {onlyARelay, func(w *town, remover, lost *member) { ownServer(w, lost, []*member{lost, remover}) }},
		"that, after a list was set": {onlyARelay, func(w *town, remover, lost *member) {
			ownServer(w, lost, []*member{lost, remover})
			w.relist(remover, w.mailboxes(1)...)
		}},
		"an offer that was twice replaced": {onlyARelay, func(w *town, remover, lost *member) {
			w.offer(remover, w.mailboxes(1)...)
			meet(remover, lost)
			w.leave(lost, "bank")
			w.offer(remover, w.mailboxes(1)...)
			w.offer(remover, w.mailboxes(1)...)
		}},
		"anchors that have been replaced": {anchoredEdition, func(w *town, remover, lost *member) {
			w.leave(lost, "bank")
			w.take(w.sign(remover.Replica.Editions.Servers(), w.withAnchors), remover)
		}},
		"a list that was left long ago, of which it never heard": {plainEdition(3), func(w *town, remover, lost *member) {
			w.relist(remover, w.mailboxes(1)...)
			w.elapsed += 10 * 24 * time.Hour
			remover.take(lost.envelopes()...)
			w.leave(lost, "bank")
		}},
	} {
		w, d := newTown(t, 2, c.first)
		c.before(w, d[0], d[1])
		w.remove(d[0], d[1])
		if v := w.turn(d[0]); v.Past != nil || !d[0].holds() {
			t.Errorf("%s: unread: %+v; holds the edit: %v", name, v.Past, d[0].holds())
		}
	}
}

func TestALostDevicesEditionOutlastsLaterOnes(t *testing.T) {
	w, d := newTown(t, 2, plainEdition(3))
	first := d[0].Replica.Editions.Servers()
	w.leave(d[1], "bank")
	w.stop(first.Mailboxes...)
	w.remove(d[0], d[1])
	for range 6 {
		w.take(w.sign(d[0].Replica.Editions.Servers(), w.withMailboxes(3)), d[0])
	}
	if w.turn(d[0]).Reached() {
		t.Error("a sync succeeds though the mailboxes with the edit are down")
	}
	if w.start(first.Mailboxes...); !w.turn(d[0]).Reached() || !d[0].holds() {
		t.Error("the edit does not come once they are back")
	}
}

func TestEmptiedMailboxesDoNotSpeakForALostDevice(t *testing.T) {
	w, d := newTown(t, 2, plainEdition(3))
	mailboxes := d[0].Replica.Editions.Servers().Mailboxes
	w.leave(d[1], "bank")
	delete(w.open, mailboxes[0].Key)
	delete(w.open, mailboxes[1].Key)
	w.stop(mailboxes[2])
	w.remove(d[0], d[1])
	if w.turn(d[0]).Reached() || !d[0].Replica.Places.HasUnreadAbandoned() {
		t.Error("two emptied mailboxes count as read")
	}
	if w.start(mailboxes[2]); !w.turn(d[0]).Reached() || !d[0].holds() {
		t.Error("the edit does not come once the third is back")
	}
}

func TestServersThatEveryPeerHadLeftDoNotFailARemover(t *testing.T) {
	w, d := newTown(t, 2, plainEdition(3))
	w.stop(d[0].Replica.Editions.Servers().Mailboxes...)
	w.relist(d[0], w.mailboxes(3)...)
	meet(d...)
	w.elapsed += time.Hour
	if w.remove(d[0], d[1]); !w.turn(d[0]).Reached() {
		t.Error("the sync fails for servers that the removed device was known to have left")
	}
}

func TestTooManySitesAreADoubt(t *testing.T) {
	w, d := newTown(t, 2, plainEdition(1))
	w.remove(d[0], d[1])
	for range 10 {
		w.relist(d[0], w.mailboxes(1)...)
	}
	if w.turn(d[0]).Reached() || !d[0].Replica.Places.HasUnreadAbandoned() {
		t.Error("the lists beyond the bound count as read")
	}
}

func TestARemoverNeedsTheOnlyServerThatTheLostDeviceOffered(t *testing.T) {
	w, d := newTown(t, 2, onlyARelay)
	home := w.mailboxes(1)
	w.offer(d[1], home...)
	meet(d...)
	w.leave(d[1], "bank")
	w.stop(home...)
	if w.remove(d[0], d[1]); w.turn(d[0]).Past == nil {
		t.Error("the server is down, and counts as read")
	}
}

func TestNoTimeEndsTheEditionThatAPeerIsOn(t *testing.T) {
	w, d := newTown(t, 2, plainEdition(3))
	w.take(w.sign(d[0].Replica.Editions.Servers(), w.withMailboxes(3)), d[0])
	for range 33 {
		w.elapsed += 24 * time.Hour
		w.turn(d[0])
	}
	w.leave(d[0], "bank")
	if w.turn(d[1]); !d[1].has("bank") {
		t.Error("the peer has not got an edit that was called left")
	}
}

func TestANewTokenHoldsForAPeerOnTheEarlierList(t *testing.T) {
	w, d := newTown(t, 2, plainEdition(1))
	server := d[0].Replica.Editions.Servers().Mailboxes[0]
	w.token, server.Token = "new", "new"
	w.relist(d[0], server)
	if d[0].put("bank"); !w.turn(d[0]).Reached() || !isLeft(w.turn(d[0])) {
		t.Error("the sync fails on a mailbox that it has read")
	}
}

func TestAnAuthorNamesThePeerWhoseServersAreGone(t *testing.T) {
	w, d := newTown(t, 2, plainEdition(3))
	w.stop(d[0].Replica.Editions.Servers().Mailboxes...)
	next := w.mailboxes(3)
	w.relist(d[0], next...)
	d[0].put("bank")
	if v := w.turn(d[0]); isLeft(v) || !slices.Equal(v.Stranded, []string{"d1"}) {
		t.Errorf("left: %v; stranded: %v", isLeft(v), v.Stranded)
	}
	w.relist(d[1], next...) // That is the step which both devices advise.
	if w.turns(d[1], d[0]); !w.turn(d[1]).Reached() || !d[1].has("bank") || !w.turn(d[0]).Reached() {
		t.Error("the advice does not bring them together")
	}
}

func TestAStalePeersMailboxesAreReadWhoeverAnswers(t *testing.T) {
	w, d := newTown(t, 3, plainEdition(3))
	w.elapsed += 4 * 24 * time.Hour
	w.leave(d[2], "bank")
	sync := d[0].Scheduler.Inquire()
	defer sync.End()
	if meet(d[0], d[1]); !sync.Answered(d[1].Replica.ID()) || sync.Verdict().Reached() {
		t.Errorf("the other peer has answered: %v; reached: %v", sync.Answered(d[1].Replica.ID()), sync.Verdict().Reached())
	}
}

func TestAPeerThatIsRestoredToAnEarlierAddressIsADoubt(t *testing.T) {
	w, d := newTown(t, 3, plainEdition(3))
	restored := d[0].copy()
	w.remove(d[1], d[2])
	newcomer := d[1].pair("newcomer")
	meet(d[0], d[1], newcomer)
	w.turn(d[0])
	w.turn(restored)
	restored.put("bank")
	w.turn(restored)
	if w.turn(newcomer); !newcomer.has("bank") && !newcomer.lacks(status.Unopened) {
		t.Error("it lacks the edit, and has no doubt")
	}
}

func TestAStalePeersDeadListIsGivenUpByTheOwnerOrAfterAWeek(t *testing.T) {
	for name, giveUp := range map[string]func(*town, *member){
		"the owner": func(w *town, m *member) { w.ok(m.Replica.Findings.Acknowledge(m.found(findings.Stale)[0].ID)) },
		"a week":    func(w *town, _ *member) { w.elapsed += 8 * 24 * time.Hour },
	} {
		w, d := newTown(t, 2, plainEdition(3))
		w.elapsed += 4 * 24 * time.Hour
		w.stop(d[0].Replica.Editions.Servers().Mailboxes...)
		if w.relist(d[0], w.mailboxes(3)...); w.turn(d[0]).Reached() {
			t.Error("the sync succeeds, though the peer may have left an edit there yesterday")
		}
		if giveUp(w, d[0]); !w.turn(d[0]).Reached() {
			t.Errorf("%s does not end that", name)
		}
	}
}
