// Package gauge measures a device's link and the transfers on it.
//
// A late answer shows little: its sender may be far away, busy, or waiting for a disk. So the package keeps the least
// time that an answer has taken and the rate at which bytes were delivered, and sees a queue only where round trips
// have grown. It has no clock and sends nothing. All times are on a clock that never goes back, and is above zero.
package gauge

import "time"

// Life is how long a measure holds, since the device may be on another network by then.
const Life = time.Minute

func within(now, at, while time.Duration) bool { return at != 0 && now-at < while }

// timeFor returns how long some bytes take at so many a second.
func timeFor(size, rate int) time.Duration {
	return time.Duration(size) * time.Second / time.Duration(rate)
}

// scale returns size * by / over, which would overflow an int of 32 bits.
func scale[T int | time.Duration](size int, by, over T) int {
	return int(min(int64(size)*int64(by)/int64(over), 1<<30))
}
