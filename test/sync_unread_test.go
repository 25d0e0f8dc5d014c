package keystead_test

import (
	"context"
	"errors"
	"net"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/lists"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/testrun"
)

func (w *world) listedMailboxes() []string {
	list, err := serverlist.ParseWritten(w.list)
	w.ok(err)
	return lists.Map(list.Mailboxes, func(s wire.Server) string { return s.Addr })
}

// failsWithout requires that Sync fails while these addresses are refused, and names one of them.
// The news must then come once they answer, which shows that it was waiting there.
func (w *world) failsWithout(d *device, refused ...string) {
	w.Helper()
	w.refuse(d, refused...)
	err := d.Sync(w.context(d))
	if w.is(err, keystead.ErrUnreached); !slices.ContainsFunc(refused, func(addr string) bool { return strings.Contains(err.Error(), addr) }) {
		w.Fatalf("Sync names none of %v: %v", refused, err)
	}
	w.refuse(d)
	_ = d.Sync(w.context(d)) // It may have something local-only, or find that it was restored.
	w.expect(d, "bank", "new")
}

func TestSyncFailsIfAPeerReachedOnlyAMailboxThatDoesNotAnswer(t *testing.T) {
	virtual(t, testSyncFailsIfAPeerReachedOnlyAMailboxThatDoesNotAnswer)
}

func testSyncFailsIfAPeerReachedOnlyAMailboxThatDoesNotAnswer(t *testing.T) {
	w := newWorld(t, 1, 2)
	all := w.fleet(2)
	laptop, phone, mailboxes := all[0], all[1], w.listedMailboxes()
	w.reopen(phone)
	w.refuse(laptop, mailboxes[0])
	w.leaveNews(laptop)
	w.failsWithout(phone, mailboxes[1])
}

func TestARestoredDiskDoesNotTrustAMailboxThatItsPeerHasLeft(t *testing.T) {
	virtual(t, testARestoredDiskDoesNotTrustAMailboxThatItsPeerHasLeft)
}

func testARestoredDiskDoesNotTrustAMailboxThatItsPeerHasLeft(t *testing.T) {
	testrun.Long(t)
	w := newWorld(t, 1, 5)
	all := w.fleet(2)
	laptop, phone := all[0], all[1]
	usual := w.mailboxesOf(laptop, 3)
	w.reopen(laptop)
	w.refuse(phone, usual...)
	_ = w.takeTurns(phone, laptop, phone) // These rounds fall short in various ways, since the two are never online together.
	dirs := []string{phone.options.Dir, phone.options.StateDir}
	w.ok(phone.Close())
	for _, dir := range dirs {
		w.ok(os.CopyFS(dir+".old", os.DirFS(dir)))
	}
	// Neither writes to a further mailbox now, so those get no sign of what the restore undoes.
	for _, d := range all {
		w.refuseIf(d, func(addr string) bool { return !slices.Contains(usual, addr) })
	}
	_ = w.takeTurns(phone, laptop)
	w.leaveNews(laptop)
	w.ok(phone.Close())
	for _, dir := range dirs {
		w.ok(os.RemoveAll(dir))
		w.ok(os.Rename(dir+".old", dir))
	}
	w.failsWithout(phone, usual...)
}

// afterAMissedRemoval returns a device whose peer has moved the vault on again and left news, and the mailboxes at home.
func afterAMissedRemoval(w *world) (peer *device, usual, home []string) {
	all := w.fleet(4)
	remover, peer := all[0], all[1]
	usual, home = w.mailboxesOf(peer, 3), w.allMailboxesOf(peer)
	w.ok(all[2].Close())
	w.ok(remover.RemoveDevice("d2"))
	w.converge(remover, peer, all[3])
	w.ok(all[3].Close())
	w.ok(peer.Sync(w.context(peer))) // It then knows of no peer that lags.
	w.reopen(peer)
	w.ok(remover.RemoveDevice("d3"))
	w.leaveNews(remover)
	return peer, usual, home
}

func TestSyncFailsIfTooFewMailboxesAtHomeAnswer(t *testing.T) {
	virtual(t, testSyncFailsIfTooFewMailboxesAtHomeAnswer)
}

func testSyncFailsIfTooFewMailboxesAtHomeAnswer(t *testing.T) {
	testrun.Long(t)
	w := newWorld(t, 1, 16)
	peer, _, home := afterAMissedRemoval(w)
	w.failsWithout(peer, home[:4]...)
}

// It runs alone: beside the other tests, so many more servers could use up the file descriptors.
func TestSyncBringsTheNewsIfNoUsualMailboxAtHomeAnswers(t *testing.T) {
	virtual(t, testSyncBringsTheNewsIfNoUsualMailboxAtHomeAnswers)
}

