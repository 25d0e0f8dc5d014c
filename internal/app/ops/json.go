package ops

import (
	"context"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"keystead.example/keystead"
)

// Allowed is the fixed list of operations that one client may call by name. None of them may need a stream.
type Allowed []*Row

// Call runs the operation with this name. Its input and result are JSON.
func (a Allowed) Call(ctx context.Context, c Caller, name, input string) (string, error) {
	op := Named(name)
	if !slices.Contains(a, op) {
		return "", fmt.Errorf("%w operation: %q", keystead.ErrInvalid, name)
	}
	in, out := op.New()
	if err := ParseJSON(input, in); err != nil {
		return "", err
	}
	err := c.Call(ctx, Request{Op: op, In: in, Out: out})
	return JSON(op.show(out), err)
}

// JSON is the function JSON for a result of this operation, which may have a shape of its own.
func (o Op[In, Out]) JSON(out Out, err error) (string, error) { return JSON(o.show(&out), err) }

// shaped gives an operation's result another shape as JSON.
func shaped[In, Out, Shape any](o Op[In, Out], shape func(Out) Shape) Op[In, Out] {
	o.show = func(out any) any { return shape(*out.(*Out)) }
	return o
}

// JSON encodes the result of a call, unless that failed.
func JSON(result any, err error) (string, error) {
	if err != nil {
		return "", err
	}
	text, err := json.Marshal(result)
	return string(text), err
}

// ParseJSON refuses unknown keys, since a misspelt one would silently leave a value unsaved.
func ParseJSON(text string, into any) error {
	decoder := json.NewDecoder(strings.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(into); err != nil {
		return fmt.Errorf("%w JSON: %w", keystead.ErrInvalid, err)
	}
	if strings.TrimSpace(text[decoder.InputOffset():]) != "" {
		return fmt.Errorf("%w JSON: text follows the value", keystead.ErrInvalid)
	}
	if err := checkExact(text, reflect.TypeOf(into)); err != nil {
		return fmt.Errorf("%w JSON: %w", keystead.ErrInvalid, err)
	}
	return nil
}
