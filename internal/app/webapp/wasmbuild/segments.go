package wasmbuild

import (
	"encoding/binary"
	"errors"
	"slices"
)

// From the binary format of WebAssembly.
const (
	header                        = "\x00asm\x01\x00\x00\x00"
	dataSection, dataCountSection = 11, 12
	// A segment's address stands between these: in memory 0, at a constant.
	beforeAddress, afterAddress = "\x00\x41", "\x0b"
)

// maxAddress is several times what the device needs.
const maxAddress = 64 << 20

var errModule = errors.New("the program is not laid out as Go's linker does it")

// joinSegments returns a module whose memory starts the same, from one segment of data. The linker cuts out runs of zeros, up to
// the limit of 100,000 segments. Their addresses compress worse than the zeros, and Firefox is slow to read them (journal/the-web-apps-speed.md).
func joinSegments(module []byte) ([]byte, error) {
	in := cursor{rest: module}
	in.expect(header)
	joined := []byte(header)
	for len(in.rest) > 0 && !in.failed {
		id := in.number()
		section := in.take(in.number())
		if id == dataSection {
			memory, ok := memoryOf(section)
			in.failed = in.failed || !ok
			section = slices.Concat([]byte("\x01"+beforeAddress+"\x00"+afterAddress), binary.AppendUvarint(nil, uint64(len(memory))), memory)
		}
		in.failed = in.failed || id >= dataCountSection // Only with that may code name a segment.
		joined = append(binary.AppendUvarint(append(joined, byte(id)), uint64(len(section))), section...)
	}
	if in.failed {
		return nil, errModule
	}
	return joined, nil
}

// memoryOf returns what a section of data puts in memory, from address 0.
func memoryOf(section []byte) (memory []byte, ok bool) {
	in := cursor{rest: section}
	for count := in.number(); count > 0; count-- {
		in.expect(beforeAddress)
		address := in.number() // It is signed, and one that is not negative reads the same.
		in.expect(afterAddress)
		data := in.take(in.number())
		if in.failed || address > maxAddress {
			return nil, false
		}
		memory = append(memory, make([]byte, max(int(address)+len(data)-len(memory), 0))...)
		copy(memory[address:], data)
	}
	return memory, !in.failed && len(in.rest) == 0
}

type cursor struct {
	rest   []byte
	failed bool
}

func (c *cursor) take(size uint64) (taken []byte) {
	if c.failed = c.failed || size > uint64(len(c.rest)); !c.failed {
		taken, c.rest = c.rest[:size], c.rest[size:]
	}
	return taken
}

func (c *cursor) number() uint64 {
	n, size := binary.Uvarint(c.rest)
	c.failed = c.failed || size <= 0
	c.take(uint64(max(size, 0)))
	return n
}

func (c *cursor) expect(text string) {
	if string(c.take(uint64(len(text)))) != text {
		c.failed = true
	}
}
