package recovery_test

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"testing"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/recovery"
	"keystead.example/keystead/internal/vault/replica/replicatest"
)

func TestAFrontierAloneCoversNoCopy(t *testing.T) {
	_, d := replicatest.NewVault(t, 2)
	laptop, phone := d[0], d[1]
	laptop.ImportFiles(10)
	whole := laptop.Inventory()
	expect := func(when string, earlier recovery.Inventory, want recovery.Loss) {
		t.Helper()
		if got := phone.LostWith(earlier); got != want {
			t.Errorf("%s: %#v, not %#v", when, got, want)
		}
	}
	expect("without the edit", whole, recovery.Loss{Changes: true})
	laptop.TellWithoutChunks(phone)
	expect("without the attachments", whole, recovery.Loss{Parts: 10})
	short := phone.Inventory()
	expect("against a copy with the same gaps", short, recovery.Loss{})
	expect("against a label of 0.8.0 with the same gaps", recovery.Inventory{Frontier: short.Frontier, Gaps: short.Gaps}, recovery.Loss{})
	phone.TakeChunks(laptop.Readback.ChunkData(phone.Wanted.MissingChunks()[0]))
	expect("against a copy with more gaps", short, recovery.Loss{})
	expect("against a label of 0.8.0 with other gaps", recovery.Inventory{Frontier: short.Frontier, Gaps: short.Gaps}, recovery.Loss{Parts: 9})
	replicatest.Meet(laptop, phone)
	expect("with all", whole, recovery.Loss{})
	expect("against a copy with a parked edit", recovery.NewInventory(whole.Frontier, nil, []format.Hash{{1}}), recovery.Loss{Carried: 1})

	many := make([]format.Hash, format.MaxInventoried+1)
	for i := range many {
		many[i] = sha256.Sum256(fmt.Append(nil, i))
	}
	for name, staying := range map[string]recovery.Inventory{
		"has too many gaps to list": recovery.NewInventory(whole.Frontier, many, nil),
		"has a label of 0.8.0":      {Frontier: whole.Frontier},
	} {
		if lost := phone.Auditor.Lost(whole, staying); !lost.Unlisted {
			t.Errorf("a copy that %s stands in for a whole one: %#v", name, lost)
		}
	}
}

// household draws mishaps for some devices, and judges each step that destroys by the bytes on their disks. It purges nothing,
// so some value names every chunk that it has attached.
type household struct {
	*testing.T
	dice     *mathrand.Rand
	devices  []*replicatest.Device
	attached []format.Hash
	backups  []copyOfVault
}

type copyOfVault struct {
	inventory recovery.Inventory
	chunks    []format.Hash
}

// copyOf is what a backup of a device would hold.
func (h *household) copyOf(d *replicatest.Device) copyOfVault {
	d.Readback.Check(d.Readback.Stored())
	d.Step()
	return copyOfVault{d.Inventory(), slices.DeleteFunc(slices.Clone(h.attached), func(name format.Hash) bool {
		data, err := d.Disk.Get(kv.Chunks, name[:])
		return err != nil || sha256.Sum256(data) != name
	})}
}

func (c copyOfVault) hasAllOf(o copyOfVault) bool {
	return !slices.ContainsFunc(o.chunks, func(name format.Hash) bool { return !slices.Contains(c.chunks, name) })
}

func (h *household) attach(d *replicatest.Device) {
	data := fmt.Append(nil, "scan ", len(h.attached))
	file := records.File{Digest: sha256.Sum256(data), Size: 1, Chunks: []format.Hash{d.Wanted.PutChunk(data)}}
	h.attached = append(h.attached, file.Chunks...)
	d.Edit(func(s *records.State) (records.Draft, error) {
		return edit.Attach(s, d.World.Wall, rand.Reader, "passport", "scan", file)
	})
}

