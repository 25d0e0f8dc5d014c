package servercmd

import (
	"fmt"
	"html/template"
	"net/http"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"keystead.example/keystead/internal/server/pool"
)

// This file is what a keeper shows of its pool.

type keeperMetrics struct {
	servers          *prometheus.GaugeVec
	probes, requests *prometheus.CounterVec
	took             prometheus.Histogram
	round            prometheus.Gauge
	editions         prometheus.Counter
}

func newKeeperMetrics(registry prometheus.Registerer) *keeperMetrics {
	with := promauto.With(prometheus.WrapRegistererWithPrefix("keystead_pool_", registry))
	return &keeperMetrics{
		servers:  with.NewGaugeVec(prometheus.GaugeOpts{Name: "servers", Help: "Servers, by state."}, []string{"state"}),
		probes:   with.NewCounterVec(prometheus.CounterOpts{Name: "probes_total", Help: "Probes of members, by outcome."}, []string{"outcome"}),
		requests: with.NewCounterVec(prometheus.CounterOpts{Name: "requests_total", Help: "HTTP requests, by outcome."}, []string{"outcome"}),
		took:     with.NewHistogram(prometheus.HistogramOpts{Name: "probe_seconds", Help: "How long a probe took that passed."}),
		round:    with.NewGauge(prometheus.GaugeOpts{Name: "round_seconds", Help: "How long the last round of probes took."}),
		editions: with.NewCounter(prometheus.CounterOpts{Name: "editions_total", Help: "Editions published."}),
	}
}

func (m *keeperMetrics) probed(r pool.Report) {
	if r.Fault != "" {
		m.probes.WithLabelValues("failed").Inc()
		return
	}
	m.probes.WithLabelValues("passed").Inc()
	m.took.Observe(r.Took.Seconds())
}

func (m *keeperMetrics) count(members []*pool.Member, now time.Time) {
	counts := map[pool.State]float64{pool.Probation: 0, pool.Serving: 0, pool.Draining: 0, pool.Retired: 0}
	for _, member := range members {
		counts[member.State(now)]++
	}
	for state, n := range counts {
		m.servers.WithLabelValues(string(state)).Set(n)
	}
}

var statusTemplate = template.Must(template.New("").Parse(`<!doctype html>
<html lang="en"><meta charset="utf-8"><meta name="viewport" content="width=device-width"><title>Keystead pool</title>
<style>body{font-family:sans-serif}td,th{padding:.2em .6em;text-align:left}tr:nth-child(even){background:#8882}</style>
<h1>Keystead pool</h1>
<p>Edition {{.Serial}} of <code>{{.Address}}</code>
{{if .Doubting}}<p><strong>Most servers do not answer. The fault may be the keeper's, so none is being retired.</strong>{{end}}
<table><tr><th>Address<th>Role<th>State<th>Weight<th>Run by<th>Release<th>Joined<th>Last probe<th>Key
{{range .Rows}}<tr>{{range .}}<td>{{.}}{{end}}
{{end}}</table></html>
`))

func (k *keeper) statusPage(w http.ResponseWriter, _ *http.Request) {
	list := k.served.Load().list
	page := struct {
		Serial   uint64
		Address  string
		Doubting bool
		Rows     [][]any
	}{Serial: list.Serial, Address: fmt.Sprintf("%s#%x", list.URL, list.Publisher)}
	k.mu.Lock()
	page.Doubting = k.doubting
	for _, m := range k.pool.Members {
		by, health := "a stranger in "+m.Network, faultsOf(m)
		if m.Vouched {
			by = m.Operator
		}
		if m.Last.Fault == "" {
			health = append([]string{fmt.Sprintf("passed in %d ms", m.Last.Took.Milliseconds())}, health...)
		}
		for _, role := range m.Roles {
			page.Rows = append(page.Rows, []any{
				m.Addrs[0], role, m.State(k.Now()), max(list.Traits(role, m.Key).Weight, 1), by, m.Release,
				m.Joined.UTC().Format(time.DateOnly), strings.Join(health, "; "), fmt.Sprintf("%x", m.Key),
			})
		}
	}
	k.mu.Unlock()
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	w.Header().Set("Content-Security-Policy", "default-src 'none'; style-src 'unsafe-inline'")
	_ = statusTemplate.Execute(w, page) // The reader has gone.
}
