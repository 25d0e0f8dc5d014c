package seed

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"os"

	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/lab/memdisk"
)

// heldInMemory is how much of a vault is kept in memory while it is seeded. Most vaults never need a file.
const heldInMemory = 8 << 20

// pool holds the values on all of a vault's disks, each once, however many devices have it.
type pool struct {
	dir    string // for the file
	values map[[sha256.Size]byte]value
	held   int
	file   *os.File
	end    int64
}

// value is either data, or a part of the pool's file.
type value struct {
	data []byte
	at   int64
	size int
}

func (p *pool) put(data []byte) (id [sha256.Size]byte, err error) {
	id = sha256.Sum256(data)
	if _, known := p.values[id]; known {
		return id, nil
	}
	if p.held+len(data) <= heldInMemory {
		p.values[id], p.held = value{data: bytes.Clone(data), size: len(data)}, p.held+len(data)
		return id, nil
	}
	if p.file == nil {
		if err := os.MkdirAll(p.dir, 0o700); err != nil {
			return id, err
		}
		if p.file, err = os.CreateTemp(p.dir, "seeding-"); err != nil {
			return id, err
		}
	}
	p.values[id] = value{at: p.end, size: len(data)}
	p.end += int64(len(data))
	_, err = p.file.Write(data)
	return id, err
}

func (p *pool) get(id []byte) ([]byte, error) {
	v := p.values[[sha256.Size]byte(id)]
	if v.data != nil {
		return bytes.Clone(v.data), nil
	}
	data := make([]byte, v.size)
	_, err := p.file.ReadAt(data, v.at)
	return data, err
}

func (p *pool) close() error {
	if p.file == nil {
		return nil
	}
	return errors.Join(p.file.Close(), os.Remove(p.file.Name()))
}

// disk is a kv.Disk whose tables hold only the IDs of values in the pool.
type disk struct {
	ids  memdisk.Tables
	pool *pool
}

func (d *disk) apply(writes []kv.Write) error {
	for _, w := range writes {
		if w.Value != nil {
			id, err := d.pool.put(w.Value)
			if err != nil {
				return err
			}
			w.Value = id[:]
		}
		d.ids.Apply(w)
	}
	return nil
}

func (d *disk) Get(t kv.Table, key []byte) ([]byte, error) {
	id, err := d.ids.Get(t, key)
	if id == nil {
		return nil, err
	}
	return d.pool.get(id)
}

func (d *disk) Scan(t kv.Table, visit func(key, value []byte) error) error {
	return d.ids.Scan(t, func(key, id []byte) error {
		data, err := d.pool.get(id)
		if err != nil {
			return err
		}
		return visit(key, data)
	})
}

func (d *disk) Sizes(t kv.Table, visit func(key []byte, size int)) error {
	return d.ids.Scan(t, func(key, id []byte) error {
		visit(key, d.pool.values[[sha256.Size]byte(id)].size)
		return nil
	})
}
