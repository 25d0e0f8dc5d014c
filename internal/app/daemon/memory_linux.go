package daemon

import (
	"fmt"
	"os"
)

// residentBytes returns zero if the system does not say.
func residentBytes() uint64 {
	var mapped, resident uint64
	statm, _ := os.ReadFile("/proc/self/statm")
	_, _ = fmt.Sscan(string(statm), &mapped, &resident)
	return resident * uint64(os.Getpagesize())
}
