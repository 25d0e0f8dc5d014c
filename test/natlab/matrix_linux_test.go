package natlab

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"math/big"
	"net"
	"strings"
	"testing"
	"time"
)

// punchable says whether knocking can open a path: an open end can always be
// reached by UDP, and otherwise both NATs must keep their ports.
func punchable(a, b kind) bool {
	return a == open && (b == open || b == portRestricted || b == symmetric) || a == portRestricted && b == portRestricted
}

func TestMatrix(t *testing.T) {
	begin(t, "tinyproxy")
	kinds := []kind{open, portRestricted, symmetric, tcp443, proxyOnly}
	for i, x := range kinds {
		for _, y := range kinds[i:] {
			t.Run(x.name+"+"+y.name, func(t *testing.T) {
				t.Parallel()
				world := servedInternet(t)
				world.startProxy()
				a, b := world.newHome(x).newDevice("a"), world.newHome(y).newDevice("b")
				pair(world.list, a, b)
				t.Logf("converged in %v", converge(a, b, a, b))
				if !punchable(x, y) {
					a.attach()
					time.Sleep(4 * time.Second) // sync must outlive the attempt to punch
					converge(a, b, a, b)
					routed(a, b, "relay")
					return
				}
				t.Logf("direct after %v", goDirect(a, b))
				converge(a, b, a, b)
				routed(a, b, "direct")
				world.stopServers()
				converge(a, b, a, b)
			})
		}
	}
}

func TestIPv6BehindFirewalls(t *testing.T) {
	begin(t)
	world := newInternet(t).serveAll("[2001:db8::%d]:443")
	a, b := world.newHome(firewalledV6).newDevice("a"), world.newHome(firewalledV6).newDevice("b")
	pair(world.list, a, b)
	goDirect(a, b)
	world.stopServers()
	converge(a, b, a, b)
}

// With multicast filtered, as on many office networks, and a NAT that does not
// loop packets back, the offer's private addresses are the only way.
func TestSameNATWithoutDiscovery(t *testing.T) {
	begin(t)
	world := servedInternet(t)
	office := world.newHome(symmetric)
	a, b := office.newDevice("a"), office.newDevice("b")
	a.flags, b.flags = []string{"--no-discovery"}, []string{"--no-discovery"}
	pair(world.list, a, b)
	goDirect(a, b)
}

func TestConfiguredAddress(t *testing.T) {
	begin(t)
	world := newInternet(t)
	nas, laptop := world.newHome(open).newDevice("nas"), world.newHome(symmetric).newDevice("laptop")
	nas.flags = []string{"--no-discovery", "--no-punching", "--listen", ":7445"}
	laptop.flags = []string{"--no-discovery", "--no-punching", "--peer", "198.19.1.11:7445"}
	pair("", nas, laptop)
	converge(nas, laptop, nas, laptop)
	nas.daemon.Kill()
	nas.startDaemon()
	t.Logf("after the NAS crashed, converged in %v", converge(nas, laptop, nas))
}

func TestNewServerList(t *testing.T) {
	begin(t)
	world := servedInternet(t)
	sign := func() string {
		world.run("", "keystead-server", "list", "sign", world.list, "--key", "publisher.key")
		return world.run("", "cat", world.list)
	}
	world.run("", "keystead-server", "list", "keygen", "publisher.key")
	older := world.write("older.json", sign())
	a, b := world.newHome(tcp443).newDevice("a"), world.newHome(tcp443).newDevice("b")
	pair(older, a, b)

	retiring := world.servers
	world.publish(world.serve("relay", "--listen", "198.51.100.4:443"), "")
	if _, err := a.try("", "keystead", "servers", "set", world.list); err == nil {
		t.Fatal("an unsigned list replaced a signed one")
	}
	sign()
	a.run("", "keystead", "servers", "set", world.list)
	converge(a, b)
	for _, p := range retiring {
		p.Kill()
	}
	converge(a, b, a, b)
	if _, err := b.try("", "keystead", "servers", "set", older); err == nil || !strings.Contains(err.Error(), "not newer") {
		t.Errorf("going back to the older list: %v", err)
	}
}

func TestBehindNginx(t *testing.T) {
	begin(t, "nginx", "tinyproxy")
	world := newInternet(t)
	world.startProxy()
	behind := func(role string, port int) string {
		return world.serve(role, "--listen", "127.0.0.1:0", "--ws-listen", fmt.Sprint("127.0.0.1:", port),
			"--trusted-proxy", "127.0.0.1", "--advertise", "wss://198.51.100.1/"+role)
	}
	world.publish(behind("relay", 8001), behind("mailbox", 8002))
	certificate := world.write("site.pem", selfSigned(world.host, net.IPv4(198, 51, 100, 1)))
	world.start("nginx", "-p", world.dir, "-e", "stderr", "-c", world.write("nginx.conf", `
		daemon off; master_process off; pid nginx.pid; events {}
		http {
			access_log off;
			server {
				listen 198.51.100.1:443 ssl;
				ssl_certificate site.pem;
				ssl_certificate_key site.pem;
				proxy_http_version 1.1;
				proxy_set_header Upgrade $http_upgrade;
				proxy_set_header Connection upgrade;
				proxy_set_header X-Forwarded-For $remote_addr;
				proxy_read_timeout 1h;
				location /relay { proxy_pass http://127.0.0.1:8001; }
				location /mailbox { proxy_pass http://127.0.0.1:8002; }
			}
		}`))
	a, b := world.newHome(tcp443).newDevice("a"), world.newHome(proxyOnly).newDevice("b")
	a.env, b.env = append(a.env, "SSL_CERT_FILE="+certificate), append(b.env, "SSL_CERT_FILE="+certificate)
	pair(world.list, a, b)
	converge(a, b, a, b)
	routed(a, b, "relay")

	a.run("", "keystead", "attach", "a", a.write("scan.pdf", strings.Repeat("page", 1<<20)))
	converge(a, b)
	world.servers[0].Kill()
	converge(a, b, a, b)
}

// selfSigned returns a web site's certificate and key.
func selfSigned(h *host, ip net.IP) string {
	public, private, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{SerialNumber: big.NewInt(1), NotAfter: time.Now().Add(time.Hour), IPAddresses: []net.IP{ip}}
	certificate, err := x509.CreateCertificate(nil, template, template, public, private)
	h.check(err)
	key, err := x509.MarshalPKCS8PrivateKey(private)
	h.check(err)
	return string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})) +
		string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}))
}

func TestDoctorNamesTheObstacle(t *testing.T) {
	begin(t, "tinyproxy")
	world := servedInternet(t)
	world.startProxy()
	d := world.newHome(proxyOnly).newDevice("a")
	d.run("", d.setUp("init", world.list)...)
	for proxy, want := range map[string]string{
		"":                                     "set HTTPS_PROXY",
		"http://ann:no@" + proxyAddr + ":3128": "check the proxy in HTTPS_PROXY or ALL_PROXY and its password",
	} {
		if out, err := d.try("", "env", "HTTPS_PROXY="+proxy, "keystead", "doctor"); err == nil || !strings.Contains(out, want) {
			t.Errorf("want a failure that says %q, got %v:\n%s", want, err, out)
		}
	}
	if out, _ := d.try("", "keystead", "doctor"); strings.Count(out, "through the proxy") != 3 {
		t.Errorf("want three servers reached:\n%s", out)
	}
}
