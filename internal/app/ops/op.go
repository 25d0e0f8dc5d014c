// Package ops is the table of operations: what the command, the browser's host and package mobile may ask of a vault.
// Each is written once, and runs through a [Caller]: a daemon's client, or [Local].
package ops

import (
	"context"
	"io"

	"keystead.example/keystead"
)

// Traits say how a host must treat an operation.
type Traits int

const (
	// WorksLocked is the lack of NeedsKeys. Such an operation never puts off auto-lock.
	WorksLocked Traits = 0
	// NeedsKeys needs the vault unlocked, and puts off auto-lock unless it is called with Peek.
	NeedsKeys Traits = 1 << iota
	// LeavesSecrets leaves in memory what must not wait for a lock: a passphrase, its hashing, or the paper key.
	LeavesSecrets
	// Repeats is network work that the next host may do again, if this one closes meanwhile.
	Repeats
)

// Has reports whether a trait is among these.
func (t Traits) Has(trait Traits) bool { return t&trait != 0 }

// Row is an operation without its types. New makes pointers to an input and a result, which Run takes.
type Row struct {
	Name string
	Traits
	New  func() (in, out any)
	Run  func(ctx context.Context, s Session, in, out any) error
	show func(out any) any // gives a result the shape that it has as JSON
}

// Session is what an operation runs on: the vault, and the caller's input and output.
type Session struct {
	Vault  *keystead.Vault
	Stream io.ReadWriter
}

// An Op is one thing that a client can ask of a vault.
type Op[In, Out any] struct{ *Row }

// None is the input or result of an Op that has none.
type None struct{}

var table = map[string]*Row{}

// Named returns the operation with this name, or nil.
func Named(name string) *Row { return table[name] }

// Define adds an operation to the table. Run's context ends when the client leaves or the host closes.
func Define[In, Out any](name string, t Traits, run func(context.Context, Session, In) (Out, error)) Op[In, Out] {
	table[name] = &Row{name, t, func() (any, any) { return new(In), new(Out) }, func(ctx context.Context, s Session, in, out any) (err error) {
		*out.(*Out), err = run(ctx, s, *in.(*In))
		return err
	}, func(out any) any { return out }}
	return Op[In, Out]{table[name]}
}

// Streams are what a call may read, write and ask while it runs.
type Streams struct {
	In      io.Reader
	Out     io.Writer
	Confirm func(keystead.Newcomer) bool
}

// Request is one call of an operation. In and Out are as Row.New makes them.
type Request struct {
	Op      *Row
	In, Out any
	Streams Streams
	Peek    bool
}

// A Caller takes requests to a vault.
type Caller interface {
	Call(context.Context, Request) error
}

// Local is the Caller for a vault that this process has open. It has no streams.
type Local struct{ Vault *keystead.Vault }

// Call runs the request.
func (l Local) Call(ctx context.Context, r Request) error {
	return r.Op.Run(ctx, Session{Vault: l.Vault}, r.In, r.Out)
}

// Call runs the operation on c's vault.
func (o Op[In, Out]) Call(ctx context.Context, c Caller, in In) (Out, error) {
	return o.Stream(ctx, c, in, Streams{})
}

// Stream is Call for an operation that reads, writes or asks while it runs.
func (o Op[In, Out]) Stream(ctx context.Context, c Caller, in In, s Streams) (out Out, err error) {
	err = c.Call(ctx, Request{Op: o.Row, In: &in, Out: &out, Streams: s})
	return out, err
}

// Peek is Call without putting off auto-lock. It is for what a program asks by itself, as a
// browser does on every page with a form, which says nothing of whether the owner is still there.
func (o Op[In, Out]) Peek(ctx context.Context, c Caller, in In) (out Out, err error) {
	err = c.Call(ctx, Request{Op: o.Row, In: &in, Out: &out, Peek: true})
	return out, err
}

// These define an operation from a method of the library's, by what that takes and returns.

func method[In, Out any](name string, t Traits, m func(*vault, In) (Out, error)) Op[In, Out] {
	return Define(name, t, func(_ context.Context, s Session, in In) (Out, error) { return m(s.Vault, in) })
}

func query[Out any](name string, t Traits, m func(*vault) (Out, error)) Op[None, Out] {
	return method(name, t, func(v *vault, _ None) (Out, error) { return m(v) })
}

func action[In any](name string, t Traits, m func(*vault, In) error) Op[In, None] {
	return method(name, t, func(v *vault, in In) (None, error) { return None{}, m(v, in) })
}

func batch[In any](name string, m func(*vault, ...In) (keystead.Edit, error)) Op[[]In, keystead.Edit] {
	return method(name, NeedsKeys, func(v *vault, in []In) (keystead.Edit, error) { return m(v, in...) })
}

type vault = keystead.Vault
