package testrun

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"
)

// InMemory reports whether a process has a text where it can write.
func InMemory(t testing.TB, pid int, text string) bool {
	t.Helper()
	memory, err := os.Open(fmt.Sprintf("/proc/%d/mem", pid))
	if os.IsPermission(err) {
		t.Skip("only root can read that process's memory")
	} else if err != nil {
		t.Fatal(err)
	}
	defer memory.Close()
	regions, err := os.ReadFile(fmt.Sprintf("/proc/%d/maps", pid))
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(regions)) {
		var start, end int64
		if _, err := fmt.Sscanf(line, "%x-%x rw", &start, &end); err != nil || end-start > 1<<28 { // or the race detector's shadow
			continue
		}
		if data, _ := io.ReadAll(io.NewSectionReader(memory, start, end-start)); bytes.Contains(data, []byte(text)) {
			return true
		}
	}
	return false
}
