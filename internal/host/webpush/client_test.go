package webpush

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"keystead.example/keystead/internal/host/public"
)

// rig is a client whose resolver and dialer are fakes. Whatever it dials, only the test's own server answers.
type rig struct {
	*Client
	names  map[string][]string
	mu     sync.Mutex
	dialed []string
}

const (
	publicAddr = "9.9.9.1"
	deadAddr   = "9.9.9.2"
)

func newRig(t *testing.T, serve http.HandlerFunc, private ...string) *rig {
	server := httptest.NewTLSServer(serve) // Its certificate is for example.com.
	t.Cleanup(server.Close)
	r := &rig{names: map[string][]string{"example.com": {publicAddr}}}
	r.Client = must(NewClient(func(ctx context.Context, addr string) (net.Conn, error) {
		r.mu.Lock()
		r.dialed = append(r.dialed, addr)
		r.mu.Unlock()
		if strings.HasPrefix(addr, deadAddr) {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		return new(net.Dialer).DialContext(ctx, "tcp", server.Listener.Addr().String())
	}, private))
	t.Cleanup(r.Close)
	r.lookUp = func(_ context.Context, host string) (addrs []netip.Addr, _ error) {
		for _, text := range r.names[host] {
			addrs = append(addrs, netip.MustParseAddr(text))
		}
		return addrs, nil
	}
	r.ownNetworks = func() []netip.Prefix { return public.Ranges("2a01:4f8:1:2::7/64", "9.9.8.7/24") }
	roots := x509.NewCertPool()
	roots.AddCert(server.Certificate())
	r.public.TLSClientConfig, r.private.TLSClientConfig = &tls.Config{RootCAs: roots}, &tls.Config{RootCAs: roots}
	return r
}

func (r *rig) post(t *testing.T, endpoint string) Result {
	_, to := newReceiver(endpoint)
	result := r.Post(t.Context(), to, "topic", []byte("body"))
	if result.Err != nil && strings.Contains(result.Err.Error(), "secret") {
		t.Errorf("an error shows the endpoint: %v", result.Err)
	}
	return result
}

func created(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusCreated) }

func TestARequestIsAsTheRFCAsks(t *testing.T) {
	r := newRig(t, func(w http.ResponseWriter, request *http.Request) {
		h, body := request.Header, string(must(io.ReadAll(request.Body)))
		got := []string{request.Method, request.RequestURI, body, h.Get("TTL"), h.Get("Topic"), h.Get("Content-Encoding"), h.Get("User-Agent")}
		if want := []string{"POST", "/secret?up=1", "body", "86400", "topic", "aes128gcm", ""}; !slices.Equal(got, want) {
			t.Errorf("the request has %q, want %q", got, want)
		}
		created(w, request)
	})
	r.names["example.com"] = []string{deadAddr, publicAddr}
	if result := r.post(t, "https://example.com/secret?up=1"); result != (Result{}) {
		t.Fatal(result)
	}
}

func TestStatusCodes(t *testing.T) {
	for _, c := range []struct {
		code       int
		retryAfter string
		verdict    Verdict
		wait       time.Duration
	}{
		{200, "", Accepted, 0}, {201, "", Accepted, 0}, {202, "", Accepted, 0},
		{307, "", Refused, 0}, {400, "", Refused, 0}, {401, "", Refused, 0}, {403, "", Refused, 0},
		{404, "", Gone, 0}, {410, "", Gone, 0}, {413, "", TooLarge, 0},
		{429, "90", Failed, 90 * time.Second}, {429, "soon", Failed, 0}, {429, "-5", Failed, 0},
		{503, "Tue, 01 Jan 2030 00:02:00 GMT", Failed, 2 * time.Minute}, {500, "", Failed, 0},
	} {
		r := newRig(t, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Date", "Tue, 01 Jan 2030 00:00:00 GMT")
			w.Header().Set("Retry-After", c.retryAfter)
			w.Header().Set("Location", "https://elsewhere.example/secret")
			w.WriteHeader(c.code)
		})
		got := r.post(t, "https://example.com/secret")
		if got.Verdict != c.verdict || got.RetryAfter != c.wait || (got.Err == nil) != (c.verdict == Accepted) || len(r.dialed) != 1 {
			t.Errorf("%d: %+v, after dialling %v", c.code, got, r.dialed)
		}
	}
}

