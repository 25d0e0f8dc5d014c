package natlab

import (
	"fmt"
	"net"
	"os"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/net/dns/dnsmessage"
	"golang.org/x/sys/unix"
)

// withFiles has a host's keystead see these texts in place of files in /etc.
func (h *host) withFiles(files map[string]string) {
	mounts := ""
	for name, text := range files {
		mounts += fmt.Sprintf("mount --bind %s /etc/%s; ", h.write(name, text), name)
	}
	script := fmt.Sprintf("#!/bin/sh\nexec unshare --mount sh -ec '%sexec %s/keystead \"$@\"' sh \"$@\"\n", mounts, bin)
	h.run(script, "sh", "-c", "cat >keystead; chmod +x keystead")
	h.env = append(h.env, "PATH="+h.dir+":"+bin+":"+os.Getenv("PATH"))
}

// enter moves this goroutine into the host's network, until leave is called.
func (h *host) enter() (leave func()) {
	runtime.LockOSThread()
	move := func(to *os.File, err error) {
		h.check(err)
		defer to.Close()
		h.check(unix.Setns(int(to.Fd()), unix.CLONE_NEWNET))
	}
	home, err := os.Open("/proc/thread-self/ns/net")
	move(os.Open(fmt.Sprintf("/proc/%d/ns/net", h.pid)))
	return func() {
		move(home, err)
		runtime.UnlockOSThread()
	}
}

// nameServer listens in a host's namespace, and gives every name one address. With none it stays silent.
func (h *host) nameServer(listen func() (*net.UDPConn, error), answer net.IP) {
	leave := h.enter()
	conn, err := listen()
	leave()
	h.check(err)
	h.t.Cleanup(func() { _ = conn.Close() })
	go func() {
		for b := make([]byte, 1500); answer != nil; {
			n, from, err := conn.ReadFrom(b)
			if err != nil {
				return
			}
			var m dnsmessage.Message
			if m.Unpack(b[:n]) != nil || m.Response {
				continue
			}
			m.Response, m.Authoritative, m.Additionals = true, true, nil
			for _, q := range m.Questions {
				if q.Type == dnsmessage.TypeA {
					header := dnsmessage.ResourceHeader{Name: q.Name, Class: q.Class}
					m.Answers = append(m.Answers, dnsmessage.Resource{Header: header, Body: &dnsmessage.AResource{A: [4]byte(answer.To4())}})
				}
			}
			reply, _ := m.Pack()
			_, _ = conn.WriteTo(reply, from)
		}
	}()
}

func TestAPeerAnswersFromTheAddressThatWasAsked(t *testing.T) {
	begin(t)
	// The last address of each is the one that the system does not prefer.
	for name, c := range map[string]struct{ laptop, nas, peer string }{
		"ipv4": {"192.0.2.1/24", "ip addr add 192.0.2.2/24 dev eth; ip addr add 192.0.2.200/24 dev eth", "192.0.2.200:7445"},
		"ipv6": {"2001:db8::1/64", "ip addr add 2001:db8::2/64 dev eth; ip addr add 2001:db8::f005/64 dev eth preferred_lft 0", "[2001:db8::f005]:7445"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			laptop, nas := cabled(t)
			laptop.sh("ip addr add %s dev eth", c.laptop)
			nas.sh("%s", c.nas)
			laptop.nft(`table inet laptop { chain input { type filter hook input priority 0; meta l4proto udp ct state new drop; }; }`)
			laptop.flags, nas.flags = []string{"--no-discovery", "--peer", c.peer}, []string{"--no-discovery", "--listen", ":7445"}
			pair("", nas, laptop)
			converge(laptop, nas, laptop, nas)
		})
	}
}

func TestAPeerIsTriedAtEachAddressOfItsName(t *testing.T) {
	begin(t, "mount")
	laptop, nas := cabled(t)
	laptop.sh("ip addr add 192.0.2.1/24 dev eth")
	nas.sh("ip addr add 192.0.2.11/24 dev eth")
	laptop.withFiles(map[string]string{"hosts": "192.0.2.10 nas.test\n192.0.2.11 nas.test\n"})
	laptop.flags, nas.flags = []string{"--no-discovery", "--peer", "nas.test:7445"}, []string{"--no-discovery", "--listen", ":7445"}
	pair("", nas, laptop)
	converge(laptop, nas, laptop)
}

func TestAServerIsReachedByItsLocalName(t *testing.T) {
	begin(t, "mount")
	laptop, nas := cabled(t)
	laptop.sh("ip addr add 192.0.2.1/24 dev eth")
	nas.sh("ip addr add 192.0.2.2/24 dev eth")
	nas.nameServer(func() (*net.UDPConn, error) {
		eth, err := net.InterfaceByName("eth")
		if err != nil {
			return nil, err
		}
		return net.ListenMulticastUDP("udp4", eth, &net.UDPAddr{IP: net.IPv4(224, 0, 0, 251), Port: 5353})
	}, net.IPv4(192, 0, 2, 2))
	home := &internet{host: nas.host}
	home.publish("", home.serve("mailbox", "--listen", "192.0.2.2:7444", "--advertise", "nas.local:7444"))
	laptop.withFiles(map[string]string{"resolv.conf": "nameserver 127.0.0.1\n"})
	laptop.run("", laptop.setUp("init", home.list)...)
	laptop.run("", "keystead", "sync")
}

func TestSyncOutwaitsTwoSilentNameServers(t *testing.T) {
	begin(t, "mount")
	world := newInternet(t)
	for i, answer := range []net.IP{nil, nil, net.IPv4(198, 51, 100, 1)} {
		world.nameServer(func() (*net.UDPConn, error) {
			return net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, byte(51+i)), Port: 53})
		}, answer)
	}
	world.publish("", world.serve("mailbox", "--listen", "198.51.100.1:443", "--advertise", "mailbox.test:443"))
	laptop := world.install("laptop")
	laptop.withFiles(map[string]string{"resolv.conf": strings.ReplaceAll("_51\n_52\n_53\n", "_", "nameserver 127.0.0.")})
	laptop.run("", laptop.setUp("init", world.list)...)
	laptop.run("", "keystead", "sync")
}
