package natlab

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"keystead.example/keystead/internal/proto/serverlist"
)

const serverName = "sync.keystead.example"

// startAuthority runs Pebble, Let's Encrypt's test server, which checks challenges for real. It returns its directory's
// address, the file with which to trust that, and the root of the certificates that it issues.
func (world *internet) startAuthority() (directory, trust, root string) {
	world.nameServer(func() (*net.UDPConn, error) {
		return net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 53})
	}, net.IPv4(198, 51, 100, 1))
	own := selfSigned(world.host, net.IPv4(127, 0, 0, 1))
	trust = world.write("authority.pem", own)
	config := world.write("pebble.json", fmt.Sprintf(`{"pebble": {"listenAddress": "127.0.0.1:14000", "managementListenAddress": "127.0.0.1:15000",
		"certificate": %q, "privateKey": %[1]q, "httpPort": 80, "tlsPort": 443}}`, trust))
	world.start("env", "PEBBLE_VA_NOSLEEP=1", "PEBBLE_WFE_NONCEREJECT=0", "pebble", "-config", config, "-dnsserver", "127.0.0.1:53")
	pool := x509.NewCertPool()
	pool.AppendCertsFromPEM([]byte(own))
	client := http.Client{Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{RootCAs: pool}, DialContext: func(_ context.Context, network, addr string) (net.Conn, error) {
		defer world.enter()()
		return net.Dial(network, addr)
	}}}
	eventually(world.t, promise, "the authority listens", func() bool {
		answer, err := client.Get("https://127.0.0.1:15000/roots/0")
		if err == nil {
			defer answer.Body.Close()
			text, _ := io.ReadAll(answer.Body)
			root = world.write("root.pem", string(text))
		}
		return err == nil
	})
	return "https://127.0.0.1:14000/dir", trust, root
}

func TestOnePortServesAHotelAndAWebSocket(t *testing.T) {
	begin(t, "pebble")
	world := newInternet(t)
	directory, trust, root := world.startAuthority()
	serve := func(directory string) string {
		p := world.start("env", "SSL_CERT_FILE="+trust, "keystead-server", "both", "--dir", world.dir+"/servers", "--listen", "198.51.100.1:443",
			"--advertise", serverName, "--acme", "--acme-directory", directory)
		world.servers = append(world.servers, p)
		list, err := p.Line()
		world.check(err)
		return list
	}
	list := serve(directory)
	text, err := os.ReadFile(list)
	world.check(err)
	parsed, err := serverlist.Parse(text)
	world.check(err)
	if s := parsed.Relays[0]; s != parsed.Mailboxes[0] || s.Addr != serverName+":443" || s.Also != "wss://"+serverName {
		t.Fatalf("the list is %s", text)
	}
	eventually(t, promise, "a certificate is stored", func() bool {
		_, err := os.Stat(filepath.Join(world.dir, "servers/mailbox/acme", serverName))
		return err == nil
	})

	a, b := world.newHome(tcp443).newDevice("a"), world.newHome(tcp443).newDevice("b")
	for _, d := range []*device{a, b} {
		d.withFiles(map[string]string{"hosts": "198.51.100.1 " + serverName})
		d.env = append(d.env, "SSL_CERT_FILE="+root)
	}
	pair(list, a, b)
	converge(a, b, a, b)
	routed(a, b, "relay")

	// As for a browser, only the WebSocket is left. The server starts again with no authority to ask.
	world.stopServers()
	serve("https://127.0.0.1:9/")
	parsed.Relays[0].Addr, parsed.Relays[0].Also = "wss://"+serverName, ""
	parsed.Mailboxes[0] = parsed.Relays[0]
	c, d := a.install("c"), b.install("d")
	pair(world.write("web.json", string(parsed.Marshal())), c, d)
	converge(c, d, c, d)
}

func TestAProxySettingAppliesAtOnce(t *testing.T) {
	begin(t, "tinyproxy")
	world := servedInternet(t)
	world.startProxy()
	a, b := world.newHome(portRestricted).newDevice("a"), world.newHome(portRestricted).newDevice("b")
	a.flags, b.flags = []string{"--servers-only"}, []string{"--servers-only"}
	pair(world.list, a, b)
	a.run("", "keystead", "config", "set", "proxy", "http://ann:sesame@"+proxyAddr+":3128")
	// The kernel's last words on the dropped connections are bare headers.
	round := a.meter([]string{"output"}, "ip daddr "+proxyAddr, "meta l4proto tcp ip length < 61")
	if converge(a, b, a, b); round() != 0 {
		t.Errorf("%d bytes went round the proxy", round())
	}
	a.run("", "keystead", "config", "unset", "proxy")
	if converge(a, b, a, b); round() == 0 {
		t.Error("it still uses the proxy")
	}
	if out, _ := a.try("", "keystead", "config"); strings.Contains(out, proxyAddr) {
		t.Error(out)
	}
}
