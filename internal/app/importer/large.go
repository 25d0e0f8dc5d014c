package importer

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sync"

	"keystead.example/keystead/internal/app/kdbx"
	"keystead.example/keystead/internal/vault/records"
)

// A vault holds more attachments than one import may keep in memory. So a file of Keystead's own two kinds that is
// too large for Read is read as a stream, and its attachments are set aside. MaxFile then bounds only the rest.

// maxStream bounds such a file: its attachments as Base64, and its text.
const maxStream = maxStash/3*4 + MaxFile

// ReadFrom is Read for a file of some size, or 0 if that is not known, as for a pipe. If the result has a Stash, the caller must close it.
func ReadFrom(in io.Reader, size int64, o Options) (Result, error) {
	if o.Password != nil {
		o.Password = sync.OnceValues(o.Password)
	}
	file := &whole{in, size}
	rest := bufio.NewReaderSize(file, startSize)
	chunks, err := load(rest, size)
	if err == nil {
		chunks = [][]byte{joined(chunks)}
		var result Result
		if result, err = Read(chunks[0], o); err == nil {
			return result, nil
		}
	}
	if !errors.Is(err, errTooBig) || size > maxStream {
		return Result{}, err
	}
	file.left = 0 // Each format that is read as a stream marks its own end.
	var all []io.Reader
	for _, chunk := range chunks {
		all = append(all, bytes.NewReader(chunk))
	}
	return readLarge(io.LimitReader(io.MultiReader(append(all, rest)...), maxStream), o)
}

func readLarge(in io.Reader, o Options) (Result, error) {
	start, err := io.ReadAll(io.LimitReader(in, startSize))
	if err != nil {
		return Result{}, err
	}
	isKDBX := bytes.HasPrefix(start, []byte(kdbx.Magic))
	isJSON := bytes.HasPrefix(bytes.TrimSpace(start), []byte("{")) && mayBeLarge(start)
	if !isKDBX && !isJSON {
		return Result{}, errTooBig
	}
	stash, err := newStash()
	if err != nil {
		return Result{}, err
	}
	result, err := read(o, func(r *reader) error {
		if isKDBX {
			return r.largeKDBX(start, in, stash)
		}
		text, err := withoutData(bufio.NewReaderSize(io.MultiReader(bytes.NewReader(start), in), 64<<10), stash)
		if err != nil {
			return err
		}
		if err := r.file(text); err != nil || r.Format == ourJSON {
			return err
		}
		return errTooBig // Another product's "data" is no attachment.
	})
	if err != nil {
		stash.Close()
		return Result{}, err
	}
	result.Stash = stash
	return result, nil
}

func (r *reader) largeKDBX(start []byte, rest io.Reader, stash *Stash) error {
	file, err := kdbx.Parse(start)
	if err != nil || !file.CanStream() {
		return errTooBig
	}
	return r.openKDBX(file, func(password []byte) (*kdbx.Database, error) {
		return file.OpenStream(rest, password, r.options.KeyFile, kdbxLimits, stash.add)
	})
}

// withoutData returns Keystead's JSON with what the stash gives in the place of each attachment's contents. It follows
// only strings and nesting, and leaves all else to the decoder, whose line numbers stay right.
func withoutData(in *bufio.Reader, stash *Stash) ([]byte, error) {
	const fileDepth = 5 // the document, "entries", an entry, "files", a file; an old field named "data" is deeper
	var (
		out, text []byte
		depth     int
		// afterKey says that the last string was "data" in a file, and isValue that a colon has followed.
		afterKey, isValue bool
	)
	for len(out) <= MaxFile {
		c, err := in.ReadByte()
		if err != nil {
			return out, unlessEnd(err)
		}
		switch c {
		case '{', '[':
			depth, afterKey = depth+1, false
		case '}', ']':
			depth, afterKey = depth-1, false
		case ',':
			afterKey = false
		case ':':
			isValue = true
		case '"':
			if text, err = readString(in, text); err != nil {
				return append(out, text...), unlessEnd(err)
			}
			if afterKey && isValue {
				if text, err = stashData(text, stash); err != nil {
					return nil, fmt.Errorf("line %d: %w", bytes.Count(out, []byte("\n"))+1, err)
				}
			}
			out = append(out, text...)
			afterKey, isValue = depth == fileDepth && string(text) == `"data"`, false
			continue
		}
		out = append(out, c)
	}
	return nil, errTooBig
}

// readString reads the rest of a JSON string into buf, and returns it with both its quotes.
func readString(in *bufio.Reader, buf []byte) ([]byte, error) {
	for buf = append(buf[:0], '"'); len(buf) <= 2*records.MaxFile; {
		part, err := in.ReadSlice('"')
		buf = append(buf, part...)
		if err == nil {
			before := buf[:len(buf)-1]
			if slashes := len(before) - len(bytes.TrimRight(before, `\`)); slashes%2 == 0 {
				return buf, nil
			}
		} else if !errors.Is(err, bufio.ErrBufferFull) {
			return buf, err
		}
	}
	return nil, errTooBig
}

// stashData sets aside the contents in a JSON string, and overwrites that with the string that stands for them.
func stashData(text []byte, stash *Stash) ([]byte, error) {
	var data []byte
	if json.Unmarshal(text, &data) != nil {
		return nil, errors.New(`"data" is not Base64`)
	}
	digest, err := stash.add(bytes.NewReader(data))
	if err != nil {
		return nil, err
	}
	quoted, err := json.Marshal(digest)
	return append(text[:0], quoted...), err
}
