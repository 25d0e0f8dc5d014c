package mobile

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"time"

	"keystead.example/keystead"
)

// Task bounds the calls that are given it. A nil one sets no bound.
type Task struct {
	ctx    context.Context
	cancel context.CancelFunc
}

// NewTask returns a task that ends after some milliseconds, or with 0 only when it is cancelled.
func NewTask(milliseconds int64) *Task {
	t := new(Task)
	if milliseconds == 0 {
		t.ctx, t.cancel = context.WithCancel(context.Background())
	} else {
		t.ctx, t.cancel = context.WithTimeout(context.Background(), time.Duration(milliseconds)*time.Millisecond)
	}
	return t
}

// Cancel ends the task, from any thread.
func (t *Task) Cancel() { t.cancel() }

func (t *Task) context() context.Context {
	if t == nil {
		return context.Background()
	}
	return t.ctx
}

// Source is a file to read. Read returns at most limit bytes, and none at the end.
type Source interface {
	Read(limit int32) ([]byte, error)
}

// Sink is a file to write.
type Sink interface {
	Write(data []byte) error
}

type reader struct{ from Source }

func optionalReader(from Source) io.Reader {
	if from == nil {
		return nil
	}
	return reader{from}
}

func (r reader) Read(p []byte) (int, error) {
	if r.from == nil {
		return 0, fmt.Errorf("%w source: there is none", keystead.ErrInvalid)
	}
	const longestRead = 1 << 20
	limit := min(len(p), longestRead)
	if limit == 0 {
		return 0, nil
	}
	switch data, err := r.from.Read(int32(limit)); {
	case err != nil:
		return 0, err
	case len(data) == 0:
		return 0, io.EOF
	case len(data) > limit:
		return 0, fmt.Errorf("%w source: it gave %d bytes for %d", keystead.ErrInvalid, len(data), limit)
	default:
		return copy(p, data), nil
	}
}

type writer struct{ to Sink }

func (w writer) Write(p []byte) (int, error) {
	if w.to == nil {
		return 0, fmt.Errorf("%w sink: there is none", keystead.ErrInvalid)
	}
	if err := w.to.Write(p); err != nil {
		return 0, err
	}
	return len(p), nil
}

// ErrorCode returns the code of an error from this package, such as "not-found", "locked" or "passphrase".
func ErrorCode(err error) string {
	if err == nil {
		return ""
	}
	code, _, _ := strings.Cut(err.Error(), ":")
	return code
}

func coded(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", keystead.ErrorCode(err), err)
}

func plain[T any](result T, err error) (T, error) { return result, coded(err) }

func edit(e keystead.Edit, err error) (string, error) { return string(e), coded(err) }

func asJSON[T any](result T, err error) (string, error) {
	if err != nil {
		return "", coded(err)
	}
	text, err := json.Marshal(result)
	return string(text), coded(err)
}

// fromJSON refuses unknown keys, since a misspelt one would silently leave a value unsaved.
func fromJSON[T any](text string) (value T, err error) {
	decoder := json.NewDecoder(strings.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&value); err != nil {
		return value, fmt.Errorf("%w JSON: %w", keystead.ErrInvalid, err)
	}
	if strings.TrimSpace(text[decoder.InputOffset():]) != "" {
		return value, fmt.Errorf("%w JSON: text follows the value", keystead.ErrInvalid)
	}
	if err := checkExact(text); err != nil {
		return value, fmt.Errorf("%w JSON: %w", keystead.ErrInvalid, err)
	}
	return value, nil
}

// editAll calls one of the library's methods with a JSON array as its arguments.
func editAll[T any](method func(...T) (keystead.Edit, error), array string) (string, error) {
	all, err := fromJSON[[]T](array)
	if err != nil {
		return "", coded(err)
	}
	return edit(method(all...))
}
