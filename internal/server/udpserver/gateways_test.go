package udpserver

import (
	"net/netip"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/datagram"
	"keystead.example/keystead/internal/proto/wire"
)

// through makes one request by way of a gateway, and returns it if it was answered there.
func (d *device) through(gateway Addr, tag datagram.Tag) (answered *Request) {
	for _, request := range d.carry(gateway, datagram.AppendTagged(nil, datagram.TypeFromGateway, tag, d.begin(&wire.Ping{}, 0)[0])) {
		d.Answer(request, &wire.Pong{})
		for _, b := range d.collect(gateway) {
			back, inner, _ := datagram.CutTag(datagram.TypeToGateway, b)
			if p, _ := d.exchange.Take(inner); p.Answer != nil && back == tag {
				answered = request
			}
		}
	}
	return answered
}

func flowTag(client, flow int) datagram.Tag {
	return datagram.Tag{byte(client), byte(client >> 8), 9: byte(flow >> 8), byte(flow), 1}
}

func TestTagsTellLeasesApartAndWritesAreChargedToTheHandshake(t *testing.T) {
	r := newRig()
	for i := range 10 {
		d := r.device(home(1+i), vault(i))
		for range 2 { // The second finds the gateway's address proved.
			if request := d.through(home(0), flowTag(0, i)); request == nil || request.Payer != d.at.Remote.Addr() {
				t.Fatalf("the request is %+v", request)
			}
		}
	}
	if r.Leases() != 10 {
		t.Errorf("there are %d leases", r.Leases())
	}
}

func TestGatewaysHaveARateEachAndACapTogether(t *testing.T) {
	const rate, seconds = 10, 20
	for name, c := range map[string]struct{ gateways, listed, rates int }{
		"unlisted": {1, 0, 1}, "listed": {1, 1, gatewayRates}, "many": {40, 40, allGatewayRates},
	} {
		r, answered := newRig(), 0
		r.config.AddrDatagramRate = rate
		r.config.IsGateway = func(a netip.Addr) bool { return int(a.As4()[3]) < c.listed }
		var greedy []*device
		for g := range c.gateways {
			greedy = append(greedy, r.device(home(g), vault(g)))
		}
		for i := range seconds * 50 {
			r.pass(20 * time.Millisecond)
			for g, d := range greedy {
				if d.through(home(g), flowTag(0, i)) != nil {
					answered++
				}
			}
		}
		if most := c.rates * rate * (seconds + int(burst/time.Second)) / 2; answered > most+2*c.gateways || answered < most*9/10 {
			t.Errorf("%s: %d answers, where the rate allows %d", name, answered, most)
		}
	}
}

func TestAGatewaysClientGainsNothingByMakingUpVaults(t *testing.T) {
	r := newRig()
	r.config.AddrDatagramRate, r.config.IsGateway = 10, func(netip.Addr) bool { return true }
	answered := 0
	for i := range 1000 {
		if r.device(home(0), vault(i)).through(home(0), flowTag(0, i)) != nil {
			answered++
		}
	}
	if most := gatewayRates * 10 * int(burst/time.Second) / 2; answered > most+2 {
		t.Errorf("it had %d answers, where the burst allows %d", answered, most)
	}
	if r.device(home(0), vault(0)).through(home(0), flowTag(1, 0)) == nil {
		t.Error("another client of the gateway is shut out")
	}
}

func TestGatewaysLeaveLeasesForOthers(t *testing.T) {
	r := newRig()
	r.config.Leases = 100
	for i := range 200 {
		r.device(home(i), vault(i)).through(home(i), flowTag(0, 0))
	}
	if r.Leases() != 75 || r.device(home(500), vault(500)).ping().Answer == nil {
		t.Errorf("gateways hold %d of 100", r.Leases())
	}
}
