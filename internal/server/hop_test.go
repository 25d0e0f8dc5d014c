package server

import "testing"

func FuzzHop(f *testing.F) {
	f.Add("[2001:db8::1]:443")
	f.Add("192.0.2.1:80")
	f.Fuzz(func(t *testing.T, hop string) {
		if addr, err := parseHop(hop); (err == nil) != addr.IsValid() {
			t.Fatalf("got %v, %v", addr, err)
		}
	})
}
