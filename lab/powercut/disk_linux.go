package main

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"sync/atomic"
)

var errCut = errors.New("the power was cut")

const (
	sectorSize, blockSize = 512, 4096
	commitBlock           = "\xc0\x3b\x39\x98\x00\x00\x00\x02"
)

// disk is a drive with a volatile cache, served to the emulator as a network block device.
// Of what was written since the last flush, a cut keeps any sectors.
type disk struct {
	file    *os.File
	off     func()
	left    atomic.Int64 // writes and flushes until the cut, if positive
	pending []write
	err     error
}

type write struct {
	at            int64
	before, after []byte
}

func openDisk(path string, off func()) (*disk, error) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	return &disk{file: file, off: off}, err
}

func (d *disk) cutAfter(requests int) { d.left.Store(int64(requests)) }

// serve speaks NBD, with its old handshake, until the cut. The request that meets the cut
// is never answered.
func (d *disk) serve(conn io.ReadWriter) {
	const (
		greetingMagic, replyMagic = 0x420281861253, 0x67446698
		hasFlags, takesFlush      = 1, 4
		cmdRead, cmdWrite         = 0, 1
		cmdLeave, cmdFlush        = 2, 3
	)
	size, err := d.file.Seek(0, io.SeekEnd)
	if d.err = err; err != nil {
		return
	}
	out := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte("NBDMAGIC"), greetingMagic), uint64(size))
	out = append(binary.BigEndian.AppendUint32(out, hasFlags|takesFlush), make([]byte, 124)...)
	for d.err == nil {
		var r struct {
			Magic       uint32
			Flags, Type uint16
			Handle      uint64
			At          int64
			Length      uint32
		}
		if _, err := conn.Write(out); err != nil || binary.Read(conn, binary.BigEndian, &r) != nil {
			return // The emulator is gone.
		}
		out = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(out[:0], replyMagic<<32), r.Handle)
		if r.Type != cmdRead && d.left.Add(-1) == 0 {
			d.off()
			return
		}
		held := make([]byte, r.Length)
		if _, d.err = d.file.ReadAt(held, r.At); d.err != nil {
			return
		}
		switch r.Type {
		case cmdRead:
			out = append(out, held...)
		case cmdWrite:
			data := make([]byte, r.Length)
			if _, err := io.ReadFull(conn, data); err != nil {
				return
			}
			d.pending = append(d.pending, write{r.At, held, data})
			_, d.err = d.file.WriteAt(data, r.At)
		case cmdFlush:
			d.pending = nil
		case cmdLeave:
			return
		default:
			d.err = fmt.Errorf("the disk got command %d", r.Type)
		}
	}
}

// close takes back the unflushed writes, and makes each of their sectors again with
// the chance survive. It must follow the end of serve.
func (d *disk) close(random *rand.Rand, survive float64) error {
	put := func(data []byte, at int64) {
		_, err := d.file.WriteAt(data, at)
		d.err = errors.Join(d.err, err)
	}
	for i := len(d.pending) - 1; i >= 0; i-- {
		put(d.pending[i].before, d.pending[i].at)
	}
	for _, w := range d.pending {
		for from := 0; from < len(w.after); {
			size := sectorSize
			// Linux 6.1 does not mount ext4 with a torn superblock or a torn commit block in its journal.
			if w.at+int64(from) < blockSize || bytes.HasPrefix(w.after[from:], []byte(commitBlock)) {
				size = min(blockSize, len(w.after)-from)
			}
			if random.Float64() < survive {
				put(w.after[from:from+size], w.at+int64(from))
			}
			from += size
		}
	}
	return errors.Join(d.err, d.file.Close())
}
