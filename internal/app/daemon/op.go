package daemon

import "context"

// An Op is one thing that a client can ask of a vault.
type Op[In, Out any] struct{ name string }

// None is the input or result of an Op that has none.
type None struct{}

// access says whether an operation needs the vault unlocked.
type access bool

const (
	worksLocked access = false
	needsKeys   access = true
)

type operation struct {
	access access
	run    func(ctx context.Context, s *session, input []byte) (any, error)
}

var operations = map[string]operation{}

// define registers what the host does for an Op. Run's context ends when the
// client leaves or the host closes.
func define[In, Out any](name string, a access, run func(context.Context, *session, In) (Out, error)) Op[In, Out] {
	operations[name] = operation{a, func(ctx context.Context, s *session, input []byte) (any, error) {
		defer clear(input)
		var in In
		if err := decMode.Unmarshal(input, &in); err != nil {
			return nil, err
		}
		return run(ctx, s, in)
	}}
	return Op[In, Out]{name}
}

// Stream runs the operation on c's vault. s serves one that reads, writes or asks while it runs.
func (o Op[In, Out]) Stream(ctx context.Context, c *Client, in In, s Streams) (Out, error) {
	return o.call(ctx, c, in, s, false)
}

// Peek runs the operation without putting off auto-lock. It is for what a program asks by itself, as a
// browser does on every page with a form, which says nothing of whether the owner is still there.
func (o Op[In, Out]) Peek(ctx context.Context, c *Client, in In) (Out, error) {
	return o.call(ctx, c, in, Streams{}, true)
}

func (o Op[In, Out]) call(ctx context.Context, c *Client, in In, s Streams, peek bool) (Out, error) {
	var out Out
	req, err := o.request(in)
	if req.Peek = peek; err == nil {
		err = c.call(ctx, req, s, &out)
	}
	return out, err
}

func (o Op[In, Out]) request(in In) (request, error) {
	input, err := encMode.Marshal(in)
	return request{Op: o.name, Input: input}, err
}
