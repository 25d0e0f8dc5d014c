package servercmd

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/pflag"

	"keystead.example/keystead/internal/host/transport"
	"keystead.example/keystead/internal/host/udpport"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server"
	"keystead.example/keystead/internal/server/gateway"
	"keystead.example/keystead/internal/server/listcopy"
)

func (o *Options) isGateway() bool {
	return (o.Role == wire.Relay || o.Join.asRelayToo) && o.Follow != "" && !o.NoGateway
}

func (o *Options) addGatewayFlags(f *pflag.FlagSet) {
	// Both are off by default: Options says why, and when to set them.
	f.BoolVar(&o.NoGateway, "no-gateway", false, "with --follow, forward nothing to the list's other servers")
	f.Func("gateway-allow", "also forward to listed servers in this private `CIDR`; repeat it for more", func(text string) error {
		p, err := parseRange(text)
		o.GatewayAllow = append(o.GatewayAllow, p)
		return err
	})
}

// serveGateway has a relay forward to the servers of its list, until ctx ends.
func (o *Options) serveGateway(ctx context.Context, srv *server.Server, list *listcopy.Copy, metrics prometheus.Registerer) error {
	config := gateway.Config{Dir: o.Dir, List: list.List, Allowed: o.GatewayAllow, LookUp: transport.LookUp, Logger: o.Logger}
	var err error
	if config.Port, config.Dial, err = o.gatewaySockets(); err != nil {
		return fmt.Errorf("open the gateway's port: %w", err)
	}
	g, changed := srv.ServeGateway(config, metrics), list.Watch()
	go func() {
		for {
			select {
			case <-ctx.Done():
				return
			case <-changed:
				g.Review()
			}
		}
	}()
	return nil
}

// gatewaySockets sends from the address that the relay listens on, by which other servers know it. Behind a proxy that is loopback, and of no use.
func (o *Options) gatewaySockets() (udpport.Port, transport.DialFunc, error) {
	if o.OpenPorts != nil {
		ln, port, err := o.OpenPorts("127.0.0.1:0", false)
		if err != nil {
			return nil, nil, err
		}
		if o.Dial == nil {
			return nil, nil, errors.Join(errors.New("OpenPorts needs Dial"), ln.Close(), port.Close())
		}
		return port, o.Dial, ln.Close()
	}
	dialer, local := transport.NetDialer(), new(net.UDPAddr)
	if listen, _ := netip.ParseAddrPort(o.Listen); listen.Addr().IsGlobalUnicast() {
		local.IP = listen.Addr().AsSlice()
		dialer.LocalAddr = &net.TCPAddr{IP: local.IP}
	}
	socket, err := net.ListenUDP("udp", local)
	if err != nil {
		return nil, nil, err
	}
	return udpport.Plain(socket), dialer.DialContext, nil
}
