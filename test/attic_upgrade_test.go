package keystead_test

import (
	"testing"

	"keystead.example/keystead/internal/testrun"
)

// Each device that is upgraded seals all its history, and so brings the purged record again.
func TestAFinalPurgeStaysFinalWhenLaterSealsCome(t *testing.T) {
	virtual(t, testAFinalPurgeStaysFinalWhenLaterSealsCome)
}

func testAFinalPurgeStaysFinalWhenLaterSealsCome(t *testing.T) {
	testrun.Long(t)
	r := servedRelease(t)
	laptop := r.upgrade("laptop")
	r.purge(laptop, "bank")
	r.ok(laptop.ForgetPurged())
	all := connect(laptop, r.upgrade("nas"), r.upgrade("desk"), r.upgrade("tablet"))
	r.converge(all...)
	r.awaitCheckpoint(all...)
	r.unpurge(laptop)
}
