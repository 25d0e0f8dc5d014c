package keystead_test

import (
	"bytes"
	"testing"
	"time"

	"keystead.example/keystead"
)

// withUnnoticedRot returns two devices with an attachment. It has rotted on the second, which is closed.
func (w *world) withUnnoticedRot() (good, bad *device, file []byte) {
	all := w.fleet(2)
	file = w.attach(all[0], "scan", 20_000)
	w.converge(all...)
	w.ok(all[1].Close())
	w.rot(all[1], func(chunk []byte) bool { return len(chunk) >= len(file) }, false)
	return all[0], all[1], file
}

func TestADeviceFindsRotBeforeItErases(t *testing.T) {
	t.Parallel()
	for name, asideFrom := range map[string]int{"at once": 0, "aside": 1} {
		subtest(t, name, func(t *testing.T) {
			w := newWorld(t, 1, 0)
			laptop, phone, file := w.withUnnoticedRot()
			phone.hooks.AsideFrom = asideFrom
			w.reopen(phone)
			phone.Connect()
			w.purgeAndErase([]*device{phone, laptop}, "scan")
			w.ok(laptop.Close())
			w.unpurge(phone, "scan")
			w.hasAttachment(phone, "scan", file)
		})
	}
}

func TestALockedDeviceFindsRotWithinAWeek(t *testing.T) {
	virtual(t, testALockedDeviceFindsRotWithinAWeek)
}

func testALockedDeviceFindsRotWithinAWeek(t *testing.T) {
	w := newWorld(t, 1, 0)
	laptop, phone, file := w.withUnnoticedRot()
	phone.options.Now = func() time.Time { return time.Now().AddDate(0, 0, 8) }
	w.openLocked(phone)
	w.eventually("the rot is found", func() bool { return w.status(phone).MissingChunks == 1 })
	phone.Connect()
	w.eventually("the repair", func() bool { return w.status(phone).MissingChunks == 0 })
	w.ok(laptop.Close())
	w.ok(phone.Unlock(passphrase))
	w.hasAttachment(phone, "scan", file)
}

func TestABackupDoesWithoutARottedAttachment(t *testing.T) {
	virtual(t, testABackupDoesWithoutARottedAttachment)
}

func testABackupDoesWithoutARottedAttachment(t *testing.T) {
	w := newWorld(t, 1, 0)
	_, phone, _ := w.withUnnoticedRot()
	w.openLocked(phone)
	var backup bytes.Buffer
	w.is(phone.Backup(&backup), keystead.ErrPartial)
	back := w.recoverFrom(w.blank(), backup.Bytes())
	if w.expect(back, "scan", "x"); w.status(back).MissingChunks != 1 {
		t.Error("the attachment does not show as missing")
	}
}
