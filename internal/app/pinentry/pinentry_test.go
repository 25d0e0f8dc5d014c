package pinentry

import (
	"bufio"
	"strings"
	"testing"
)

func FuzzReadReply(f *testing.F) {
	for _, seed := range []string{"OK\n", "S PIN_REPEATED\n# note\nD a%25\nD %0A\nOK\n", "ERR 83886179 Operation cancelled\n", "D %zz\nOK\n"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if data, err := readReply(bufio.NewReader(strings.NewReader(text))); err != nil && data != nil || len(data) > len(text) {
			t.Errorf("got %q and %v", data, err)
		}
		// A site's text cannot become a command of its own.
		line := command("D", text)
		data, err := readReply(bufio.NewReader(strings.NewReader(line + "\nOK\n")))
		if err != nil || len(line) > 990 || strings.ContainsAny(line, "\r\n\x00") || len(text) < maxText/3 && string(data) != string([]rune(text)) {
			t.Errorf("%q came back as %q: %v", line, data, err)
		}
	})
}