func TestNothingIsDialledOnTheSendersOwnNetwork(t *testing.T) {
	r := newRig(t, created, "https://allowed.example:8443")
	endpoints := []string{"http://example.com/secret", "https://allowed.example/secret", "http://allowed.example:8443/secret"}
	r.names["allowed.example"] = []string{"10.0.0.5"}
	for i, addr := range []string{
		"127.0.0.1", "0.0.0.0", "0.1.2.3", "10.1.2.3", "172.16.0.1", "192.168.1.1", "169.254.169.254", "100.100.100.200",
		"168.63.129.16", "192.0.0.192", "198.18.0.1", "224.0.0.1", "255.255.255.255", "9.9.8.1",
		"::", "::1", "::ffff:127.0.0.1", "::ffff:10.0.0.1", "::10.0.0.1", "fe80::1", "fec0::1", "fd00:ec2::254", "ff02::1",
		"64:ff9b::10.0.0.1", "64:ff9b::9.9.8.1", "64:ff9b:1::1", "2002:a00:1::", "2001::1", "2a01:4f8:1:2::1",
	} {
		name := strings.Repeat("a", i+1) + ".example"
		r.names[name] = []string{publicAddr, addr}
		endpoints = append(endpoints, "https://"+name+"/secret", "https://"+net.JoinHostPort(addr, "443")+"/secret")
	}
	for _, endpoint := range endpoints {
		if result := r.post(t, endpoint); result.Verdict != Refused || !errors.Is(result.Err, ErrNotPublic) {
			t.Errorf("%s: %+v", endpoint, result)
		}
	}
	for _, endpoint := range []string{
		"https://[fe80::1%25eth0]/secret", "https://allowed.example:8443@example.com/secret", "file:///secret", "https:///secret",
		"https://ex\u0430mple.com/secret", "https://example.com/secret" + strings.Repeat("x", MaxEndpoint),
	} {
		if result := r.post(t, endpoint); result.Verdict != Refused {
			t.Errorf("%s: %+v", endpoint, result)
		}
	}
	if len(r.dialed) > 0 {
		t.Fatalf("dialled %v", r.dialed)
	}
}

func TestOnlyTheCheckedAddressIsDialled(t *testing.T) {
	for _, addr := range []string{publicAddr, "2a01:4f8:1:3::1", "64:ff9b::909:901"} {
		r := newRig(t, created)
		r.names["example.com"] = []string{addr}
		if result := r.post(t, "https://example.com/secret"); result.Err != nil || !slices.Equal(r.dialed, []string{net.JoinHostPort(addr, "443")}) {
			t.Errorf("%+v, after dialling %v", result, r.dialed)
		}
		// The name now leads elsewhere.
		r.Close()
		r.names["example.com"] = []string{"192.168.1.1"}
		if r.post(t, "https://example.com:444/secret"); len(r.dialed) != 1 {
			t.Errorf("dialled %v", r.dialed)
		}
	}
}

func TestASendersOwnSettingAllowsAPrivateService(t *testing.T) {
	r := newRig(t, created, "https://EXAMPLE.com:443/")
	r.names["example.com"] = []string{"10.0.0.5"}
	if result := r.post(t, "https://example.com/secret"); result.Err != nil {
		t.Fatal(result)
	}
	for _, text := range []string{"", "example.com", "https://example.com/topic"} {
		if _, err := ParseService(text); err == nil {
			t.Errorf("%q is taken for a service", text)
		}
	}
}

func TestNoNameIsLookedUpBehindAProxyThatHidesThem(t *testing.T) {
	for _, allowed := range [][]string{nil, {"https://example.com"}} {
		r := newRig(t, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusCreated) }, allowed...)
		r.MayLookUp = func(string) bool { return false }
		r.lookUp = func(context.Context, string) ([]netip.Addr, error) {
			t.Error("the name was looked up")
			return nil, errors.New("no answer")
		}
		verdict, dialed := Refused, []string(nil)
		if allowed != nil {
			verdict, dialed = Accepted, []string{"example.com:443"}
		}
		if result := r.post(t, "https://example.com/up"); result.Verdict != verdict || !slices.Equal(r.dialed, dialed) {
			t.Errorf("with %q allowed: %+v, after dialling %q", allowed, result, r.dialed)
		}
	}
}
