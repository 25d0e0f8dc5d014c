package natlab

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"keystead.example/keystead/lab/rig"
)

const proxyAddr = "198.51.100.4"

// A kind of network is a router's rules.
type kind struct {
	name    string
	nat     string // how it translates IPv4; empty for public addresses
	forward string // what it lets out, besides replies
}

var (
	open           = kind{"open", "", "accept"}
	portRestricted = kind{"port-restricted", "masquerade", "iifname lan accept"}
	symmetric      = kind{"symmetric", "masquerade fully-random", "iifname lan accept"}
	tcp443         = kind{"tcp-443-only", "masquerade", "iifname lan tcp dport 443 accept"}
	proxyOnly      = kind{"proxy-only", "masquerade", "iifname lan ip daddr " + proxyAddr + " tcp dport 3128 accept"}
	firewalledV6   = kind{"ipv6-only", "", "iifname lan meta nfproto ipv6 accept"}
)

// internet is one host that routes between homes and runs the servers.
type internet struct {
	*host
	homes   int
	servers []*rig.Process
	list    string // the path of servers.json
}

func newInternet(t *testing.T) *internet {
	net := &internet{host: newHost(t)}
	net.route()
	net.sh("for i in 1 2 3 4; do ip addr add 198.51.100.$i/32 dev lo; ip addr add 2001:db8::$i/128 dev lo; done")
	return net
}

func (h *host) route() {
	h.set("ipv4/ip_forward", 1)
	h.set("ipv6/conf/all/forwarding", 1)
}

// serve starts a server and returns its line for the list.
func (net *internet) serve(role string, flags ...string) string {
	p := net.start(append([]string{"keystead-server", role, "--dir", fmt.Sprint("server", len(net.servers))}, flags...)...)
	net.servers = append(net.servers, p)
	entry, err := p.Line()
	net.check(err)
	return entry
}

func (net *internet) publish(relays, mailboxes string) {
	net.list = net.write("servers.json", fmt.Sprintf(`{"version":1,"relays":[%s],"mailboxes":[%s]}`, relays, mailboxes))
}

// serveAll starts two relays and a mailbox, at addresses numbered into pattern.
func (net *internet) serveAll(pattern string) *internet {
	at := func(role string, n int) string { return net.serve(role, "--listen", fmt.Sprintf(pattern, n)) }
	net.publish(at("relay", 1)+","+at("relay", 2), at("mailbox", 3))
	return net
}

func servedInternet(t *testing.T) *internet { return newInternet(t).serveAll("198.51.100.%d:443") }

func (net *internet) stopServers() {
	for _, p := range net.servers {
		p.Kill()
	}
}

func (net *internet) startProxy() {
	config := fmt.Sprintf("Listen %s\nPort 3128\nTimeout 600\nConnectPort 443\nBasicAuth ann sesame\nLogLevel Error\n", proxyAddr)
	net.start("tinyproxy", "-d", "-c", net.write("tinyproxy.conf", config))
}

// home is a router and the network behind it.
type home struct {
	*host
	kind    kind
	lan     string // the first three numbers of its IPv4 addresses
	n       int
	devices int
}

// newHome attaches a router. Like those that people own, it drops what is sent
// to itself from outside.
func (net *internet) newHome(k kind) *home {
	net.homes++
	r := &home{host: newHost(net.t), kind: k, n: net.homes, lan: fmt.Sprint("192.168.", net.homes)}
	port := fmt.Sprint("home", r.n)
	r.route()
	r.plug("wan", net.host, port)
	r.sh("ip link add name lan type bridge mcast_snooping 0; ip link set dev lan up")
	if k == firewalledV6 {
		net.sh("ip addr add 2001:db8:%d::1/64 dev %s; ip route add 2001:db8:%[1]d:1::/64 via 2001:db8:%[1]d::2", r.n, port)
		r.sh("ip addr add 2001:db8:%d::2/64 dev wan; ip addr add 2001:db8:%[1]d:1::1/64 dev lan; ip -6 route add default via 2001:db8:%[1]d::1", r.n)
	} else {
		net.sh("ip addr add 198.18.%d.1/24 dev %s", r.n, port)
		if k.nat == "" {
			r.lan = fmt.Sprint("198.19.", r.n)
			net.sh("ip route add %s.0/24 via 198.18.%d.2", r.lan, r.n)
		}
		r.sh("ip addr add 198.18.%d.2/24 dev wan; ip addr add %s.1/24 dev lan; ip route add default via 198.18.%[1]d.1", r.n, r.lan)
	}
	r.nft(fmt.Sprintf(`table inet router {
		chain translate { type nat hook postrouting priority srcnat; oifname wan meta nfproto ipv4 %s; }
		chain input { type filter hook input priority 0; iifname wan meta l4proto != icmpv6 drop; }
		chain forward {
			type filter hook forward priority 0; policy drop
			iifname lan oifname lan accept
			ct state invalid drop
			ct state established,related accept
			%s
		}
	}`, k.nat, k.forward))
	r.set("netfilter/nf_conntrack_tcp_loose", 0) // a forgotten connection stays forgotten
	return r
}

// attach gives a host an address on this network, as interface eth.
func (r *home) attach(h *host) {
	r.devices++
	port := fmt.Sprint("port", r.devices)
	h.plug("eth", r.host, port)
	r.sh("ip link set dev %s master lan", port)
	if r.kind == firewalledV6 {
		h.sh("ip addr add 2001:db8:%d:1::%d/64 dev eth; ip -6 route add default via 2001:db8:%[1]d:1::1", r.n, 10+r.devices)
	} else {
		h.sh("ip addr add %s.%d/24 dev eth; ip route add default via %[1]s.1", r.lan, 10+r.devices)
	}
}

func (r *home) newDevice(name string) *device {
	d := newDevice(r.t, name)
	r.attach(d.host)
	if r.kind == proxyOnly {
		d.env = append(d.env, "HTTPS_PROXY=http://ann:sesame@"+proxyAddr+":3128")
	}
	return d
}

// meter counts the IP bytes that a host sends, or with hooks "input" and
// "output" also receives, leaving out the kernel's own chatter and what
// matches any of except. That chatter includes "no such port", when a server's
// late answer or notice comes for a socket that has been closed.
func (h *host) meter(hooks []string, except ...string) func() int {
	rules := "table inet tally { counter bytes_seen {}\n"
	for _, hook := range hooks {
		rules += fmt.Sprintf("chain %s { type filter hook %[1]s priority 0; %s accept; counter name bytes_seen; }\n", hook,
			strings.Join(append(except, "meta l4proto { igmp, icmpv6 }", "icmp type destination-unreachable icmp code port-unreachable"), " accept; "))
	}
	h.nft(rules + "}")
	return func() int {
		var listing struct {
			Nftables []struct {
				Counter struct {
					Bytes int `json:"bytes"`
				} `json:"counter"`
			} `json:"nftables"`
		}
		h.check(json.Unmarshal([]byte(h.run("", "nft", "--json", "list", "counter", "inet", "tally", "bytes_seen")), &listing))
		return listing.Nftables[len(listing.Nftables)-1].Counter.Bytes
	}
}
