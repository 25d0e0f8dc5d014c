package servercmd

import (
	"fmt"
	"hash/maphash"
	"io"
	"net/http"
	"net/netip"
	"strconv"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"keystead.example/keystead/internal/server/gateway"
	"keystead.example/keystead/internal/server/pool"
)

// This file is what a keeper answers over HTTP.

const (
	// One source may start a rack of servers at once, and then ask every few seconds.
	sourceEvery, sourceBurst = 3 * time.Second, 30
	// Sources share a fixed number of allowances, so that no crowd of them takes memory.
	sourceBuckets = 4096
	// requestsAtOnce bounds the probes that registrations cause, and the proofs that are being checked.
	requestsAtOnce = 64
	maxPostedProof = 1 << 20
	// roundsPerRegistration is how often a server says again that it is there.
	roundsPerRegistration = 10
)

// handler tells requests apart by their method and query, so that the list may have any path.
func (k *keeper) handler() http.Handler {
	limit := k.limiter()
	register, convict, status := limit(k.register), limit(k.convict), limit(k.statusPage)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Content-Type", "text/plain; charset=utf-8")
		switch query := r.URL.RawQuery; {
		case r.Method == http.MethodPost && query == "join":
			register(w, r)
		case r.Method == http.MethodPost && query == "proof":
			convict(w, r)
		case r.Method != http.MethodGet && r.Method != http.MethodHead:
			http.Error(w, "post to ?join or ?proof", http.StatusMethodNotAllowed)
		case query == "address":
			fmt.Fprintln(w, sourceOf(r).Addr())
		case query == "status" || r.URL.Path == "/" && strings.Contains(r.Header.Get("Accept"), "text/html"):
			status(w, r)
		default:
			k.edition(w, r)
		}
	})
}

func sourceOf(r *http.Request) netip.AddrPort {
	from, _ := netip.ParseAddrPort(r.RemoteAddr)
	return netip.AddrPortFrom(from.Addr().Unmap(), from.Port())
}

func (k *keeper) limiter() func(http.HandlerFunc) http.HandlerFunc {
	seed, running := maphash.MakeSeed(), make(chan struct{}, requestsAtOnce)
	var buckets [sourceBuckets]*rate.Limiter
	for i := range buckets {
		buckets[i] = rate.NewLimiter(rate.Every(sourceEvery), sourceBurst)
	}
	allow := func(from netip.AddrPort) bool {
		if k.AllowPrivate && !gateway.MaySend(from, nil) {
			return true
		}
		source, _ := from.Addr().Prefix(min(from.Addr().BitLen(), 48))
		return buckets[maphash.Comparable(seed, source)%sourceBuckets].Allow()
	}
	return func(serve http.HandlerFunc) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			if allow(sourceOf(r)) {
				select {
				case running <- struct{}{}:
					defer func() { <-running }()
					serve(w, r)
					return
				default:
				}
			}
			k.metrics.requests.WithLabelValues("limited").Inc()
			http.Error(w, "too many requests; try again soon", http.StatusTooManyRequests)
		}
	}
}

func (k *keeper) edition(w http.ResponseWriter, r *http.Request) {
	e, h := k.served.Load(), w.Header()
	h.Set("ETag", e.tag)
	h.Set("Cache-Control", "no-cache")
	h.Set("Vary", "Accept-Encoding")
	h.Set("Access-Control-Allow-Origin", "*") // It is public, and browsers follow it too.
	if strings.Contains(r.Header.Get("If-None-Match"), e.tag) {
		k.metrics.requests.WithLabelValues("unchanged").Inc()
		w.WriteHeader(http.StatusNotModified)
		return
	}
	body := e.text
	if strings.Contains(r.Header.Get("Accept-Encoding"), "gzip") {
		body = e.packed
		h.Set("Content-Encoding", "gzip")
	}
	h.Set("Content-Type", "application/json")
	h.Set("Content-Length", strconv.Itoa(len(body)))
	k.metrics.requests.WithLabelValues("edition").Inc()
	_, _ = w.Write(body)
}

func (k *keeper) refuse(w http.ResponseWriter, err error) {
	k.metrics.requests.WithLabelValues("refused").Inc()
	http.Error(w, err.Error(), http.StatusBadRequest)
}

func (k *keeper) register(w http.ResponseWriter, r *http.Request) {
	standing, err := k.admit(r)
	if err != nil {
		k.refuse(w, err)
		return
	}
	k.metrics.requests.WithLabelValues("registered").Inc()
	w.Header().Set("Retry-After", strconv.Itoa(int((k.ProbeEvery * roundsPerRegistration).Seconds())))
	fmt.Fprintln(w, standing)
}

// admit probes a newcomer before it answers, so that its operator is told what is wrong.
func (k *keeper) admit(r *http.Request) (standing string, err error) {
	data, err := io.ReadAll(io.LimitReader(r.Body, pool.MaxRegistration+1))
	if err != nil {
		return "", err
	}
	wish, err := pool.ParseRegistration(data)
	if err != nil {
		return "", err
	}
	k.mu.Lock()
	needsProbe, err := k.pool.Check(wish, k.Now())
	k.mu.Unlock()
	if err != nil {
		return "", err
	}
	var report *pool.Report
	if needsProbe {
		report = new(k.prober.probe(r.Context(), wish))
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	var was pool.State
	if m := k.pool.Find(wish.Key); m != nil {
		was = m.State(k.Now())
	}
	if err := k.pool.Admit(wish, report, k.Now()); err != nil {
		return "", err
	}
	m := k.pool.Find(wish.Key)
	state := m.State(k.Now())
	if needsProbe || state != was { // Anything else can wait for the round.
		k.Logger.Info("a server is "+string(state), "server", m.Addrs[0], "key", fmt.Sprintf("%x", m.Key))
		k.noteChange()
	}
	parts := append([]string{string(state)}, faultsOf(m)...)
	if m.Vouch != [64]byte{} && !m.Vouched {
		parts = append(parts, "the vouch is not by an operator of this name in the charter")
	}
	return strings.Join(parts, "; "), nil
}

func faultsOf(m *pool.Member) []string {
	if m.Last.Fault != "" {
		return []string{m.Last.Fault}
	}
	return m.Last.Notes
}

// convict takes proofs from anybody, since they prove themselves. It answers once the ban is stored.
func (k *keeper) convict(w http.ResponseWriter, r *http.Request) {
	liars, err := convictions(r.Body, maxPostedProof)
	if err != nil {
		k.refuse(w, err)
		return
	}
	removed := 0
	k.mu.Lock()
	for _, key := range liars {
		if k.pool.Convict(key) {
			k.Logger.Warn("a mailbox is banned, since it signed two receipts that contradict each other", "key", fmt.Sprintf("%x", key))
			removed++
		}
	}
	k.mu.Unlock()
	if removed > 0 && k.publish() != nil {
		http.Error(w, "the keeper cannot store the ban yet", http.StatusServiceUnavailable)
		return
	}
	k.metrics.requests.WithLabelValues("proof").Inc()
	fmt.Fprintf(w, "the proofs hold; servers removed: %d\n", removed)
}
