package shareload

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keystead.example/keystead/internal/host/udpport"
	"keystead.example/keystead/internal/proto/datagram"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/lab/gauge"
)

const (
	// guns is how many goroutines send.
	guns = 8
	// portsPerGun is how many requests of one device can be told apart, by the port that each left from.
	portsPerGun = 64
	// inFullEvery is how many requests there are for each that has its signature verified, or its handshake
	// finished. Doing that for all would take ten times the server's cores.
	inFullEvery = 61
)

// overload sends requests on a schedule that waits for no answer, and heeds no request to slow down.
type overload struct {
	kind           string
	rates          []int
	devices        int
	period, useful time.Duration

	unheard atomic.Int64 // requests by datagram in this phase, less the answers and refusals

	mu    sync.Mutex
	waits []time.Duration // of the answers that have come in this phase
	wrong error
}

func (o *overload) note(sent time.Time, err error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if err == nil {
		o.waits = append(o.waits, time.Since(sent))
	} else if errors.Is(err, errWrong) {
		o.wrong = err
	}
}

func (o *overload) measure(ctx context.Context, t *target) error {
	load := map[string]func(context.Context, []*device) (func(n int), error){
		"wakes": o.wakes, "check-ins": o.checkIns, "handshakes": o.handshakes, "storm": o.storm,
	}[o.kind]
	if load == nil || o.devices < 2*guns || len(o.rates) == 0 || slices.Min(o.rates) < 1 {
		return errors.New("--kind must be one of those in --help, --devices at least 16, and --rates positive")
	}
	var fire [guns]func(int)
	err := gauge.Each(ctx, guns, guns, func(gun int) (err error) {
		var devices []*device
		for i := gun; i < o.devices; i += guns {
			devices = append(devices, t.device(i, i))
		}
		fire[gun], err = load(ctx, devices)
		return err
	})
	var fired [guns]int
	for _, rate := range o.rates {
		if err != nil {
			break
		}
		var offered atomic.Int64
		cpu, began := t.CPU(), time.Now()
		err = gauge.Each(ctx, guns, guns, func(gun int) error {
			for next := began; time.Since(began) < o.period; next = next.Add(guns * time.Second / time.Duration(rate)) {
				time.Sleep(time.Until(next))
				fire[gun](fired[gun])
				fired[gun]++
				offered.Add(1)
			}
			return nil
		})
		took := time.Since(began).Seconds()
		err = errors.Join(err, o.endPhase(t, took, figures{"offered_per_s": float64(offered.Load()) / took, "server_cores": (t.CPU() - cpu) / took}))
	}
	return err
}

func (o *overload) endPhase(t *target, seconds float64, f figures) error {
	o.mu.Lock()
	waits, wrong := o.waits, o.wrong
	o.waits = nil
	o.mu.Unlock()
	slices.Sort(waits)
	useful, _ := slices.BinarySearch(waits, o.useful)
	f["useful_per_s"], f["late_per_s"] = float64(useful)/seconds, float64(len(waits)-useful)/seconds
	f["unheard_per_s"] = float64(max(o.unheard.Swap(0), 0)) / seconds
	if len(waits) > 0 {
		f["p50_ms"] = waits[len(waits)/2].Seconds() * 1000
	}
	return errors.Join(wrong, t.report(f))
}

// handshakes returns a function that dials once. Most send a recorded ClientHello, and hang up
// at the server's answer, by when that has done its key exchange and made its signature.
func (o *overload) handshakes(ctx context.Context, devices []*device) (func(int), error) {
	near, far := net.Pipe()
	defer far.Close()
	go func() { _ = tls.Client(near, wire.ClientTLS(devices[0].target.Key)).HandshakeContext(ctx) }()
	hello := make([]byte, 8<<10)
	size, err := far.Read(hello)
	server := netip.MustParseAddrPort(devices[0].target.Addr)
	begin := func(d *device, sent time.Time) error {
		c, err := knock(d.from, server, hello[:size])
		if err != nil {
			return err
		}
		defer c.Close()
		if err = c.SetDeadline(sent.Add(o.useful)); err == nil {
			_, err = c.Read(make([]byte, 1))
		}
		return err
	}
	return func(n int) {
		go func() {
			of, sent := devices[n%len(devices)], time.Now()
			d := device{target: of.target, from: of.from, vault: of.vault}
			ctx, hangUp := context.WithTimeout(ctx, o.useful)
			defer hangUp()
			if n%inFullEvery == 0 {
				o.note(sent, d.fetchTicket(ctx))
			} else {
				o.note(sent, begin(&d, sent))
			}
		}()
	}, err
}

