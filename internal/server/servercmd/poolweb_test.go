package servercmd

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"keystead.example/keystead/internal/host/certificate"
	"keystead.example/keystead/internal/host/public"
	"keystead.example/keystead/internal/host/publisher"
	"keystead.example/keystead/internal/proto/wire"
)

// viaProxy asks as a reverse proxy would for a client. Nothing is sent to that client's address.
func (k kept) viaProxy(t *testing.T, client, method, query string, body []byte) (status int, answer string) {
	request := must(http.NewRequestWithContext(t.Context(), method, k.url+"?"+query, bytes.NewReader(body)))
	request.Header.Set("X-Forwarded-For", client)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return response.StatusCode, strings.TrimSpace(string(text))
}

func TestOneNetworkCannotKeepOthersFromRegistering(t *testing.T) {
	t.Parallel()
	k, key := keep(t, PoolOptions{Dir: t.TempDir(), AllowPrivate: true, TrustedProxies: public.Ranges("127.0.0.1/32")}), newKey()
	relay, silent := launch(t, Options{Role: wire.Relay, Key: key}).entry, must(net.Listen("tcp", "127.0.0.1:0"))
	defer silent.Close()
	for i := range requestsAtOnce {
		go k.viaProxy(t, fmt.Sprint("10.1.0.", i), http.MethodPost, "join", k.wish(newKey(), wire.Relay, silent.Addr().String()))
	}
	for range requestsAtOnce {
		defer must(silent.Accept()).Close()
	}
	if status, answer := k.viaProxy(t, "10.2.0.1", http.MethodPost, "join", k.wish(key, wire.Relay, relay.Addr)); status != http.StatusOK {
		t.Errorf("while a crowd's probes hang, a volunteer is told %q", answer)
	}
}

func TestOneNetworkCannotUseUpEveryAllowance(t *testing.T) {
	t.Parallel()
	k := &keeper{metrics: newKeeperMetrics(newRegistry())}
	served := 0
	serve := k.limiter()(func(http.ResponseWriter, *http.Request) { served++ })
	for site := range 4 * sourceBuckets {
		serve(httptest.NewRecorder(), &http.Request{RemoteAddr: fmt.Sprintf("[2001:db8:%x::1]:1", site)})
	}
	if served < sourceBurst*sourcesPerNetwork || served > sourceBuckets {
		t.Errorf("the sites of one network were served %d times", served)
	}
}

func TestTheFullestNetworkGivesUpItsOldestSeat(t *testing.T) {
	s := seats{most: 3}
	var unseated []string
	take := func(from string) (func(), bool) {
		return s.take(netip.MustParseAddr(from), func() { unseated = append(unseated, from) })
	}
	take("10.2.0.1")
	late, _ := take("10.1.0.1")
	take("10.1.0.2")
	if _, ok := take("10.1.0.3"); ok {
		t.Error("the fullest network has taken another seat")
	}
	take("10.3.0.1")
	late() // It has lost its seat, and frees no other.
	leave, _ := take("10.4.0.1")
	leave()
	if take("10.5.0.1"); !slices.Equal(unseated, []string{"10.1.0.1", "10.2.0.1"}) {
		t.Errorf("%v were unseated", unseated)
	}
}

func TestOnlyATrustedProxyNamesItsClient(t *testing.T) {
	t.Parallel()
	for want, trusted := range map[string][]netip.Prefix{"192.0.2.7": public.Ranges("127.0.0.1/32"), "127.0.0.1": nil} {
		k := keep(t, PoolOptions{Dir: t.TempDir(), TrustedProxies: trusted})
		if _, seen := k.viaProxy(t, "192.0.2.7", http.MethodGet, "address", nil); seen != want {
			t.Errorf("with the proxies %v it sees %s", trusted, seen)
		}
	}
}

func TestAKeeperWithACertificateSpeaksHTTPS(t *testing.T) {
	t.Parallel()
	key, file := newKey(), filepath.Join(t.TempDir(), "site.pem")
	template := &x509.Certificate{IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, NotAfter: time.Now().Add(time.Hour)}
	text := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: must(x509.CreateCertificate(rand.Reader, template, template, key.Public().(ed25519.PublicKey), key))})
	must(0, os.WriteFile(file, append(text, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(key))})...), 0o600))
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(text)
	web := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, DisableKeepAlives: true}

	o := PoolOptions{Dir: t.TempDir(), AllowPrivate: true, Certificate: certificate.Source{CertFile: file}}
	k := keep(t, o)
	relay := launch(t, Options{Role: wire.Relay, Join: Join{Address: k.address}, Web: web}).entry
	for began := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		list, _, err := publisher.Fetch(t.Context(), web, k.url, "")
		if err != nil || !strings.HasPrefix(list.URL, "https://") || time.Since(began) > 2*time.Minute {
			t.Fatalf("%s has %+v: %v", k.url, list, err)
		}
		if _, listed := list.Find(wire.Relay, relay.Key); listed {
			break
		}
	}
	o.Dir, o.Listen, o.URL = t.TempDir(), "127.0.0.1:0", "http://pool.example/"
	if err := RunPool(t.Context(), o); err == nil || !strings.Contains(err.Error(), "https://") {
		t.Errorf("with a plain address: %v", err)
	}
}
