package cli

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"keystead.example/keystead/internal/app/ops"
	"keystead.example/keystead/internal/host/wholefile"
)

// open opens a file named on the command line; "-" is stdin.
func (a *app) open(name string) (io.ReadCloser, error) {
	if name == "-" {
		return io.NopCloser(a.stdin), nil
	}
	f, err := os.Open(name)
	if err != nil {
		return nil, err
	}
	return &input{a: a, file: f}, nil
}

func (a *app) readFile(name string, limit int64) ([]byte, error) {
	return interruptible(a, func() ([]byte, error) {
		f, err := a.open(name)
		if err != nil {
			return nil, err
		}
		defer f.Close()
		data, err := io.ReadAll(io.LimitReader(f, limit+1))
		if int64(len(data)) > limit {
			return nil, fmt.Errorf("the input is over %d MiB", limit>>20)
		}
		return data, err
	})
}

// streamFile hands a named file to use, showing progress under label.
func (a *app) streamFile(name, label string, use func(io.Reader) error) error {
	f, err := a.open(name)
	if err != nil {
		return err
	}
	defer f.Close()
	p := startProgress(label)
	defer p.stop()
	return use(io.TeeReader(stallable{a, f}, p))
}

// stallable is a reader, such as a pipe, that an interrupt must not wait for. After
// one, the buffer may still be written to.
type stallable struct {
	a *app
	r io.Reader
}

func (s stallable) Read(p []byte) (int, error) {
	return interruptible(s.a, func() (int, error) { return s.r.Read(p) })
}

// output is a file that a command is asked to write; "-" is stdout.
type output struct {
	name  string
	force bool
	// plainText says that the file has secrets that are not encrypted.
	plainText bool
}

func (o *output) register(cmd *cobra.Command) {
	cmd.Flags().StringVarP(&o.name, "output", "o", "", "the `file` to write (default: stdout)")
	cmd.Flags().BoolVar(&o.force, "force", false, "replace the file if it exists")
}

// choose takes the file from an optional argument, and refuses early what write would refuse late.
func (o *output) choose(args []string) error {
	switch {
	case len(args) > 0 && o.name != "":
		return usagef("the file to write is named twice")
	case len(args) > 0:
		o.name = args[0]
	case o.name == "" && isTerminal(os.Stdout):
		return usagef("name a file to write with --output, or - for the terminal")
	}
	if o.name = cmp.Or(o.name, "-"); o.name == "-" {
		return nil
	}
	info, err := os.Lstat(o.name)
	switch {
	case err != nil:
		return nil // writing says what is wrong, if anything is
	case !info.Mode().IsRegular():
		return withHint(fmt.Errorf("%s exists and is not a plain file", o.name), "choose another name, or - for standard output")
	case !o.force:
		return withHint(fmt.Errorf("%s already exists", o.name), "choose another name, or pass --force to replace it")
	}
	return nil
}

// numbered returns so many files: this one, and then vault.2.kdbx and so on. It refuses early what write would refuse late.
func (o *output) numbered(count int) ([]output, error) {
	all, ext := []output{*o}, filepath.Ext(o.name)
	for n := 2; n <= count; n++ {
		next := output{fmt.Sprintf("%s.%d%s", strings.TrimSuffix(o.name, ext), n, ext), o.force, o.plainText}
		if err := next.choose(nil); err != nil {
			return nil, err
		}
		all = append(all, next)
	}
	return all, nil
}

// write makes the file from what fill writes, showing progress under label.
func (o *output) write(label string, fill func(io.Writer) error) error {
	if o.name == "-" {
		return fill(os.Stdout)
	}
	p := startProgress(label)
	defer p.stop()
	return o.writePrivate(func(w io.Writer) error { return fill(io.MultiWriter(w, p)) })
}

// download writes an operation's output stream to out.
func download[In any](a *app, out output, op ops.Op[In, ops.None], in In) error {
	return out.write("writing "+out.name, func(w io.Writer) error {
		_, err := stream(a, op, in, ops.Streams{Out: w})
		return err
	})
}

// downloadSealed is download for an encrypted snapshot, during which the vault
// stands still. A pipe may be slow, so it is fed from a temporary file.
func downloadSealed[In any](a *app, out output, op ops.Op[In, ops.None], in In) error {
	if out.name != "-" {
		return download(a, out, op, in)
	}
	spool, err := os.CreateTemp("", "keystead-*")
	if err != nil {
		return err
	}
	if os.Remove(spool.Name()) != nil { // Windows keeps the name of an open file
		defer os.Remove(spool.Name()) //nolint:errcheck // nothing more can be done
	}
	defer spool.Close()
	if _, err := stream(a, op, in, ops.Streams{Out: spool}); err != nil {
		return err
	}
	if err := a.finish(); err != nil {
		return err
	}
	_, err = io.Copy(os.Stdout, io.NewSectionReader(spool, 0, math.MaxInt64))
	return err
}

// writePrivate makes a file that its owner alone can read, whole or not at all.
func (o *output) writePrivate(fill func(io.Writer) error) (err error) {
	buffered := func(f *os.File) error {
		w := bufio.NewWriter(f)
		if err := fill(w); err != nil {
			return err
		}
		return w.Flush()
	}
	switch {
	case !o.force:
		err = wholefile.Write(o.name, wholefile.RenameIfFree, buffered)
	case o.plainText:
		err = wholefile.ReplacePlainText(o.name, buffered)
	default:
		err = wholefile.Write(o.name, wholefile.Rename, buffered)
	}
	if err == nil {
		_ = wholefile.SyncDir(filepath.Dir(o.name)) // not every file system can
	}
	return err
}
