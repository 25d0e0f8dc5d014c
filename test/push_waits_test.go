package keystead_test

import (
	"net/http"
	"strings"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/testrun"
)

func TestAPushServicesWaitOutlastsTheProcess(t *testing.T) {
	virtual(t, testAPushServicesWaitOutlastsTheProcess)
}

func testAPushServicesWaitOutlastsTheProcess(t *testing.T) {
	testrun.Long(t)
	w := newPushWorld(t, keystead.PushSubscription{})
	w.answer.Store(http.StatusGone)
	w.set(w.laptop, "bank", "one")
	w.next()
	w.eventually("the failure shows", func() bool { return strings.Contains(w.seen().PushError, "410") })
	w.reopen(w.laptop)
	before := len(w.bodies)
	w.set(w.laptop, "bank", "two")
	w.is(w.laptop.Sync(w.context(w.laptop)), keystead.ErrLocalOnly)
	if len(w.bodies) > before {
		t.Error("a restart has ended the wait after 410")
	}
}
