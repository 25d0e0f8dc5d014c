package natlab

import "testing"

func TestAnEditComesByDatagramsAlone(t *testing.T) {
	begin(t)
	for k, servers := range map[kind]string{symmetric: "198.51.100.%d:443", firewalledV6: "[2001:db8::%d]:443"} {
		t.Run(k.name, func(t *testing.T) {
			t.Parallel()
			world := newInternet(t).serveAll(servers)
			router := world.newHome(k)
			a, b := world.newHome(k).newDevice("a"), router.newDevice("b")
			a.flags, b.flags = []string{"--servers-only"}, []string{"--servers-only"}
			pair(world.list, a, b)
			b.daemon.Kill()
			router.silence("meta l4proto tcp")
			b.startDaemon()
			t.Logf("converged in %v", converge(a, b, a, b))
		})
	}
}

func TestNoDatagramGoesRoundAProxy(t *testing.T) {
	begin(t, "tinyproxy")
	world := servedInternet(t)
	world.startProxy()
	d := world.newHome(portRestricted).newDevice("a")
	d.flags = []string{"--servers-only"}
	d.run("", d.setUp("init", world.list)...)
	d.run("", "keystead", "sync") // It has tickets from before the proxy.
	udp := d.meter([]string{"output"}, "meta l4proto tcp")
	d.env = append(d.env, "HTTPS_PROXY=http://ann:sesame@"+proxyAddr+":3128")
	d.run("", "keystead", "sync")
	_, _ = d.try("", "keystead", "doctor")
	proxied := udp()
	d.env = d.env[:len(d.env)-1]
	if d.run("", "keystead", "sync"); proxied != 0 || udp() == 0 {
		t.Errorf("%d bytes of UDP with the proxy, and %d without", proxied, udp())
	}
}
