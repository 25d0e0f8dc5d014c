package transport

import (
	"net/netip"
	"testing"

	"golang.org/x/net/dns/dnsmessage"
)

func FuzzLocalAnswer(f *testing.F) {
	record := func(name, ip string) dnsmessage.Resource {
		header := dnsmessage.ResourceHeader{Name: dnsmessage.MustNewName(name), Class: dnsmessage.ClassINET}
		return dnsmessage.Resource{Header: header, Body: &dnsmessage.AAAAResource{AAAA: netip.MustParseAddr(ip).As16()}}
	}
	answer, _ := (&dnsmessage.Message{Header: dnsmessage.Header{Response: true}, Answers: []dnsmessage.Resource{
		record("other.local.", "2001:db8::1"), record("NAS.local.", "fe80::2"), record("nas.local.", "2001:db8::2"),
	}}).Pack()
	if got := addrsIn(answer, "nas.local", ""); len(got) != 1 || got[0].String() != "2001:db8::2" {
		f.Fatal(got)
	}
	f.Add(answer)
	f.Fuzz(func(t *testing.T, packet []byte) {
		for _, ip := range addrsIn(packet, "nas.local", "eth") {
			if !ip.IsValid() || ip.Is6() && ip.IsLinkLocalUnicast() && ip.Zone() == "" {
				t.Fatalf("%v cannot be dialled", ip)
			}
		}
	})
}
