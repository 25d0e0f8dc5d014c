package keystead_test

import "testing"

func TestEditsCrossRealSocketsLiveAndByMailbox(t *testing.T) {
	realClock(t, "it is about the system's sockets")
	w := newWorld(t, 1, 1)
	all := w.fleet(2)
	w.ok(all[0].WaitSynced(w.context(all[0]), w.set(all[0], "bank", "live")))
	w.expect(all[1], "bank", "live")

	w.ok(all[1].Close())
	w.leaveNews(all[0])
	w.reopen(all[1])
	w.ok(all[1].Sync(w.context(all[1])))
	w.expect(all[1], "bank", "new")
}