func testSyncBringsTheNewsIfNoUsualMailboxAtHomeAnswers(t *testing.T) {
	testrun.Long(t)
	w := newWorld(t, 1, 16)
	peer, usual, _ := afterAMissedRemoval(w)
	w.refuse(peer, usual...)
	w.ok(peer.Sync(w.context(peer)))
	w.expect(peer, "bank", "new")
}

// The paper key can have added a device of which this one has yet to hear.
func TestADeviceWithNoKnownPeerReadsAsManyMailboxes(t *testing.T) {
	virtual(t, testADeviceWithNoKnownPeerReadsAsManyMailboxes)
}

func testADeviceWithNoKnownPeerReadsAsManyMailboxes(t *testing.T) {
	w := newWorld(t, 1, 3)
	only, mailboxes := w.create("only"), w.listedMailboxes()
	w.refuse(only, mailboxes[1:]...)
	err := only.Sync(w.context(only))
	if w.is(err, keystead.ErrUnreached); !strings.Contains(err.Error(), mailboxes[1]) {
		t.Errorf("Sync does not say what it could not read: %v", err)
	}
	if checks := only.Doctor(w.context(only)); !slices.ContainsFunc(checks, func(c keystead.Check) bool { return !c.OK && strings.Contains(c.Detail, "needs 2 of 3") }) {
		t.Errorf("Doctor does not say what it needs: %v", checks)
	}
	w.refuse(only, mailboxes[0])
	w.ok(only.Sync(w.context(only)))
}

func TestSyncFailsIfAPeerHadToGoPastTheFirstMailboxAtHome(t *testing.T) {
	virtual(t, testSyncFailsIfAPeerHadToGoPastTheFirstMailboxAtHome)
}

func testSyncFailsIfAPeerHadToGoPastTheFirstMailboxAtHome(t *testing.T) {
	testrun.Long(t)
	w := newWorld(t, 1, 3)
	remover, peer, _ := afterARemoval(w)
	w.endVisits(remover, peer)
	first, others := w.firstAtHome(peer)
	w.ok(remover.RemoveDevice("d3"))
	w.refuse(peer, first)
	w.leaveNews(peer)
	w.failsWithout(remover, others...)
	w.refuse(remover, first)
	w.ok(remover.Sync(w.context(remover)))
}

// It is the reader that has been off. Its peer only looks stale.
func TestSyncFailsIfALongSilentPeersMailboxDoesNotAnswer(t *testing.T) {
	virtual(t, testSyncFailsIfALongSilentPeersMailboxDoesNotAnswer)
}

func testSyncFailsIfALongSilentPeersMailboxDoesNotAnswer(t *testing.T) {
	w := newWorld(t, 1, 3)
	all := w.fleet(2)
	laptop, phone, mailboxes := all[0], all[1], w.listedMailboxes()
	w.shiftClock(phone).Store(int64(8 * 24 * time.Hour))
	w.refuse(laptop, mailboxes[0])
	w.leaveNews(laptop)
	w.failsWithout(phone, mailboxes[1:]...)
}

func TestSyncFailsIfTheMailboxOfAPeersEditionDoesNotAnswer(t *testing.T) {
	virtual(t, testSyncFailsIfTheMailboxOfAPeersEditionDoesNotAnswer)
}

func testSyncFailsIfTheMailboxOfAPeersEditionDoesNotAnswer(t *testing.T) {
	testrun.Long(t)
	c := newCommunity(t, 1, 2)
	all := c.devices(2)
	ahead, behind, mailboxes := all[0], all[1], c.listedMailboxes()
	c.takeTurns(ahead, behind)
	c.refuse(behind, mailboxes[0])
	c.leaveNews(behind)
	c.edition.Mailboxes = slices.DeleteFunc(c.edition.Mailboxes, func(s wire.Server) bool { return s.Addr == mailboxes[1] })
	c.publish()
	c.pass(5 * time.Hour)
	c.refuse(ahead, mailboxes[1])
	c.eventually("the new edition", func() bool { _ = ahead.Sync(c.context(ahead)); return c.hasLatest(ahead) })
	c.failsWithout(ahead, mailboxes[1])
}

func TestAPeerThatMovedOnWithinAnEarlierEditionIsReadAtItsHome(t *testing.T) {
	virtual(t, testAPeerThatMovedOnWithinAnEarlierEditionIsReadAtItsHome)
}

func testAPeerThatMovedOnWithinAnEarlierEditionIsReadAtItsHome(t *testing.T) {
	testrun.Long(t)
	c := newCommunity(t, 1, 1)
	all := c.devices(4)
	ahead, behind := all[0], all[1]
	c.ok(ahead.RemoveDevice("d2"))
	c.takeTurns(ahead, behind, all[3])
	c.ok(behind.RemoveDevice("d3"))
	c.leaveNews(behind)
	c.replaceAll()
	c.pass(5 * time.Hour)
	c.refuse(ahead, c.listedMailboxes()...)
	c.eventually("the new edition", func() bool { _ = ahead.Sync(c.context(ahead)); return c.hasLatest(ahead) })
	c.refuse(ahead)
	c.sync(ahead)
	c.expect(ahead, "bank", "new")
}

