//go:build unix

package rotation

import "testing"

func TestAFolderUnderAnEmptyMountPointIsFound(t *testing.T) {
	const meant = "# a comment /srv\nUUID=1 / ext4 defaults 0 1\nUUID=2 none swap sw\nnas:/v /mnt/my\\040nas/ nfs noauto\nUUID=3 /mnt/usb vfat nofail\n"
	const mounted = "/dev/sda1 / ext4 rw 0 0\n/dev/sdb1 /mnt/usb vfat rw 0 0\n"
	for dir, want := range map[string]string{
		"/mnt/my nas": "/mnt/my nas", "/mnt/my nas/keystead": "/mnt/my nas", "/mnt/my nasturtiums": "", "/mnt/usb/keystead": "", "/srv/keystead": "",
	} {
		if got := unmountedAbove(dir, meant, mounted); got != want && (want == "" || got != resolved(want)) {
			t.Errorf("%s waits for %q, not %q", dir, got, want)
		}
	}
}
