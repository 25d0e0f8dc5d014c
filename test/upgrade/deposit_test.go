//go:build unix

package upgrade

import (
	"crypto/rand"
	"os"
	"testing"
)

// The older release deposited only as much of an attachment as the quota took, and its author is now gone.
func TestAnOldDepositIsTakenWithoutTheRestOfItsAttachment(t *testing.T) {
	v, all := newVault(t, releases[len(releases)-1], "laptop", "phone")
	laptop, phone := all[0], all[1]
	laptop.set("bank", "old")
	rounds(all...)
	file := make([]byte, 18<<20)
	_, _ = rand.Read(file)
	v.ok(os.WriteFile(v.path("file"), file, 0o600))
	phone.must("", "attach", "bank", v.path("file"))
	phone.set("bank", "new")
	phone.sync()
	v.serve(today)
	laptop.upgrade()
	laptop.sync()
	if got := laptop.must("", "get", "bank"); got != "new" {
		t.Errorf("the laptop shows %q", got)
	}
}

// The phone is lost after its first upgraded sync.
func TestOneSyncDepositsTheEditsOfASeal(t *testing.T) {
	v, all := newVault(t, releases[len(releases)-1], "laptop", "phone")
	laptop, phone := all[0], all[1]
	laptop.set("bank", "old")
	rounds(all...)
	phone.set("bank", "new")
	v.ok(os.WriteFile(v.path("file"), []byte("codes"), 0o600))
	phone.must("", "attach", "bank", v.path("file"))
	v.serve(today)
	phone.upgrade()
	phone.sync()
	laptop.upgrade()
	laptop.sync()
	laptop.expect(map[string]string{"bank": "new"})
	if got := laptop.must("", "attachment", "get", "bank", "file"); got != "codes" {
		t.Errorf("the attachment has %q", got)
	}
}
