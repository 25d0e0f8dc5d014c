package page

import (
	"bufio"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/daemon"
	"keystead.example/keystead/internal/app/ops"
)

// A request is one line of JSON, {"input", "passphrase"}, and then the bytes of a file if the action takes one.
// The answer is lines too: any number of {"step"}, and then {"result"} or {"error"}. Or it is a file.

// maxInput bounds that first line. It has room for dozens of the longest values.
const maxInput = 16 << 20

// call is one request of the page's.
type call struct {
	*Server
	ctx    context.Context // ends when the tab gives up
	client *daemon.Client
	file   io.Reader
	w      http.ResponseWriter
	// sentFile says that the answer has begun as a file.
	sentFile bool
}

func (s *Server) act(w http.ResponseWriter, r *http.Request) {
	c := &call{Server: s, ctx: r.Context(), client: daemon.NewGuest(s.Daemon), w: w}
	defer func() { _ = c.client.Release() }() // A guest has nothing to lose.
	defer func() {
		if r.PathValue("action") != "events" && s.news.latest().Phase != "open" { // It may have outlasted the lock, or held a mistyped passphrase.
			s.news.forget()
		}
	}()
	w.Header().Set("Content-Type", "application/x-ndjson")
	result, err := c.run(r.PathValue("action"), r.Body)
	switch {
	case c.sentFile && err != nil:
		panic(http.ErrAbortHandler) // breaks the connection, so that a part is not saved as the whole
	case err != nil:
		_, _ = io.Copy(io.Discard, io.LimitReader(r.Body, maxImport)) // A browser reads no answer until it has sent the whole file.
		_ = c.send("error", map[string]string{"code": codeOf(err), "message": err.Error()})
	case !c.sentFile:
		_ = c.send("result", json.RawMessage(result))
	}
}

// codeOf has the tab treat a daemon that stopped in a call as it does this server: the work may have been done.
func codeOf(err error) string {
	if errors.Is(err, daemon.ErrInterrupted) {
		return "unanswered"
	}
	return keystead.ErrorCode(err)
}

func (c *call) run(name string, body io.Reader) (string, error) {
	in, file, err := readRequest(body)
	if err != nil {
		return "", err
	}
	c.file = file
	list := plain
	if guarded.has(name) {
		if _, err := daemon.CheckPassphrase.Call(c.ctx, c.client, []byte(in.Passphrase)); err != nil {
			return "", err
		}
		list = guarded
	}
	if own, ok := list.own[name]; ok {
		return own(c, string(in.Input))
	}
	return list.table.Call(c.ctx, c.client, name, string(in.Input))
}

type request struct {
	Input      json.RawMessage `json:"input"`
	Passphrase string          `json:"passphrase"`
}

func readRequest(body io.Reader) (in request, file io.Reader, err error) {
	start := bufio.NewReader(io.LimitReader(body, maxInput))
	line, err := start.ReadString('\n')
	if errors.Is(err, io.EOF) {
		err = fmt.Errorf("%w request: it is cut short, or over %d MiB", keystead.ErrInvalid, maxInput>>20)
	}
	if err == nil {
		err = ops.ParseJSON(line, &in)
	}
	return in, io.MultiReader(start, body), err
}

func (c *call) send(key string, value any) error {
	return json.NewEncoder(c.w).Encode(map[string]any{key: value})
}

// step tells the tab something before the call has ended.
func (c *call) step(value any) error {
	if err := c.send("step", value); err != nil {
		return err
	}
	return http.NewResponseController(c.w).Flush()
}

// sendFile answers with what write writes.
func (c *call) sendFile(write func(io.Writer) (ops.None, error)) (ops.None, error) {
	out := writerFunc(func(p []byte) error {
		c.w.Header().Set("Content-Type", "application/octet-stream")
		c.sentFile = true
		_, err := c.w.Write(p)
		return err
	})
	if _, err := write(out); err != nil {
		return ops.None{}, err
	}
	return ops.None{}, out(nil) // The file may be empty.
}

type writerFunc func([]byte) error

func (f writerFunc) Write(p []byte) (int, error) { return len(p), f(p) }

// questions are those that running calls have put to the owner, by ID.
type questions struct{ sync.Map }

// put returns the ID of a new question. answered is called at most once.
func (q *questions) put(answered func(yes bool)) string {
	id := rand.Text()
	q.Store(id, answered)
	return id
}

// ask shows the owner something, and waits for the action "answer". Anything but a yes is a no.
func (c *call) ask(about string, value any) bool {
	answered := make(chan bool, 1)
	id := c.questions.put(func(yes bool) { answered <- yes })
	defer c.questions.Delete(id)
	if c.step(map[string]any{"question": id, about: value}) != nil {
		return false
	}
	select {
	case yes := <-answered:
		return yes
	case <-c.ctx.Done():
		return false
	}
}

func (c *call) answer(in struct {
	Question string
	Yes      bool
}) (ops.None, error) {
	answered, waits := c.questions.LoadAndDelete(in.Question)
	if !waits {
		return ops.None{}, fmt.Errorf("that question: %w", keystead.ErrNotFound)
	}
	answered.(func(bool))(in.Yes)
	return ops.None{}, nil
}
