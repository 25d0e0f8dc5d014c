package storage

import (
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"
)

// The names of what a folder keeps beside its vault. The owner is shown some, so they are the same in every storage.
const (
	AtticPrefix = "attic-"
	KeptPrefix  = "kept-"
	// An earlier store is the one that a folder had before it was paired again. It may be the only copy of the
	// vault that can be read, so no timer deletes it.
	EarlierSuffix = ".db"
	DamagedSuffix = ".damaged"
	// These are folders within the folder.
	NextDir = "move-next"
	OldDir  = "moved-from"

	keptTime = "20060102T150405.000Z"
)

// The owner may keep files of his own in the folder, so only a whole name says that a file is the device's.
var (
	atticFileName = regexp.MustCompile(`^` + AtticPrefix + `-?\d{8,}T\d{6}Z-[0-9a-f]{16}$`)
	keptFileName  = regexp.MustCompile(`^` + KeptPrefix + `-?\d{8,}T\d{6}\.\d{3}Z\.(db|backup|damaged|damaged-tail)$`)
)

// IsAtticFile reports whether a name in the folder is that of an attic file.
func IsAtticFile(name string) bool { return atticFileName.MatchString(name) }

// IsKept reports whether a name in the folder is that of something which was set aside.
func IsKept(name string) bool { return keptFileName.MatchString(name) }

// AtticFileName returns the name that an attic file has in the folder.
func AtticFileName(name string) string { return AtticPrefix + filepath.Base(name) }

// KeptName names something that is being set aside.
func KeptName(now time.Time, suffix string) string {
	return KeptPrefix + now.UTC().Format(keptTime) + suffix
}

// SealedName names the backup of an earlier store.
func SealedName(earlier string) string {
	return strings.TrimSuffix(earlier, filepath.Ext(earlier)) + ".backup"
}

// IsEarlier reports whether a name is an earlier store's.
func IsEarlier(name string) bool {
	return IsKept(name) && strings.HasSuffix(name, EarlierSuffix)
}

// Expired picks, from the names in a folder, those of what was set aside and whose time is up. timed is given a stamp for
// each time of setting aside, and says which those are.
func Expired(names []string, timed func(stamps []string) (expired []string)) (earlier, others []string) {
	together := map[string][]string{}
	for _, name := range names {
		stamp := strings.TrimPrefix(strings.TrimSuffix(name, filepath.Ext(name)), KeptPrefix)
		if _, err := time.Parse(keptTime, stamp); IsKept(name) && err == nil {
			together[stamp] = append(together[stamp], name)
		}
	}
	for _, stamp := range timed(slices.Sorted(maps.Keys(together))) {
		for _, name := range together[stamp] {
			if IsEarlier(name) {
				earlier = append(earlier, name)
			} else {
				others = append(others, name)
			}
		}
	}
	return earlier, others
}
