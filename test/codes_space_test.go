package keystead_test

import (
	"io/fs"
	"syscall"
	"testing"

	"keystead.example/keystead"
)

func TestAFullQuotaIsAFullDisk(t *testing.T) { virtual(t, testAFullQuotaIsAFullDisk) }

func testAFullQuotaIsAFullDisk(t *testing.T) {
	if code := keystead.ErrorCode(&fs.PathError{Op: "write", Err: syscall.EDQUOT}); code != "no-space" {
		t.Errorf("its code is %q", code)
	}
}
