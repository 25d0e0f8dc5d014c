package rotation

import (
	"bufio"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"keystead.example/keystead/internal/device/backupfile"
	"keystead.example/keystead/internal/host/wholefile"
	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/recovery"
)

// markerName is a file that stays in the folder. Without it, the empty place where a disk is usually mounted would
// take the backups, on the very disk that they are to outlast.
const markerName = ".keystead-backups"

const (
	namePrefix  = "keystead-"
	stampLayout = "20060102T150405Z"
	dayDigits   = len("20060102")
	whole       = ".backup"
	short       = ".short.backup"
)

// Prepare makes a folder ready for backups. device is the folder that they are of.
func Prepare(dir, device string) error {
	if !filepath.IsAbs(dir) {
		return errors.New("the backup folder needs an absolute path")
	}
	own, err := os.Stat(device)
	for above := dir; err == nil; above = filepath.Dir(above) {
		if info, err := os.Stat(above); err == nil && os.SameFile(info, own) {
			return errors.New("the backup folder must be outside the device's own")
		}
		if above == filepath.Dir(above) {
			break
		}
	}
	if err := checkMounted(dir); err != nil {
		return err
	}
	if err := wholefile.MakeDir(dir); err != nil {
		return err
	}
	if isMarked(dir) {
		return nil
	}
	return os.WriteFile(filepath.Join(dir, markerName), []byte("Keystead keeps backups in this folder while this file is here.\n"), 0o600)
}

func isMarked(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, markerName))
	return err == nil
}

// prefixOf begins the names of one identity's files. It has too few digits to pass for the ID that a recovery asks for, which
// the owner must not take from a folder that a thief can write to.
func prefixOf(signer format.DeviceID) string {
	return fmt.Sprintf("%s%.8s-", namePrefix, signer.String())
}

func newName(signer format.DeviceID, now time.Time) string {
	return fmt.Sprintf("%s%s-%.4s", prefixOf(signer), now.UTC().Format(stampLayout), strings.ToLower(rand.Text()))
}

// ownName matches the whole of what newName gives. A copy that the owner has made and renamed is his own.
var ownName = regexp.MustCompile(`^` + namePrefix + `[0-9a-f]{8}-\d{8}T\d{6}Z-[a-z2-7]{4}(\.short)?\.backup$`)

// dayOf returns a name's signer and day.
func dayOf(name string) string {
	return name[:min(len(name), len(prefixOf(format.DeviceID{}))+dayDigits)]
}

// list names the backups of some identities.
func list(dir string, signers map[format.DeviceID]bool) (names []string, err error) {
	entries, err := os.ReadDir(dir)
	for _, e := range entries {
		for id := range signers {
			if e.Type().IsRegular() && strings.HasPrefix(e.Name(), prefixOf(id)) && ownName.MatchString(e.Name()) {
				names = append(names, e.Name())
				break
			}
		}
	}
	return names, err
}

// read returns a file's label and SHA-256. It finds no label in one that is cut short, unreadable or another vault's.
func read(path string, home crypt.Secret) (label recovery.Inventory, sum format.Hash, found bool) {
	f, err := os.Open(path)
	if err != nil {
		return label, sum, false
	}
	defer f.Close()
	hash := sha256.New()
	label, found = backupfile.ReadLabel(bufio.NewReader(io.TeeReader(f, hash)), home)
	_, err = io.Copy(hash, f)
	return label, format.Hash(hash.Sum(nil)), found && err == nil
}

// stoppable fails once a context has ended, so that a daemon need not finish a large file before it stops.
type stoppable struct{ context.Context }

func (s stoppable) Write(p []byte) (int, error) { return len(p), s.Err() }

// write makes a new file, and reads it back. It has the ending of a short one until fill has said that it is whole.
func (p *pass) write(ctx context.Context, stem string, fill func(io.Writer) (isWhole bool, err error)) error {
	path, hash, isWhole, size := filepath.Join(p.Folder, stem+short), sha256.New(), false, int64(0)
	err := wholefile.Write(path, wholefile.RenameIfFree, func(f *os.File) (err error) {
		w := bufio.NewWriter(io.MultiWriter(stoppable{ctx}, f, hash))
		if isWhole, err = fill(w); err == nil {
			err = w.Flush()
		}
		size, _ = f.Seek(0, io.SeekCurrent) // With none, the size goes unchecked.
		return err
	})
	if err != nil {
		return err
	}
	file := recovery.Rotated{Name: stem + short, Age: p.age, Sum: format.Hash(hash.Sum(nil))}
	label, sum, found := read(path, p.home)
	if !found || sum != file.Sum {
		return errors.Join(errors.New("the file does not read back as it was written"), os.Remove(path))
	}
	if isWhole {
		file.Name = stem + whole
		if err = wholefile.RenameIfFree(path, filepath.Join(p.Folder, file.Name)); err == nil {
			err = os.RemoveAll(path) // It may have made a link.
		}
	}
	if err = errors.Join(err, wholefile.SyncDir(p.Folder)); err == nil {
		p.Files, p.size = append(p.Files, file), size
		if isWhole {
			p.Latest, p.LatestSize, p.Frontier = file.Name, size, label.Frontier
		}
	}
	return err
}