func (h *household) mishap() {
	i, j := h.dice.IntN(len(h.devices)), h.dice.IntN(len(h.devices))
	d, other := h.devices[i], h.devices[j]
	switch h.dice.IntN(13) {
	case 0, 1, 2:
		h.attach(d)
	case 3, 4:
		if d != other {
			d.TellWithoutChunks(other)
		}
	case 5:
		replicatest.Meet(d, other)
	case 6:
		if sound := h.copyOf(d).chunks; len(sound) > 0 {
			d.Rot(sound[h.dice.IntN(len(sound))])
		}
	case 7:
		d.Put(fmt.Sprint("login ", h.dice.Int()))
	case 8: // The owner gives the attachment up, if there is one.
		state, err := d.Records()
		d.World.OK(err)
		d.Inform(state)
		if draft, err := edit.Detach(state, d.World.Wall, rand.Reader, "passport", "scan"); err == nil {
			_, err = d.Save(draft)
			d.World.OK(err)
			d.Step()
		}
	case 9: // A device is lost.
		if d != other && h.dice.IntN(2) == 0 {
			d.Removes(other.ID())
			h.devices = slices.Delete(h.devices, j, j+1)
			replicatest.Meet(h.devices...)
		}
	case 10: // A checkpoint ends the wait for old versions that seem lost.
		d.Background.WriteCheckpoint()
		d.Step()
	default:
		h.backups = append(h.backups, h.copyOf(d))
	}
}

// checkFiles returns how many files could be replaced.
func (h *household) checkFiles() (replaced int) {
	for _, d := range h.devices {
		own := h.copyOf(d)
		for i, file := range h.backups {
			if !d.LostWith(file.inventory).IsNone() {
				continue
			}
			if replaced++; !own.hasAllOf(file) {
				h.Fatalf("%s would replace backup %d, which has a chunk that it lacks", d.Self().Name, i)
			}
			for j, later := range h.backups[i:] {
				if d.Auditor.Supersedes(own.inventory, later.inventory, file.inventory) && !later.hasAllOf(file) {
					h.Fatalf("%s would delete backup %d, which has a chunk that backup %d lacks", d.Self().Name, i, i+j)
				}
			}
		}
	}
	return replaced
}

// checkRetiring has one device leave beside another, while any third is away. It reports whether that ended with a chunk lost to both.
func (h *household) checkRetiring() (withGaps bool) {
	if len(h.devices) < 2 {
		return false
	}
	leaver, heir := h.devices[0], h.devices[1]
	h.attach(leaver) // With a checkpoint, that ends the doubt about a lost attachment.
	replicatest.Meet(leaver, heir)
	leaver.Background.WriteCheckpoint()
	leaver.Step()
	replicatest.Meet(leaver, heir)
	heir.TellWithoutChunks(leaver) // Only that letter says which chunks the heir lacks.
	going, staying := h.copyOf(leaver), h.copyOf(heir)
	if leaver.AskToRetire() != nil {
		return false
	}
	leaver.Step()
	leaver.TellWithoutChunks(heir)
	switch refusal := heir.CannotTakeOver(heir.Roster().Get(leaver.ID())); {
	case refusal == nil && !staying.hasAllOf(going):
		h.Fatal("the heir would sign, and lacks a chunk of the leaver's")
	case refusal != nil && staying.hasAllOf(going) && len(heir.Reporter.Lacks()) == 0:
		h.Fatalf("the heir has all, and does not sign: %v", refusal)
	}
	return len(heir.Wanted.MissingChunks()) > 0
}

func TestNoStepDestroysTheLastCopyOfAChunk(t *testing.T) {
	replaced, retiredWithGaps := 0, 0
	for seed := range uint64(150) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			h := household{T: t, dice: mathrand.New(mathrand.NewPCG(seed, 0))}
			_, h.devices = replicatest.NewVault(t, 1+int(seed%3))
			h.devices[0].Put("passport")
			replicatest.Meet(h.devices...)
			for range 25 {
				h.mishap()
				replaced += h.checkFiles()
			}
			if h.checkRetiring() {
				retiredWithGaps++
			}
		})
	}
	if replaced == 0 || retiredWithGaps == 0 {
		t.Errorf("%d files could be replaced, and %d devices retired beside a lost chunk", replaced, retiredWithGaps)
	}
}
