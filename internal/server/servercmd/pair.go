package servercmd

import (
	"context"
	"errors"
	"net/http"
	"path"
	"path/filepath"

	"github.com/prometheus/client_golang/prometheus"

	"keystead.example/keystead/internal/proto/wire"
)

// pair is the HTTP ports that the two servers of `both` share.
type pair struct {
	metricsListen string // if empty, each server has a port of its own, or none
	registry      *prometheus.Registry
	servers       map[string]paired // by role; each adds itself before it is ready
	ports         []*http.Server
}

type paired struct {
	webSockets http.Handler
	health     func() error
}

// registerer returns where a server's metrics go, which is own unless their port is shared. p may be nil.
func (p *pair) registerer(role wire.Role, own prometheus.Registerer) prometheus.Registerer {
	if p == nil || p.metricsListen == "" {
		return own
	}
	return prometheus.WrapRegistererWith(prometheus.Labels{"server": role.String()}, p.registry)
}

// open needs both servers to be ready. o has the limits of one.
func (p *pair) open(ctx context.Context, o Options) error {
	if o.WSListen != "" {
		conns, waiting := o.connLimits(o.files)
		o.Limits.Conns, o.waiting = 2*conns, 2*waiting
		port, err := o.startWebSockets(ctx, p)
		if err != nil {
			return err
		}
		p.ports = append(p.ports, port)
		o.Logger.Info("listening", "websocket", port.Addr)
	}
	if p.metricsListen != "" {
		var dirs []string
		for role := range p.servers {
			dirs = append(dirs, filepath.Join(o.Dir, role))
		}
		port, err := o.startStatus(ctx, p.metricsListen, statusHandler(ctx, p.registry, p.health), dirs...)
		if err != nil {
			return err
		}
		p.ports = append(p.ports, port)
		o.Logger.Info("listening", "metrics", port.Addr)
	}
	return nil
}

func (p *pair) close() {
	for _, port := range p.ports {
		_ = port.Close()
	}
}

func (p *pair) health() (err error) {
	for _, s := range p.servers {
		err = errors.Join(err, s.health())
	}
	return err
}

// ServeHTTP gives a WebSocket to the server whose role ends its path.
func (p *pair) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if s, ok := p.servers[path.Base(r.URL.Path)]; ok {
		s.webSockets.ServeHTTP(w, r)
	} else {
		http.NotFound(w, r)
	}
}
