package wire

import (
	"net/url"
	"testing"
)

func FuzzTunnel(f *testing.F) {
	for _, query := range []string{"", "tunnel", "tunnel=02", "a=b&" + Tunnel{TargetOf(Mailbox, Key{7}), TokenID("t")}.Query()} {
		f.Add(query)
	}
	f.Fuzz(func(t *testing.T, text string) {
		query, _ := url.ParseQuery(text)
		tunnel, asked := ParseTunnel(query)
		written, _ := url.ParseQuery(tunnel.Query())
		if again, _ := ParseTunnel(written); again != tunnel || !asked && tunnel != (Tunnel{}) {
			t.Errorf("%q is %v, and then %v", text, tunnel, again)
		}
	})
}
