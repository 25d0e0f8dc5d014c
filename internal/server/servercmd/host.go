package servercmd

import (
	"os"
	"runtime/debug"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/spf13/pflag"

	"keystead.example/keystead/internal/proto/wire"
)

// plannedMemory is what each role's default limits need: a little under the capacity plan's machine, whose kernel keeps some.
var plannedMemory = map[wire.Role]float64{wire.Relay: 896 * mebibyte, wire.Mailbox: 3584 * mebibyte}

// heapShare leaves room for the kernel's sockets and for the store's cache, which the collector does not see.
const heapShare = 0.6

// fitHost lowers the limits on a host, or in a container, that has less memory than they were made for.
func (o *Options) fitHost(given *pflag.FlagSet) {
	memory, err := memlimit.FromSystem()
	if limit, noLimit := memlimit.FromCgroup(); noLimit == nil && (err != nil || limit < memory) {
		memory, err = limit, nil
	}
	if err != nil || !o.fit(memory, given.Changed) {
		return
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(int64(heapShare * float64(memory)))
	}
	o.Logger.Info("limits that were not given are lowered to fit this host", "memory", formatBytes(int64(memory)&^(mebibyte-1)))
}

// fit lowers in proportion each limit that takes memory, unless its flag was given. It reports whether the host is small.
// None is raised on a large host, which may have other work.
func (o *Options) fit(memory uint64, given func(flag string) bool) bool {
	share := float64(memory) / plannedMemory[o.Role]
	if share >= 1 {
		return false
	}
	l, m := &o.Limits, &o.Mailbox
	for flag, count := range map[string]*int{"max-connections": &l.Conns, "max-leases": &l.Leases, "max-handshakes": &l.Handshakes} {
		if !given(flag) {
			*count = max(int(share*float64(*count)), 2*connsToPair)
		}
	}
	for flag, size := range map[string]*int64{"max-memory": &l.Memory, "cache": &m.Cache, "wake-cache": &m.WakeCache} {
		if !given(flag) {
			*size = max(int64(share*float64(*size)), 8*mebibyte)
		}
	}
	return true
}
