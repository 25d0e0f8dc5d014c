package udpport

import (
	"math"
	"math/rand/v2"
	"slices"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"keystead.example/keystead/internal/proto/datagram"
)

// Of every eight queues, so many are for asks and for urgent requests, and the rest for all else. When more come than can be read, the kinds are read
// in that proportion. An owner waits for an urgent request, and a lease outlasts two lost asks. See journal/idle-devices-in-a-crowd.md.
const askEighths, urgentEighths = 3, 4

// steer has the kernel pick one of n sockets: by a datagram's kind, and then by a keyed hash of the source's IPv4 address or IPv6 /64.
func steer(fd, n int) error {
	asks, urgent := n*askEighths/8, n*urgentEighths/8
	program, err := bpf.Assemble(slices.Concat(
		hashSource(),
		[]bpf.Instruction{
			bpf.LoadAbsolute{Off: 0, Size: 1},
			bpf.JumpIf{Cond: bpf.JumpEqual, Val: uint32(datagram.TypeFromGateway), SkipFalse: 1},
			bpf.LoadAbsolute{Off: uint32(datagram.TagOverhead), Size: 1}, // One that is too short for this goes to the first.
		},
		only(datagram.TypeUp, pick(0, asks)),
		only(datagram.TypeUrgent, pick(asks, urgent)),
		pick(asks+urgent, n-asks-urgent),
	))
	if err != nil {
		return err
	}
	var code []unix.SockFilter
	for _, i := range program {
		code = append(code, unix.SockFilter{Code: i.Op, Jt: i.Jt, Jf: i.Jf, K: i.K})
	}
	return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF, &unix.SockFprog{Len: uint16(len(code)), Filter: &code[0]})
}

// hashSource leaves 16 bits in X.
func hashSource() []bpf.Instruction {
	const ipHeader = 0xfff00000 // SKF_NET_OFF
	return []bpf.Instruction{
		bpf.LoadAbsolute{Off: ipHeader, Size: 1},
		bpf.JumpIf{Cond: bpf.JumpGreaterOrEqual, Val: 6 << 4, SkipTrue: 4},
		// IPv4. Loopback stands for many devices, so it gets no valid socket, and the kernel goes by port too.
		bpf.LoadAbsolute{Off: ipHeader + 12, Size: 4},
		bpf.JumpIf{Cond: bpf.JumpEqual, Val: 127<<24 | 1, SkipTrue: 1},
		bpf.Jump{Skip: 6},
		bpf.RetConstant{Val: math.MaxUint32},
		// IPv6.
		bpf.LoadAbsolute{Off: ipHeader + 8, Size: 4},
		bpf.ALUOpConstant{Op: bpf.ALUOpMul, Val: rand.Uint32() | 1},
		bpf.TAX{},
		bpf.LoadAbsolute{Off: ipHeader + 12, Size: 4},
		bpf.ALUOpX{Op: bpf.ALUOpAdd},
		// Both: the high bits of a product.
		bpf.ALUOpConstant{Op: bpf.ALUOpMul, Val: rand.Uint32() | 1},
		bpf.ALUOpConstant{Op: bpf.ALUOpShiftRight, Val: 16},
		bpf.TAX{},
	}
}

// only skips some steps unless A holds a type.
func only(t datagram.Type, steps []bpf.Instruction) []bpf.Instruction {
	return append([]bpf.Instruction{bpf.JumpIf{Cond: bpf.JumpEqual, Val: uint32(t), SkipFalse: uint8(len(steps))}}, steps...)
}

// pick ends with one of so many sockets, by X. With none it takes the first of the next kind's.
func pick(first, count int) []bpf.Instruction {
	return []bpf.Instruction{
		bpf.TXA{},
		bpf.ALUOpConstant{Op: bpf.ALUOpMul, Val: uint32(count)},
		bpf.ALUOpConstant{Op: bpf.ALUOpShiftRight, Val: 16},
		bpf.ALUOpConstant{Op: bpf.ALUOpAdd, Val: uint32(first)},
		bpf.RetA{},
	}
}
