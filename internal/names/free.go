package names

import (
	"strconv"
	"strings"
)

// Free returns the first of name-2, name-3 and so on that is not taken. It shortens the name to keep within limit bytes.
func Free(name string, limit int, taken func(string) bool) string {
	for n := 2; ; n++ {
		ending := "-" + strconv.Itoa(n)
		if free := strings.ToValidUTF8(name[:min(len(name), limit-len(ending))], "") + ending; !taken(free) {
			return free
		}
	}
}
