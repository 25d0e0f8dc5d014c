package transport

import (
	"strings"
	"testing"
)

func FuzzProxySetting(f *testing.F) {
	f.Add("ann:hush@proxy.invalid:3128")
	f.Add("https://ann:hush/@proxy.invalid")
	f.Fuzz(func(t *testing.T, setting string) {
		proxy, err := parseProxy(setting)
		if err != nil && strings.Contains(err.Error(), "hush") {
			t.Fatalf("the error quotes the setting: %v", err)
		}
		if err == nil && (proxy.Hostname() == "" || strings.ContainsAny(proxy.Host, "\r\n")) {
			t.Fatalf("the proxy's host is %q", proxy.Host)
		}
	})
}
