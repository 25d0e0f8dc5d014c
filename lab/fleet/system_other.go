//go:build !linux

package fleet

import (
	"net"
	"time"

	"keystead.example/keystead/lab/record"
)

// Elsewhere than on Linux, runs use one loopback address and measure no resources.

const manyLoopbacks = false

func loopback() string                  { return "127.0.0.1" }
func dialer(string, int) *net.Dialer    { return &net.Dialer{KeepAlive: -1} }
func measureMachine(string) resources   { return unlimited }
func measureProcess(int) *record.Usage  { return nil }
func measureCPU() (idle, total float64) { return 0, 0 }

func readCounters() counters { return counters{} }

func queuedTime(int) time.Duration { return 0 }

func threadTime() time.Duration { return 0 }
