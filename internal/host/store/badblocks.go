package store

import (
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"

	"keystead.example/keystead/internal/host/storage"
)

const (
	// diskBlock is the most that one bad sector takes with it.
	diskBlock = 4096
	// mostBadBlocks tells rot from a disk that is failing as a whole.
	mostBadBlocks = 256
)

// patchyFile reads zeros for the blocks that the disk cannot read.
type patchyFile struct {
	from io.ReaderAt
	size int64
	bad  map[int64]bool
}

func (f *Folder) patchy(file *os.File) (*patchyFile, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	p := &patchyFile{from: file, size: info.Size(), bad: map[int64]bool{}}
	if f.reader != nil {
		p.from = f.reader(file)
	}
	return p, nil
}

func (p *patchyFile) ReadAt(data []byte, at int64) (done int, err error) {
	if done, err = p.from.ReadAt(data, at); !storage.IsDiskFault(err) {
		return done, err
	}
	for done < len(data) {
		from := at + int64(done)
		part := data[done:min(done+diskBlock-int(from%diskBlock), len(data))]
		if n, err := p.from.ReadAt(part, from); storage.IsDiskFault(err) && (len(p.bad) < mostBadBlocks || p.bad[from/diskBlock]) {
			p.bad[from/diskBlock] = true
			clear(part)
		} else if err != nil {
			return done + n, err
		}
		done += len(part)
	}
	return done, nil
}

// confirm fails if a block that was given up can be read after all. A fault that passes must cost nothing.
func (p *patchyFile) confirm() error {
	for block := range p.bad {
		if _, err := p.from.ReadAt(make([]byte, diskBlock), block*diskBlock); !storage.IsDiskFault(err) {
			return fmt.Errorf("the disk fails now and then: %w", syscall.EIO)
		}
	}
	return nil
}

// readPatchy returns what can be read of a file, and whether it has bad blocks.
func (f *Folder) readPatchy(name string) (data []byte, bad bool, err error) {
	file, err := os.Open(f.path(name))
	if err != nil {
		return nil, false, err
	}
	defer file.Close()
	p, err := f.patchy(file)
	if err != nil {
		return nil, false, err
	}
	data, err = io.ReadAll(io.NewSectionReader(p, 0, p.size))
	return data, len(p.bad) > 0, errors.Join(err, p.confirm())
}