func (o *overload) wakes(ctx context.Context, devices []*device) (func(int), error) {
	return o.datagrams(ctx, devices, (*device).wake)
}

func (o *overload) checkIns(ctx context.Context, devices []*device) (func(int), error) {
	return o.datagrams(ctx, devices, (*device).write)
}

// storm has a check-in and a handshake for every three wakes, as when devices that hear nothing begin to dial.
func (o *overload) storm(ctx context.Context, devices []*device) (func(int), error) {
	wake, wakeErr := o.wakes(ctx, devices[:len(devices)/2])
	checkIn, checkInErr := o.checkIns(ctx, devices[len(devices)/2:])
	dial, dialErr := o.handshakes(ctx, devices)
	mix := []func(int){wake, wake, wake, checkIn, dial}
	return func(n int) {
		if round, i := n/len(mix), n%len(mix); i < 3 {
			mix[i](3*round + i)
		} else {
			mix[i](round)
		}
	}, errors.Join(wakeErr, checkInErr, dialErr)
}

// datagrams gives each device a ticket and a box, and returns a function that sends one request.
func (o *overload) datagrams(ctx context.Context, devices []*device, request func(*device) wire.Message) (func(int), error) {
	err := gauge.Each(ctx, len(devices), 16, func(i int) error {
		took, err := persist(ctx, func(ctx context.Context) error {
			if err := devices[i].fetchTicket(ctx); err != nil {
				return err
			}
			return devices[i].writeByDatagram(ctx)
		})
		if err == nil && took == patience.Seconds() {
			return errors.New("a device could not get its ticket and box")
		}
		return err
	})
	var ports [portsPerGun]*port
	for i := 0; i < len(ports) && err == nil; i++ {
		ports[i], err = o.openPort(ctx)
	}
	server := netip.MustParseAddrPort(devices[0].target.Addr)
	return func(n int) {
		d, p := devices[n%len(devices)], ports[n/len(devices)%len(ports)]
		s := &shot{device: d, request: request(d), inFull: n%inFullEvery == 0, sent: time.Now()}
		ticket := d.ticket // a copy, since the answer changes it on another goroutine
		s.Exchange, _ = datagram.NewExchange(&ticket, s.request)
		try := s.Try(rand.Reader, s.sent, 0)
		d.ticket.Stamp = ticket.Stamp
		o.unheard.Add(1)
		p.awaited.Store(d.from, s)
		p.mu.Lock()
		defer p.mu.Unlock()
		for i := 0; i < len(try) && ctx.Err() == nil; i++ {
			p.Send(udpport.Addr{Remote: server, Local: d.from}, try[i])
		}
	}, err
}

// port sends for any device, from that device's address.
type port struct {
	udpport.Port
	load    *overload
	mu      sync.Mutex // keeps Send and Close apart
	awaited sync.Map   // the latest *shot from each address
}

type shot struct {
	*datagram.Exchange
	device  *device
	request wire.Message
	inFull  bool
	sent    time.Time
}

func (o *overload) openPort(ctx context.Context) (*port, error) {
	o.mu.Lock() // or two might find the same port free
	defer o.mu.Unlock()
	for tries := 1; ; tries++ {
		free, err := net.ListenUDP("udp4", nil)
		if err != nil {
			return nil, err
		}
		_ = free.Close() // It has served to find a port, which a device may yet take first.
		p := &port{load: o}
		if p.Port, err = udpport.Listen(free.LocalAddr().(*net.UDPAddr).AddrPort(), 1); err == nil {
			go p.Serve(p)
			context.AfterFunc(ctx, p.close)
			return p, nil
		} else if tries == 5 {
			return nil, err
		}
	}
}

func (p *port) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	_ = p.Close()
}

func (p *port) Take(from udpport.Addr, b []byte) {
	if found, ok := p.awaited.Load(from.Local); ok {
		s := found.(*shot)
		if progress, _ := s.Take(b); progress.Answer != nil {
			p.load.unheard.Add(-1)
			p.load.note(s.sent, s.device.check(s.request, progress.Answer, s.inFull))
		} else if progress.Busy > 0 {
			p.load.unheard.Add(-1)
		}
	}
}

func (*port) EndTurn() {}
