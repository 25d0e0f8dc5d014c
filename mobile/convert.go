package mobile

import (
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/ops"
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

func asJSON[T any](result T, err error) (string, error) { return plain(ops.JSON(result, err)) }

// show runs an operation, and returns its result as JSON.
func show[In, Out any](v *Vault, op ops.Op[In, Out], in In) (string, error) {
	return plain(op.JSON(op.Call(context.Background(), ops.Local{Vault: v.vault}, in)))
}

// takeJSON are the operations whose input an app gives as JSON.
var takeJSON = ops.Allowed{
	ops.Put.Row, ops.Add.Row, ops.Choose.Row, ops.Resolve.Row, ops.Accept.Row, ops.Discard.Row, ops.Undo.Row,
	ops.Purge.Row, ops.PurgeVersions.Row, ops.PurgeHistory.Row, ops.EmptyTrash.Row, ops.Unpurge.Row, ops.GetAll.Row,
}

func (v *Vault) call(name, input string) (string, error) {
	return plain(takeJSON.Call(context.Background(), ops.Local{Vault: v.vault}, name, input))
}

// save is call for an operation that returns an edit, which an app gets without JSON's quotes.
func (v *Vault) save(name, input string) (string, error) {
	quoted, err := v.call(name, input)
	return strings.Trim(quoted, `"`), err
}
