package checksum

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"math/bits"
	"slices"
)

// A CRC is linear, so the difference between the stored sum and the computed one depends only on the damage. Run
// backwards, it shrinks to one byte at the place where a single byte is wrong. Wider damage can look like that, once in
// 16 million times for each byte of the data. So whatever is mended must pass another check too.

// rowOf finds a row of the CRC's table by its first byte, which no two rows share.
var rowOf = func() (rows [256]byte) {
	for i, row := range castagnoli {
		rows[row>>24] = byte(i)
	}
	return rows
}()

// stepBack undoes what a zero byte does to the CRC's register.
func stepBack(register uint32) uint32 {
	row := rowOf[register>>24]
	return (register^castagnoli[row])<<8 | uint32(row)
}

// Mendings returns each way in which one other byte makes some data end in its checksum, those that change fewest bits first.
func Mendings(stored []byte) (all [][]byte) {
	end := len(stored) - Size
	if end < 0 {
		return nil
	}
	type flaw struct {
		at   int
		bits uint32
	}
	var flaws []flaw
	difference := crc32.Checksum(stored[:end], castagnoli) ^ binary.BigEndian.Uint32(stored[end:])
	for i := range Size {
		if wrong := bits.RotateLeft32(difference, 8*(i+1)); wrong != 0 && wrong <= 0xff {
			flaws = append(flaws, flaw{end + i, wrong})
		}
	}
	for at := end - 1; at >= 0 && difference != 0; at-- {
		if difference = stepBack(difference); difference <= 0xff {
			flaws = append(flaws, flaw{at, difference})
		}
	}
	slices.SortStableFunc(flaws, func(a, b flaw) int { return cmp.Compare(bits.OnesCount32(a.bits), bits.OnesCount32(b.bits)) })
	for _, f := range flaws {
		mended := bytes.Clone(stored)
		mended[f.at] ^= byte(f.bits)
		all = append(all, mended)
	}
	return all
}

// OfKey returns that of the key under which an intact value was stored.
func OfKey(stored []byte) uint32 {
	end := len(stored) - Size
	register := ^binary.BigEndian.Uint32(stored[end:])
	for _, b := range slices.Backward(stored[:end]) {
		register = stepBack(register) ^ uint32(b)
	}
	return ^register
}
