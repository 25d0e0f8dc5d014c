package page

import (
	"bufio"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sync"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/ops"
)

// A request is one line of JSON, {"input", "passphrase"}, and then the bytes of a file if the action takes one.
// The answer is lines too: any number of {"step"}, and then {"result"} or {"error"}. Or it is a file.

// maxInput bounds that first line. It has room for dozens of the longest values.
const maxInput = 16 << 20

// ErrUnanswered has the tab treat a host that stopped in a call as it does a lost connection: the work may have been done.
var ErrUnanswered = errors.New("the call was cut off, and may have been done")

// Carrier takes an answer to the tab.
type Carrier interface {
	// Line sends a line at once, unless it is the last.
	Line(line []byte, last bool) error
	// File sends the next part of a file, which may be empty.
	File(part []byte) error
}

// call is one request of the page's.
type call struct {
	*Server
	ctx    context.Context // ends when the tab gives up
	client Host
	file   io.Reader
	out    Carrier
	// sentFile says that the answer has begun as a file.
	sentFile bool
}

// Answer runs one request. It reports false for a file that has failed part of the way, which the tab must not save.
func (s *Server) Answer(ctx context.Context, host Host, action string, request io.Reader, out Carrier) (whole bool) {
	c := &call{Server: s, ctx: ctx, client: host, out: out}
	result, err := c.run(action, request)
	switch {
	case c.sentFile:
		return err == nil
	case err != nil:
		_, _ = io.Copy(io.Discard, io.LimitReader(request, maxImport)) // A browser reads no answer until it has sent the whole file.
		_ = c.send("error", map[string]string{"code": codeOf(err), "message": err.Error()})
	default:
		_ = c.send("result", json.RawMessage(result))
	}
	return true
}

func codeOf(err error) string {
	if errors.Is(err, ErrUnanswered) {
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
	list, offered := plain, c.offered[name]
	if guarded.has(name) || offered.guarded {
		if err := c.client.CheckPassphrase(c.ctx, []byte(in.Passphrase)); err != nil {
			return "", err
		}
		list = guarded
	}
	if offered.run != nil {
		return offered.run(c, string(in.Input))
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
	line, err := json.Marshal(map[string]any{key: value})
	if err != nil {
		return err
	}
	return c.out.Line(line, key != "step")
}

// step tells the tab something before the call has ended.
func (c *call) step(value any) error { return c.send("step", value) }

// sendFile answers with what write writes.
func (c *call) sendFile(write func(io.Writer) (ops.None, error)) (ops.None, error) {
	out := writerFunc(func(p []byte) error {
		c.sentFile = true
		return c.out.File(p)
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
