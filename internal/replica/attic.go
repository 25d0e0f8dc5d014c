package replica

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"time"

	"keystead.example/keystead/internal/crypt"
	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/kv"
)

// Whatever is erased first goes to the attic: files that only the paper key opens, kept for AtticFor. So a
// thief's purge can be undone. Attachments stay where they are meanwhile, since their keys go to the attic.

// AtticFor is how long erased history can be brought back with the paper key.
const AtticFor = 30 * day

// AtticFile is one erasure, sealed. It must be durable before the writes that it came with.
type AtticFile struct {
	Name string // its time, a hyphen, and part of its hash
	Data []byte
}

const atticTime = "20060102T150405Z"

var (
	atticKey = []byte("attic")
	// finalKey holds the log's position when the owner last made purges final.
	finalKey = []byte("final")
	// atticKeys describe files that a backup does not hold, and so stay out of it.
	atticKeys = [][]byte{atticKey, finalKey}
)

// atticEntry is what the store remembers of an AtticFile.
type atticEntry struct {
	_           struct{} `cbor:",toarray"`
	Name        string
	Age         int64
	Attachments []format.Hash
}

// erasure gathers what one transaction erases.
type erasure struct {
	parts       [][]kv.Write
	size        int // of the last part
	attachments []format.Hash
}

func (e *erasure) add(t kv.Table, key, value []byte) {
	const partSize, overhead = 1 << 20, 64
	if e.parts == nil || e.size > partSize {
		e.parts, e.size = append(e.parts, nil), 0
	}
	last := &e.parts[len(e.parts)-1]
	*last, e.size = append(*last, kv.Write{Table: t, Key: key, Value: value}), e.size+len(value)+overhead
}

func (r *Replica) erase(e *erasure, t kv.Table, key []byte) {
	e.add(t, key, r.get(t, key))
	r.put(t, key, nil)
}

func atticContext(vault format.Hash) format.Hash { return format.Sum("attic", vault[:]) }

func (r *Replica) storeInAttic(e *erasure) {
	if e.parts == nil {
		return
	}
	var sealed [][]byte
	for _, part := range e.parts {
		data, err := r.cfg.Seal(r.roster.Paper.Identity, atticContext(r.self.Vault), format.Encode(part))
		r.fail(err)
		sealed = append(sealed, data)
	}
	file := AtticFile{Data: append([]byte{format.Version}, format.Encode(sealed)...)}
	file.Name = fmt.Sprintf("%s-%.16s", time.UnixMilli(r.wall).UTC().Format(atticTime), format.Sum("attic file", file.Data))
	r.out.Attic = append(r.out.Attic, file)
	r.attic = append(r.attic, atticEntry{Name: file.Name, Age: r.state.Age, Attachments: e.attachments})
	r.put(kv.Meta, atticKey, format.Encode(r.attic))
}

// openAttic returns what an AtticFile holds.
func openAttic(vault format.Hash, paper *crypt.Author, data []byte) (erased []kv.Write, err error) {
	if len(data) == 0 || data[0] != format.Version {
		return nil, format.ErrMalformed
	}
	var sealed [][]byte
	if err := format.Decode(data[1:], &sealed); err != nil {
		return nil, err
	}
	for _, data := range sealed {
		var part []kv.Write
		if data, err = paper.Open(atticContext(vault), data); err == nil {
			err = format.Decode(data, &part)
		}
		if err != nil {
			return nil, err
		}
		erased = append(erased, part...)
	}
	return erased, nil
}

func (r *Replica) loadAttic() error {
	if r.backup {
		for _, key := range atticKeys {
			r.put(kv.Meta, key, nil) // Backups of the second release have them.
		}
		return nil
	}
	data, err := r.cfg.Disk.Get(kv.Meta, atticKey)
	if data != nil && format.DecodeLong(data, &r.attic) != nil {
		return kv.ErrDamaged
	}
	return err
}

// KeepsInAttic reports whether an AtticFile is still to be kept. One that the store has no
// note of, as after a crash or a restore, goes by the time in its name.
func (r *Replica) KeepsInAttic(name string) bool {
	stamp, _, _ := strings.Cut(name, "-")
	made, err := time.Parse(atticTime, stamp)
	recent := err != nil || time.UnixMilli(r.wall).Sub(made).Abs() < AtticFor
	return recent || slices.ContainsFunc(r.attic, func(e atticEntry) bool { return e.Name == name })
}

// AtticLasts returns how much longer the attic will hold anything, or 0 if it is empty.
func (r *Replica) AtticLasts() time.Duration {
	if len(r.attic) == 0 {
		return 0
	}
	return max(AtticFor-r.ageOf(r.attic[len(r.attic)-1].Age), time.Minute)
}

// EmptyAttic makes all purges so far final on this device, also those whose history it has yet to erase.
func (r *Replica) EmptyAttic() {
	r.dropFromAttic(len(r.attic))
	r.put(kv.Meta, finalKey, posKey(r.state.Pos))
}

// isFinal returns the test of whether what is stored at a position must not go to the attic.
func (r *Replica) isFinal() func(pos uint64) bool {
	upTo, ok := r.pending[cell{kv.Meta, string(finalKey)}]
	if !ok {
		var err error
		upTo, err = r.cfg.Disk.Get(kv.Meta, finalKey)
		r.fail(err)
	}
	return func(pos uint64) bool { return bytes.Compare(posKey(pos), upTo) <= 0 }
}

func (r *Replica) expireAttic() {
	expired := 0
	for expired < len(r.attic) && r.ageOf(r.attic[expired].Age) >= AtticFor {
		expired++
	}
	r.dropFromAttic(expired)
	r.waiting = r.waiting || len(r.attic) > 0
}

func (r *Replica) dropFromAttic(oldest int) {
	if oldest == 0 {
		return
	}
	for _, e := range r.attic[:oldest] {
		r.out.Expired = append(r.out.Expired, e.Name)
		r.out.Scrub = r.out.Scrub || e.Attachments != nil
	}
	r.attic, r.out.StatusChanged = r.attic[oldest:], true
	r.put(kv.Meta, atticKey, format.Encode(r.attic))
	r.dropChunks()
}
