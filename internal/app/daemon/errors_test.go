package daemon

import (
	"syscall"
	"testing"
)

func TestAFullQuotaCrossesTheSocketAsAFullDisk(t *testing.T) {
	check(t, newRemoteError(syscall.EDQUOT), syscall.ENOSPC)
}