func TestOnePeersAnswerExcusesNoMailbox(t *testing.T) { virtual(t, testOnePeersAnswerExcusesNoMailbox) }

func testOnePeersAnswerExcusesNoMailbox(t *testing.T) {
	testrun.Long(t)
	w := newWorld(t, 1, 3)
	all := w.fleet(3)
	laptop, phone, nas := all[0], all[1], all[2]
	w.reopen(phone)
	w.refuse(nas, w.listedMailboxes()...)
	w.leaveNews(laptop)
	w.is(nas.ConnectAndSync(w.context(nas)), keystead.ErrUnreached)
	w.failsWithout(phone, w.listedMailboxes()...)
}

func TestAnAuthorSaysThatItReachedTooFewMailboxes(t *testing.T) {
	virtual(t, testAnAuthorSaysThatItReachedTooFewMailboxes)
}

func testAnAuthorSaysThatItReachedTooFewMailboxes(t *testing.T) {
	w := newWorld(t, 1, 3)
	all := w.fleet(2)
	w.ok(all[1].Close())
	w.refuse(all[0], w.listedMailboxes()[1:]...)
	w.set(all[0], "bank", "new")
	if err := all[0].Sync(w.context(all[0])); !errors.Is(err, keystead.ErrLocalOnly) || !strings.Contains(err.Error(), "too few mailboxes (1 of the 2 needed)") {
		t.Fatalf("Sync returned %v", err)
	}
}

// The other two would do for the verdict, so only the retry can bring the edit.
func TestAConnectedDevicesSyncTriesAMailboxThatIsBack(t *testing.T) {
	virtual(t, testAConnectedDevicesSyncTriesAMailboxThatIsBack)
}

func testAConnectedDevicesSyncTriesAMailboxThatIsBack(t *testing.T) {
	testrun.Long(t)
	w := newWorld(t, 1, 3)
	all := w.fleet(2)
	laptop, phone, mailboxes := all[0], all[1], w.listedMailboxes()
	w.refuse(laptop, mailboxes[1:]...)
	var back atomic.Bool
	var refusals atomic.Int32
	phone.dialBy(w.refusing(func(addr string) bool { return addr == mailboxes[0] && !back.Load() && refusals.Add(1) > 0 }))
	w.reopen(phone)
	w.leaveNews(laptop)
	phone.Connect()
	w.eventually("a long back-off", func() bool { return refusals.Load() >= 8 })
	back.Store(true)
	brief, cancel := context.WithTimeout(w.context(phone), 100*time.Millisecond)
	defer cancel()
	_ = phone.Sync(brief)
	w.expect(phone, "bank", "new")
	w.ok(phone.Sync(w.context(phone)))
}

func TestSyncWaitsForAMailboxThatItNeeds(t *testing.T) {
	virtual(t, testSyncWaitsForAMailboxThatItNeeds)
}

func testSyncWaitsForAMailboxThatItNeeds(t *testing.T) {
	testrun.Long(t)
	w := newWorld(t, 1, 2)
	all := w.fleet(2)
	laptop, phone, mailboxes := all[0], all[1], w.listedMailboxes()
	phone.dialBy(func(ctx context.Context, network, addr string) (net.Conn, error) {
		if addr == mailboxes[1] {
			time.Sleep(5 * time.Second)
		}
		return w.dial(ctx, network, addr)
	})
	w.reopen(phone)
	w.refuse(laptop, mailboxes[0])
	w.leaveNews(laptop)
	short, cancel := context.WithTimeout(w.context(phone), time.Second)
	defer cancel()
	w.is(phone.ConnectAndSync(short), keystead.ErrUnreached)
	w.ok(phone.Sync(w.context(phone)))
	w.expect(phone, "bank", "new")
}

func TestDoctorFailsForTheSameReasonAsSync(t *testing.T) {
	virtual(t, testDoctorFailsForTheSameReasonAsSync)
}

func testDoctorFailsForTheSameReasonAsSync(t *testing.T) {
	testrun.Long(t)
	w := newWorld(t, 1, 0)
	all := w.fleet(2)
	phone := all[1]
	w.ok(phone.Sync(w.context(phone)))
	w.ok(all[0].Close())
	err := phone.Sync(w.context(phone))
	w.is(err, keystead.ErrUnreached)
	if checks := phone.Doctor(w.context(phone)); !slices.ContainsFunc(checks, func(c keystead.Check) bool { return !c.OK && c.Detail == err.Error() }) {
		t.Fatalf("Sync said %q, and Doctor %+v", err, checks)
	}
}
