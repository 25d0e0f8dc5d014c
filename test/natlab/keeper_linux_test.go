package natlab

import (
	"fmt"
	"strings"
	"testing"
)

// The volunteer and the device both reach the keeper by HTTPS, and check its certificate.
func TestAKeeperGetsItsCertificate(t *testing.T) {
	begin(t, "pebble")
	const keeperName, keeperAddr, volunteerAddr = "pool.keystead.example", "198.51.100.1", "10.99.0.2"
	world := newInternet(t)
	world.sh("ip addr add %s/32 dev lo", volunteerAddr)
	directory, trust, root := world.startAuthority()
	world.sh("cat %s %s > roots.pem", trust, root)
	hosts := keeperAddr + " " + keeperName + "\n"
	serve := func(args string) string {
		script := fmt.Sprintf("mount --bind %s /etc/hosts; SSL_CERT_FILE=roots.pem exec keystead-server %s", world.write("hosts", hosts), args)
		line, err := world.start("unshare", "--mount", "sh", "-ec", script).Line()
		world.check(err)
		return line
	}
	address := serve(fmt.Sprintf("pool --dir pool --listen %s:443 --url https://%s/servers.json --allow-private --probe-every 1s --acme --acme-directory %s", keeperAddr, keeperName, directory))
	serve(fmt.Sprintf("both --dir volunteer --listen %s:443 --join '%s'", volunteerAddr, address))

	a := world.newHome(tcp443).newDevice("a")
	a.withFiles(map[string]string{"hosts": hosts})
	if _, err := a.try("", a.setUp("init", address)...); err == nil || !strings.Contains(err.Error(), "certificate") {
		t.Fatalf("a device that does not trust the authority: %v", err)
	}
	a.env = append(a.env, "SSL_CERT_FILE="+root)
	a.run("", a.setUp("init", address)...)
	eventually(t, promise, "the volunteer is listed", func() bool {
		_, _ = a.try("", "keystead", "servers", "set", address)
		return strings.Contains(a.run("", "keystead", "servers"), volunteerAddr)
	})
}
