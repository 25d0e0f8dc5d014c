package page

import (
	"encoding/json"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"keystead.example/keystead/internal/app/page/origin"
	"keystead.example/keystead/internal/vault/site"
)

func (r *rig) wantStatus(want int, method string, headers set) {
	r.Helper()
	got := r.send(method, "/api/overview", strings.NewReader("{\"input\":{}}\n"), headers)
	if got.StatusCode != want || (got.Header.Get("Keystead-Proof") != "") != (want == http.StatusOK) {
		r.Errorf("%s with %v: got %s and %v, want %d", method, headers, got.Status, got.Header, want)
	}
}

func TestTheCodeIsSwappedForTheTokenOnce(t *testing.T) {
	t.Parallel()
	r := newFolder(t)
	_, code, _ := strings.Cut(r.Address(), "#")
	swap := func(code string) answer {
		return r.send(http.MethodPost, "/session", nil, set{"Authorization": "Bearer " + code})
	}
	for _, wrong := range []string{"", code[1:], r.gate.token} {
		if got := swap(wrong); got.StatusCode != http.StatusUnauthorized {
			t.Errorf("a wrong code got %s", got.Status)
		}
	}
	var session struct{ Token string }
	r.ok(json.NewDecoder(swap(code).Body).Decode(&session))
	r.wantStatus(http.StatusOK, http.MethodPost, set{"Authorization": "Bearer " + session.Token})
	if got := swap(code); got.StatusCode != http.StatusUnauthorized {
		t.Errorf("a second use got %s", got.Status)
	}
}

func TestAnUnusedCodeExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for wait, want := range map[time.Duration]int{9 * time.Minute: http.StatusOK, 11 * time.Minute: http.StatusUnauthorized} {
			g, got, req := newGate("example.com"), httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/session", nil)
			req.Header.Set("Authorization", "Bearer "+g.code)
			time.Sleep(wait)
			if g.before(nil).ServeHTTP(got, req); got.Code != want {
				t.Errorf("after %v: got %d, want %d", wait, got.Code, want)
			}
		}
	})
}

func TestOnlyTheTokenInAHeaderGetsIn(t *testing.T) {
	t.Parallel()
	r := newFolder(t)
	for _, wrong := range []string{"", "Bearer ", "Bearer null", "Bearer " + r.gate.code, "Bearer " + r.gate.proof} {
		r.wantStatus(http.StatusUnauthorized, http.MethodPost, set{"Authorization": wrong, "Cookie": "token=" + r.gate.token})
	}
}

func TestAnotherNameForTheAddressIsRefused(t *testing.T) {
	t.Parallel()
	r := newFolder(t)
	port := strings.TrimPrefix(r.gate.host, "127.0.0.1")
	for _, host := range []string{"rebound.example" + port, "localhost" + port, "127.0.0.1", "127.0.0.1:1"} {
		r.wantStatus(http.StatusMisdirectedRequest, http.MethodPost, set{"Host": host})
		if got := r.send(http.MethodGet, "/", nil, set{"Host": host}); got.StatusCode != http.StatusMisdirectedRequest {
			t.Errorf("the page itself, as %s: %s", host, got.Status)
		}
	}
}

func TestOnlyAPostFromThePageItselfIsServed(t *testing.T) {
	t.Parallel()
	r := newFolder(t)
	r.wantStatus(http.StatusOK, http.MethodPost, set{"Sec-Fetch-Site": "same-origin", "Origin": "http://" + r.gate.host})
	for _, method := range []string{http.MethodGet, http.MethodHead, http.MethodPut, http.MethodOptions} {
		r.wantStatus(http.StatusMethodNotAllowed, method, nil)
	}
	for _, from := range []set{{"Sec-Fetch-Site": "same-site"}, {"Sec-Fetch-Site": "cross-site"}, {"Origin": "http://127.0.0.1:1"}, {"Origin": "null"}} {
		r.wantStatus(http.StatusForbidden, http.MethodPost, from)
	}
}

func TestEveryAnswerHasThePolicyAndNoCookie(t *testing.T) {
	t.Parallel()
	r := newFolder(t)
	answers := []answer{
		r.send(http.MethodGet, "/", nil, nil), r.send(http.MethodGet, "/missing", nil, nil), r.post("overview", object{}, "", ""),
		r.send(http.MethodPost, "/session", nil, set{"Authorization": "Bearer " + r.gate.code}),
	}
	files, err := Files.ReadDir("web")
	r.ok(err)
	for _, file := range files {
		answers = append(answers, r.send(http.MethodGet, "/"+file.Name(), nil, nil))
	}
	for _, a := range answers {
		policy := a.Header.Get("Content-Security-Policy")
		for _, rule := range []string{"default-src 'none';", "script-src 'self';", "connect-src 'self';", "frame-ancestors 'none';", "require-trusted-types-for 'script';"} {
			if !strings.Contains(policy, rule) {
				t.Errorf("%s lacks %s", a.Request.URL.Path, rule)
			}
		}
		if len(a.Cookies()) > 0 || a.Header.Get("Cache-Control") != "no-store" || a.Header.Get("Content-Type") == "" {
			t.Errorf("%s has the headers %v", a.Request.URL.Path, a.Header)
		}
	}
}

// Not every browser enforces Trusted Types.
func TestNoScriptParsesHTMLOrStoresAnythingForGood(t *testing.T) {
	forbidden := regexp.MustCompile(`(inner|outer|Adjacent|set|parse)HTML|document\.(write|cookie)|DOMParser|ContextualFragment|srcdoc|localStorage|indexedDB`)
	scripts, _ := fs.Glob(Files, "web/*.js")
	if len(scripts) == 0 {
		t.Fatal("there are no scripts")
	}
	for _, name := range scripts {
		if text, err := Files.ReadFile(name); err != nil || forbidden.Match(text) {
			t.Errorf("%s uses %q (%v)", name, forbidden.Find(text), err)
		}
	}
}

func TestEachRunHasANewPortThatTheBrowsersHostRefuses(t *testing.T) {
	ports := map[string]bool{}
	for range 20 {
		s, err := Listen(t.Context(), Config{})
		if err != nil {
			t.Fatal(err)
		}
		ports[s.gate.host] = true
		if at, err := site.Parse(s.Address()); err != nil || !origin.Is(at) || s.listener.Close() != nil {
			t.Fatalf("%s is not known as the page's (%v)", s.gate.host, err)
		}
	}
	if len(ports) < 15 {
		t.Errorf("20 runs used only the ports %v", ports)
	}
}
