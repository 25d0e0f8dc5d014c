package record

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"
)

// Ext ends the name of every record file.
const Ext = ".ksrec"

// A file is this line and one zstd stream: the machine's number, events, tagEnd.
const (
	magic   = "keystead-lab record "
	header  = magic + "3\n"
	window  = 1 << 20
	maxSize = 1 << 30 // of one file's events, decompressed
)

// Writer appends events to one file. It is safe for concurrent use. After an
// error it drops events, and Flush and Close return that error.
type Writer struct {
	mu    sync.Mutex // guards codec; never held during I/O
	codec codec

	out  sync.Mutex // guards the rest
	zw   *zstd.Encoder
	file *os.File
	err  error
}

// NewWriter starts the record of a process on the given machine.
func NewWriter(to io.Writer, machine int) (*Writer, error) {
	if _, err := io.WriteString(to, header); err != nil {
		return nil, err
	}
	zw, err := zstd.NewWriter(to, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(window),
		zstd.WithEncoderLevel(zstd.SpeedDefault), zstd.WithAllLitEntropyCompression(true))
	if err != nil {
		return nil, err
	}
	w := &Writer{zw: zw, codec: codec{recent: map[Node]*recent{}}}
	w.codec.int(&machine)
	return w, w.Flush()
}

// Create starts a file in dir, under a name that no other has.
func Create(dir string, machine int) (*Writer, error) {
	f, err := os.CreateTemp(dir, fmt.Sprintf("m%d-*%s", machine, Ext))
	if err != nil {
		return nil, err
	}
	w, err := NewWriter(f, machine)
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	w.file = f
	return w, nil
}

// Append adds an event in memory. It does no I/O, and neither keeps nor changes
// body. Times need not be in order.
func (w *Writer) Append(at time.Duration, node Node, body Body) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.codec.uint(uint64(body.tag()))
	w.codec.event(&Event{At: at, Node: node, Body: body})
}

// Flush makes the events so far durable. Call it every few seconds: what a
// killed process had not flushed is lost, and very small flushes compress badly.
func (w *Writer) Flush() error { return w.drain(false) }

// Close marks the record as complete.
func (w *Writer) Close() error {
	err := w.drain(true)
	if w.file != nil {
		err = errors.Join(err, w.file.Close())
	}
	return err
}

func (w *Writer) drain(last bool) error {
	w.out.Lock()
	defer w.out.Unlock()
	w.mu.Lock()
	pending := w.codec.buf
	w.codec.buf = nil
	w.mu.Unlock()
	// With nothing pending, the flush that this one waited for has made everything durable.
	if w.err != nil || len(pending) == 0 && !last {
		return w.err
	}
	finish := w.zw.Flush
	if last {
		pending, finish = append(pending, byte(tagEnd)), w.zw.Close
	}
	if _, w.err = w.zw.Write(pending); w.err == nil {
		w.err = finish()
	}
	if w.err == nil && w.file != nil {
		w.err = w.file.Sync()
	}
	return w.err
}

// Read decodes one file. A torn tail is no error: the events before it are
// returned with Cut set. Events may share slices, which must not be changed.
func Read(data []byte) (*File, error) {
	stream, ok := bytes.CutPrefix(data, []byte(header))
	switch {
	case !ok && strings.HasPrefix(header, string(data)):
		return &File{Machine: -1, Cut: true}, nil
	case !ok && bytes.HasPrefix(data, []byte(magic)):
		return nil, errors.New("the record was written by another version of the lab")
	case !ok:
		return nil, errors.New("not a lab record")
	}
	zr, err := zstd.NewReader(bytes.NewReader(stream), zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(window))
	if err != nil {
		return nil, err
	}
	defer zr.Close()
	var plain bytes.Buffer
	_, err = plain.ReadFrom(io.LimitReader(zr, maxSize+1))
	if plain.Len() > maxSize {
		return nil, fmt.Errorf("the record holds more than %d bytes of events", maxSize)
	}
	if err != nil && !errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, fmt.Errorf("the record is damaged: %w", err)
	}
	return decode(plain.Bytes())
}

func decode(plain []byte) (*File, error) {
	c := &codec{reading: true, buf: plain, recent: map[Node]*recent{}}
	f := &File{Cut: true}
	if c.int(&f.Machine); c.err != nil {
		f.Machine = -1
	}
	for c.err == nil {
		t := c.count(0, len(blanks)-1, errDamaged)
		if t == int(tagEnd) {
			f.Cut = false
			return f, nil
		}
		if blanks[t] == nil {
			c.fail(errDamaged)
			break
		}
		e := Event{Body: blanks[t]()}
		if c.event(&e); c.err == nil {
			f.Events = append(f.Events, e)
		}
	}
	if !errors.Is(c.err, io.ErrUnexpectedEOF) {
		return nil, fmt.Errorf("after %d events: %w", len(f.Events), c.err)
	}
	return f, nil
}

// ReadDir reads every record file under dir, at any depth.
func ReadDir(dir string) ([]*File, error) {
	var names []string
	err := filepath.WalkDir(dir, func(name string, d fs.DirEntry, err error) error {
		if err == nil && !d.IsDir() && strings.HasSuffix(name, Ext) {
			names = append(names, name)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	if len(names) == 0 {
		return nil, fmt.Errorf("no %s files under %s", Ext, dir)
	}
	files := make([]*File, len(names))
	var g errgroup.Group
	g.SetLimit(runtime.GOMAXPROCS(0))
	for i, name := range names {
		g.Go(func() error {
			data, err := os.ReadFile(name)
			if err != nil {
				return err
			}
			if files[i], err = Read(data); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
			return nil
		})
	}
	if err := g.Wait(); err != nil {
		return nil, err
	}
	return files, nil
}
