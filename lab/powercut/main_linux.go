// Command powercut runs keystead and keystead-server in an emulated machine, cuts its
// power at seeded moments, and checks after each reboot that nothing acknowledged is lost.
// The same program is the machine's init.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server"
)

// cutsPerDisk keeps a vault small enough to be read whole after every reboot.
const cutsPerDisk = 10

func main() {
	if os.Args[0] == "/init" {
		log.Fatal(serveGuest())
	}
	bin := flag.String("bin", "bin", "`folder` with keystead and keystead-server, built without cgo")
	kernel := flag.String("kernel", "/", "`folder` in which a Debian kernel is installed or unpacked")
	first := flag.Uint64("seed", 1, "seed of the first disk")
	disks := flag.Uint64("disks", 3, fmt.Sprint("how many disks to cut the power to, ", cutsPerDisk, " times each"))
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	failed := 0
	for seed := *first; seed < *first+*disks && ctx.Err() == nil; seed++ {
		dir, err := os.MkdirTemp("", "powercut")
		if err == nil {
			err = series(ctx, dir, *bin, *kernel, seed)
		}
		if err == nil || ctx.Err() != nil {
			err = os.RemoveAll(dir)
		}
		if err != nil {
			fmt.Printf("seed %d FAILED; its disk and console are in %s\n%v\n", seed, dir, err)
			failed++
		}
	}
	if stop(); failed > 0 {
		os.Exit(1)
	}
}

// world is what outlives a cut: the disk, and the record of what was acknowledged.
type world struct {
	dir    string
	vault  *vault
	spares spares
	mail   mail
}

func series(ctx context.Context, dir, bin, kernel string, seed uint64) error {
	root := filepath.Join(dir, "root")
	var list [2]wire.Server
	for i, role := range []string{"relay", "mailbox"} {
		key, err := server.LoadKey(filepath.Join(root, role))
		if err != nil {
			return err
		}
		list[i] = wire.Server{Addr: fmt.Sprint("127.0.0.1:", relayPort+i), Key: wire.Key(key[32:]), Operator: role}
	}
	v, err := newVault(dir, root, &serverlist.List{Serial: 1, Relays: list[:1], Mailboxes: list[1:]})
	if err != nil {
		return err
	}
	// A mailbox takes no new boxes with under 1 GiB free. The file is sparse.
	mkfs := exec.Command("mkfs.ext4", "-q", "-N", "4096", "-E", "lazy_itable_init=0", "-d", root, filepath.Join(dir, "disk"), "4G")
	if out, err := mkfs.CombinedOutput(); err != nil {
		return fmt.Errorf("mkfs.ext4: %w: %s", err, out)
	}
	if err := prepareBoot(dir, bin, kernel); err != nil {
		return err
	}
	w, random := &world{dir: dir, vault: v, mail: mail{key: list[1].Key}}, rand.New(rand.NewPCG(seed, 0))
	for n := 1; n <= cutsPerDisk; n++ {
		p := drawPlan(random)
		if err := w.round(ctx, p); err != nil {
			return fmt.Errorf("in the boot after %d cuts: %w", n-1, err)
		}
		fmt.Printf("seed %d cut %d: %+v\n", seed, n, p)
	}
	if err := w.round(ctx, plan{Load: "none", Survive: 1}); err != nil {
		return fmt.Errorf("in the last boot: %w", err)
	}
	fmt.Printf("seed %d ok: %s, %d spare devices, %d receipts\n", seed, w.vault, w.spares.made, w.mail.receipts())
	return nil
}

// plan is one life of the machine.
type plan struct {
	Load string
	// Requests is how many writes and flushes the disk serves after the load has started.
	Requests int
	// Survive is the chance that a sector written since the last flush is kept.
	Survive float64
	// Kills says that processes are killed at random too.
	Kills bool
	seed  uint64
}

func drawPlan(random *rand.Rand) plan {
	plans := []plan{
		{Load: "recovery", Requests: 100}, {Load: "init", Requests: 150}, {Load: "mailbox", Requests: 1500},
		{Load: "commands", Requests: 500}, {Load: "commands", Requests: 500, Kills: true},
		{Load: "daemon", Requests: 1000}, {Load: "daemon", Requests: 1000, Kills: true}, {Load: "everything", Requests: 1500},
	}
	p := plans[random.IntN(len(plans))]
	p.Requests, p.Survive, p.seed = 1+random.IntN(p.Requests), []float64{0, 0.5, 0.95, 1}[random.IntN(4)], random.Uint64()
	return p
}

func (w *world) round(ctx context.Context, p plan) (err error) {
	ctx, cancel := context.WithTimeoutCause(ctx, 5*time.Minute, errors.New("the machine hangs"))
	defer cancel()
	powered, off := context.WithCancelCause(ctx)
	defer off(nil)
	d, err := openDisk(filepath.Join(w.dir, "disk"), func() { off(errCut) })
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, d.close(rand.New(rand.NewPCG(p.seed, 0)), p.Survive)) }()
	if p.Load == "recovery" {
		d.cutAfter(p.Requests)
	}
	m, err := boot(powered, w.dir, d)
	if err == nil {
		defer m.kill()
		err = w.live(powered, m, d, p)
	}
	if errors.Is(err, errCut) {
		return nil
	}
	return err
}

// live checks what the last cut left, and then loads the machine until the next.
func (w *world) live(ctx context.Context, m *machine, d *disk, p plan) error {
	// The device goes first, before any server or peer can give back what it has lost.
	if err := errors.Join(w.vault.check(ctx, m), w.spares.check(ctx, m), m.startServers(ctx), w.mail.check(ctx, m, p.Load == "none")); err != nil {
		return verdict(err)
	}
	if p.Load == "none" {
		return w.vault.converge(ctx, m)
	}
	if p.Load != "recovery" {
		d.cutAfter(p.Requests)
	}
	spare, mail := w.spares.load, w.mail.load
	edit, peer, daemon, watch := w.vault.edit(p.Kills), w.vault.editOnPeer, w.vault.daemon(p.Kills), w.vault.watch(p.Kills)
	loads := map[string][]load{
		"recovery": {edit}, "init": {spare}, "mailbox": {mail, mail, mail}, "commands": {edit, peer, w.vault.sync},
		"daemon": {daemon, edit, peer, watch}, "everything": {daemon, edit, peer, watch, spare, mail},
	}[p.Load]
	group, ctx := errgroup.WithContext(ctx)
	errs := make([]error, len(loads))
	for i, load := range loads {
		group.Go(func() error {
			errs[i] = load(ctx, m, rand.New(rand.NewPCG(p.seed, uint64(i+1))))
			return errs[i]
		})
	}
	_ = group.Wait() // errs has them all.
	return verdict(errors.Join(errs...))
}

// verdict keeps a cut from hiding a fault that was found beside it.
func verdict(err error) error {
	joined, ok := err.(interface{ Unwrap() []error })
	if !ok {
		return err
	}
	var faults []error
	for _, e := range joined.Unwrap() {
		if !errors.Is(e, errCut) {
			faults = append(faults, e)
		}
	}
	if len(faults) == 0 {
		return err
	}
	return errors.Join(faults...)
}

func randomBytes(random *rand.Rand, limit int) []byte {
	data := make([]byte, 1+random.IntN(limit))
	for i := range data {
		data[i] = byte(random.Uint32())
	}
	return data
}

func pause(ctx context.Context, d time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return context.Cause(ctx)
}
