package storm

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime/debug"
	"time"

	"keystead.example/keystead/lab/light"
)

func (o *options) runDir() string  { return filepath.Join(o.Dir, "run") }
func (o *options) seedDir() string { return filepath.Join(o.Dir, "seeded") }

// contents says what the seeded store holds. It serves any run with no more vaults of either kind.
type contents struct {
	Seed             int64
	Vaults, Standing int
	At               time.Time
}

// seededFor is well within the week after which deposits expire.
const seededFor = 3 * 24 * time.Hour

// seed fills the store, unless an earlier run has.
func (o *options) seed(ctx context.Context, f *light.Fleet, log io.Writer) error {
	var has contents
	label := filepath.Join(o.Dir, "seeded.json")
	if text, err := os.ReadFile(label); err != nil || json.Unmarshal(text, &has) != nil || has.Seed != o.Seed || time.Since(has.At) > seededFor {
		has = contents{}
	}
	if has.Vaults >= f.Light.Vaults && has.Standing >= f.Light.StandingVaults {
		return nil
	}
	all := *f.Workload
	all.Light.Vaults, all.Light.StandingVaults = max(has.Vaults, all.Light.Vaults), max(has.Standing, all.Light.StandingVaults)
	plan, err := all.Plan()
	if err != nil {
		return err
	}
	seeded := *f
	seeded.Plan = plan
	fmt.Fprintf(log, "filling a store for %d vaults\n", all.Light.All())
	defer debug.FreeOSMemory()
	defer debug.SetGCPercent(debug.SetGCPercent(400))
	if err := errors.Join(os.RemoveAll(label), os.RemoveAll(o.seedDir())); err != nil {
		return err
	}
	if err := seeded.Seed(ctx, realMailbox(f), o.seedDir(), keyOf(f)); err != nil {
		return err
	}
	text, err := json.Marshal(contents{o.Seed, all.Light.Vaults, all.Light.StandingVaults, time.Now()})
	return errors.Join(err, os.WriteFile(label, text, 0o600))
}

// copyStore makes the folder for one run. Tables never change, so they are only linked.
func (o *options) copyStore(f *light.Fleet) error {
	if err := os.RemoveAll(o.runDir()); err != nil {
		return err
	}
	err := fs.WalkDir(os.DirFS(o.seedDir()), ".", func(name string, e fs.DirEntry, err error) error {
		from, to := filepath.Join(o.seedDir(), name), filepath.Join(o.runDir(), name)
		switch {
		case err != nil:
			return err
		case e.IsDir():
			return os.MkdirAll(to, 0o700)
		case filepath.Ext(name) == ".sst":
			return os.Link(from, to)
		}
		data, err := os.ReadFile(from)
		return errors.Join(err, os.WriteFile(to, data, 0o600))
	})
	return errors.Join(err, f.SeedTickets(realMailbox(f), o.runDir()))
}

// chill takes the run's store out of the system's memory.
func (o *options) chill() error {
	return filepath.WalkDir(o.runDir(), func(name string, e fs.DirEntry, err error) error {
		if err != nil || e.IsDir() {
			return err
		}
		return uncache(name)
	})
}
