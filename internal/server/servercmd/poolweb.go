package servercmd

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"net/http"
	"net/netip"
	"strconv"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"keystead.example/keystead/internal/host/public"
	"keystead.example/keystead/internal/server"
	"keystead.example/keystead/internal/server/pool"
)

// This file is what a keeper answers over HTTP.

const (
	// One source may start a rack of servers at once, and then ask every few seconds.
	sourceEvery, sourceBurst = 3 * time.Second, 30
	// Sources share a fixed number of allowances, so that no crowd of them takes memory.
	sourceBuckets = 4096
	// A network has as much as a few sources, or one IPv6 customer could use up every allowance.
	sourcesPerNetwork = 8
	// requestsAtOnce bounds each kind of request that takes time or memory.
	requestsAtOnce = 64
	maxPostedProof = 1 << 20
	// roundsPerRegistration is how often a server says again that it is there.
	roundsPerRegistration = 10
)

var errCrowded = errors.New("too many requests; try again soon")

// handler tells requests apart by their method and query, so that the list may have any path.
func (k *keeper) handler() http.Handler {
	limit := k.limiter()
	register, convict, status := limit(k.register), limit(k.seated(k.convict)), limit(k.seated(k.statusPage))
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*") // All is public, and browsers are devices too.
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
			fmt.Fprintln(w, k.sourceOf(r))
		case query == "status" || r.URL.Path == "/" && strings.Contains(r.Header.Get("Accept"), "text/html"):
			status(w, r)
		default:
			k.edition(w, r)
		}
	})
}

func (k *keeper) sourceOf(r *http.Request) netip.Addr {
	return server.ClientAddr(r, k.TrustedProxies).Addr().Unmap()
}

// allowances limits the rate of each key.
type allowances struct {
	seed    maphash.Seed
	buckets [sourceBuckets]*rate.Limiter
}

func newAllowances(sources int) *allowances {
	a := &allowances{seed: maphash.MakeSeed()}
	for i := range a.buckets {
		a.buckets[i] = rate.NewLimiter(rate.Every(sourceEvery/time.Duration(sources)), sourceBurst*sources)
	}
	return a
}

func (a *allowances) of(key string) *rate.Limiter {
	return a.buckets[maphash.String(a.seed, key)%sourceBuckets]
}

func (k *keeper) limiter() func(http.HandlerFunc) http.HandlerFunc {
	sources, networks := newAllowances(1), newAllowances(sourcesPerNetwork)
	allow := func(from netip.Addr) bool {
		if k.AllowPrivate && !public.Is(from) {
			return true
		}
		prefix, _ := from.Prefix(min(from.BitLen(), 48))
		source := sources.of(prefix.String())
		// A request that either refuses costs the other nothing.
		return source.Tokens() >= 1 && networks.of(pool.NetworkOf(from)).Allow() && source.Allow()
	}
	return func(serve http.HandlerFunc) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			if allow(k.sourceOf(r)) {
				serve(w, r)
			} else {
				k.refuse(w, errCrowded)
			}
		}
	}
}

// seated is for requests that wait on nothing but their own connection.
func (k *keeper) seated(serve http.HandlerFunc) http.HandlerFunc {
	places := &seats{most: requestsAtOnce}
	return func(w http.ResponseWriter, r *http.Request) {
		conn := http.NewResponseController(w)
		leave, ok := places.take(k.sourceOf(r), func() { _, _ = conn.SetReadDeadline(time.Now()), conn.SetWriteDeadline(time.Now()) })
		if !ok {
			k.refuse(w, errCrowded)
			return
		}
		defer leave()
		serve(w, r)
	}
}

func (k *keeper) edition(w http.ResponseWriter, r *http.Request) {
	e, h := k.served.Load(), w.Header()
	h.Set("ETag", e.tag)
	h.Set("Cache-Control", "no-cache")
	h.Set("Vary", "Accept-Encoding")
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
	outcome, status := "refused", http.StatusBadRequest
	if errors.Is(err, errCrowded) {
		outcome, status = "limited", http.StatusTooManyRequests
	}
	k.metrics.requests.WithLabelValues(outcome).Inc()
	http.Error(w, err.Error(), status)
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
	places := &k.strangersProbes
	if k.pool.Vouches(wish) {
		places = &k.vouchedProbes
	}
	k.mu.Unlock()
	if err != nil {
		return "", err
	}
	var report *pool.Report
	if needsProbe {
		ctx, cancel := context.WithCancel(r.Context())
		defer cancel()
		leave, ok := places.take(k.sourceOf(r), cancel)
		if !ok {
			return "", errCrowded
		}
		if report = new(k.prober.probe(ctx, wish)); report.Fault == "" {
			k.askForEdition(ctx, wish)
		}
		if leave(); ctx.Err() != nil {
			return "", errCrowded
		}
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
