//go:build linux

package cli_test

import "testing"

func TestAPipeThatOutlastsAutoLockIsAttached(t *testing.T) {
	t.Parallel()
	sh := unlockedVault(t)
	// The first write is more than a pipe holds, so it ends only once attach is reading. Auto-lock then comes at once.
	output(t, sh(`echo x | keystead set doc && {
		head -c 200000 /dev/zero
		keystead unlock --auto-lock 1ms
		until grep -q 'going unused' log; do sleep 0.02; done
		echo end
	} | KEYSTEAD_PASSPHRASE_FILE= keystead attach doc - --name dump`))
	if got := output(t, sh("keystead attachment get doc dump")); len(got) != 200_004 {
		t.Errorf("the attachment has %d bytes", len(got))
	}
}

func TestAnEmptyPipeThroughADaemonEmptiesNoAttachment(t *testing.T) {
	t.Parallel()
	sh := unlockedVault(t)
	got := output(t, sh(`echo x | keystead set doc && printf whole | keystead attach doc - --name old &&
		! true | keystead attach doc - --name old && true | keystead attach doc - --name new &&
		keystead attachment get doc new && keystead attachment get doc old`))
	if got != "whole" {
		t.Errorf("the attachments hold %q", got)
	}
}
