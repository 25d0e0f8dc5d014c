package link

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/cgi" //nolint:gosec // It serves git alone, inside the benchmark's namespace.
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"keystead.example/keystead/lab/rig"
	"keystead.example/keystead/lab/uplink"
)

// sealing is what encrypting a record would add: a nonce, a tag and a little framing.
const sealing = 48

// git keeps a file for each record, in signed commits, on a server with TLS 1.3. It tells nobody of a push, so each pull
// starts at the first moment that it could succeed, and checks only the last signature. That is its best case.
type git struct {
	*world
	url     string
	files   map[string][]byte
	pulling sync.Mutex
}

func newGit(w *world) *git {
	g := &git{world: w, url: "https://" + uplink.Far + "/store.git", files: map[string][]byte{}}
	run := func(program string, args ...string) { must(rig.Output(w.command(false, program, args...), "")) }
	run("ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", w.path("key"))
	run("openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-subj", "/CN="+uplink.Far,
		"-addext", "subjectAltName=IP:"+uplink.Far, "-keyout", w.path("tls.key"), "-out", w.path("tls.pem"))
	check(os.WriteFile(w.path("signers"), append([]byte("owner@example.org "), must(os.ReadFile(w.path("key.pub")))...), 0o600))
	// Go's CGI takes no chunked request, so a push must fit in postBuffer.
	check(os.WriteFile(w.path(".gitconfig"), fmt.Appendf(nil, `[user]
name = owner
email = owner@example.org
signingKey = %s
[gpg]
format = ssh
[gpg "ssh"]
allowedSignersFile = %s
[init]
defaultBranch = main
[http]
sslCAInfo = %s
receivepack = true
postBuffer = 1g
`, w.path("key"), w.path("signers"), w.path("tls.pem")), 0o600))
	check(os.Mkdir(w.path("device", laptop), 0o700))
	g.git(laptop, "init", "--bare", w.path("store.git"))
	backend := filepath.Join(strings.TrimSpace(g.git(laptop, "--exec-path")), "git-http-backend")
	listener := must(tls.Listen("tcp", uplink.Far+":443", &tls.Config{
		Certificates: []tls.Certificate{must(tls.LoadX509KeyPair(w.path("tls.pem"), w.path("tls.key")))}, MinVersion: tls.VersionTLS13,
	}))
	server := http.Server{ReadHeaderTimeout: time.Minute, ErrorLog: log.New(io.Discard, "", 0), Handler: &cgi.Handler{
		Path: backend, Env: []string{"GIT_PROJECT_ROOT=" + w.dir, "GIT_HTTP_EXPORT_ALL=1", "HOME=" + w.dir},
	}}
	go server.Serve(listener) //nolint:errcheck // It ends with the process, and git reports any failure.
	g.git(laptop, "clone", "-q", g.url, ".")
	g.miss(w.records, true)
	return g
}

func (g *git) run(i int, args ...string) (string, error) {
	cmd := g.command(i == phone, "git", append([]string{"-C", g.path("device", i)}, args...)...)
	cmd.Env = []string{"HOME=" + g.dir, "GIT_CONFIG_NOSYSTEM=1", "PATH=" + os.Getenv("PATH")}
	return rig.Output(cmd, "")
}

func (g *git) git(i int, args ...string) string { return must(g.run(i, args...)) }

func (g *git) write(i int, name string, content []byte) {
	file := filepath.Join(g.path("device", i), name)
	check(os.MkdirAll(filepath.Dir(file), 0o700))
	check(os.WriteFile(file, content, 0o600))
	g.files[name] = content
}

func noise(size int) []byte { return must(io.ReadAll(io.LimitReader(rand.Reader, int64(size)))) }

func (g *git) writeRecord(path string) {
	content := g.owner.File(path)
	if g.peer == "git-sealed" {
		content = noise(len(content) + sealing)
	}
	g.write(laptop, path, content)
}

func (g *git) commit(i int, path string) {
	g.git(i, "add", path)
	g.git(i, "commit", "-q", "-S", "-m", "edit")
}

func (g *git) push(i int) { g.git(i, "push", "-q", "-u", "origin", "main") }

func (g *git) pull(i int) (time.Time, error) {
	g.pulling.Lock()
	defer g.pulling.Unlock()
	_, err := g.run(i, "pull", "-q", "--ff-only", "--verify-signatures")
	return time.Now(), err
}

func (g *git) firstSync() sample {
	check(os.RemoveAll(g.path("device", phone)))
	check(os.Mkdir(g.path("device", phone), 0o700))
	s := sample{from: time.Now()}
	g.git(phone, "clone", "-q", g.url, ".")
	g.git(phone, "verify-commit", "HEAD")
	s.to = time.Now()
	return s
}

func (g *git) miss(n int, imported bool) {
	for range n {
		if imported {
			g.writeRecord(g.owner.Add().Path)
			continue
		}
		path := g.owner.Edit().Path
		g.writeRecord(path)
		g.commit(laptop, path)
	}
	if imported {
		g.commit(laptop, ".")
	}
	g.push(laptop)
	g.sleep(time.Second)
}

func (g *git) wake() sample { return sample{from: time.Now(), to: must(g.pull(phone))} }

func (g *git) stay() {}

func (g *git) sendFile(from, size int) func() time.Time {
	name := fmt.Sprint("file", len(g.files))
	g.write(from, name, noise(size))
	g.commit(from, name)
	g.push(from)
	var (
		at   time.Time
		err  error
		done sync.WaitGroup
	)
	done.Go(func() { at, err = g.pull(1 - from) })
	return func() time.Time {
		done.Wait()
		return must(at, err)
	}
}

func (g *git) sendPassword() sample {
	s, path := sample{from: time.Now()}, g.owner.NewPassword().Path
	g.writeRecord(path)
	g.commit(laptop, path)
	g.push(laptop)
	s.to = must(g.pull(phone))
	return s
}

func (g *git) verify() {
	for name, want := range g.files {
		if !bytes.Equal(must(os.ReadFile(filepath.Join(g.path("device", phone), name))), want) {
			check(fmt.Errorf("git's phone has a wrong %s", name))
		}
	}
}
