package rotation

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/recovery"
)

// lookPatience is how long Look waits for a disk.
const lookPatience = 2 * time.Second

// ErrGone says that the folder is there, but not the backup that the notes name as the latest.
var ErrGone = errors.New("the latest backup has been deleted or cut short")

// Look checks that the folder and its latest backup are still there. A hung network disk holds up one goroutine, and no caller.
// It must be called without the driver's lock.
func (k *Keeper) Look(kept recovery.Rotation) error {
	if kept.Folder == "" {
		return nil
	}
	patience := time.NewTimer(lookPatience)
	defer patience.Stop()
	answer := make(chan error, 1)
	select {
	case k.looking <- struct{}{}:
		go func() { answer <- lookAt(kept, k.driver.Options().Dir); <-k.looking }()
		select {
		case err := <-answer:
			return err
		case <-patience.C:
		}
	case <-patience.C:
	}
	return fmt.Errorf("%s does not answer", kept.Folder)
}

func lookAt(kept recovery.Rotation, device string) error {
	if err := checkFolder(kept, device); err != nil || kept.Latest == "" {
		return err
	}
	info, err := os.Stat(filepath.Join(kept.Folder, kept.Latest))
	if errors.Is(err, fs.ErrNotExist) || err == nil && info.Size() < kept.LatestSize {
		return fmt.Errorf("%w in %s", ErrGone, kept.Folder)
	}
	return err
}

// checkFolder never makes the marker. Only the owner can say that the right disk is there.
func checkFolder(kept recovery.Rotation, device string) error {
	switch {
	case !isMarked(kept.Folder):
		return fmt.Errorf("%s is missing, or has lost its file %s: is its disk mounted? If you have emptied it, set it again", kept.Folder, markerName)
	case kept.Apart && shareDisk(kept.Folder, device): // It was once set while its disk was away, so the mount point has a marker too.
		return fmt.Errorf("%s was on another disk than the vault, and no longer is: is its disk mounted? If you have moved it, set it again", kept.Folder)
	}
	return nil
}

// Written returns the paths of the backups in the folder and in the earlier ones, by any of the vault's members.
// It must be called without the driver's lock.
func Written(kept recovery.Rotation, members []format.DeviceID) (paths []string) {
	for _, dir := range kept.Folders() {
		entries, _ := os.ReadDir(dir) // A disk that is away has no file in place.
		for _, e := range entries {
			signed := func(id format.DeviceID) bool { return strings.HasPrefix(e.Name(), prefixOf(id)) }
			if slices.ContainsFunc(members, signed) && strings.HasSuffix(e.Name(), whole) {
				paths = append(paths, filepath.Join(dir, e.Name()))
			}
		}
	}
	return paths
}
