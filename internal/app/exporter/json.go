package exporter

import (
	"bufio"
	"bytes"
	"encoding/base64"
	"encoding/json"
	"errors"
	"io"
	"iter"
	"slices"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/parallel"
)

const (
	indent = "  "
	// Entries are spelled in batches, of which so many are in memory at once.
	batchEntries, batchesAtOnce = 128, 32
	// fileData starts an attachment's contents. No other such key is this deep, and no string holds a line break.
	fileData = "\n" + indent + indent + indent + indent + indent + `"data": "`
)

// JSON writes entries unencrypted, as a Document, and loses nothing of them.
func JSON(w io.Writer, entries []keystead.Entry) error {
	var frame bytes.Buffer
	if err := encode(&frame, "", Document{JSONFormat, JSONVersion, []keystead.Entry{}, rawValues(entries)}); err != nil {
		return err
	}
	// The writer keeps its first error for Flush.
	out := bufio.NewWriterSize(w, 64<<10)
	_, _ = out.Write(frame.Next(bytes.IndexByte(frame.Bytes(), ']'))) // up to the end of the empty list
	var (
		texts          [batchesAtOnce]bytes.Buffer
		errs           [batchesAtOnce]error
		separator, end string
	)
	for some := range slices.Chunk(entries, batchEntries*batchesAtOnce) {
		batches := slices.Collect(slices.Chunk(some, batchEntries))
		parallel.Share(batches, len(batches), func(batches iter.Seq2[int, []keystead.Entry]) {
			for i, batch := range batches {
				texts[i].Reset()
				errs[i] = encode(&texts[i], indent, emptied(batch))
			}
		})
		if err := errors.Join(errs[:]...); err != nil {
			return err
		}
		for i, batch := range batches {
			_, _ = out.WriteString(separator)
			writeFilled(out, bytes.TrimRight(texts[i].Bytes()[1:], "] \n"), batch) // without the batch's own brackets
			separator, end = ",", "\n"+indent
		}
	}
	_, _ = out.WriteString(end)
	_, _ = frame.WriteTo(out)
	return out.Flush()
}

func encode(w io.Writer, prefix string, v any) error {
	e := json.NewEncoder(w)
	e.SetEscapeHTML(false)
	e.SetIndent(prefix, indent)
	return e.Encode(v)
}

// emptied returns the entries with nothing in their files, which encoding/json
// would copy several times and then scan byte by byte.
func emptied(entries []keystead.Entry) []keystead.Entry {
	entries = slices.Clone(entries)
	for i, e := range entries {
		entries[i].Files = make([]keystead.File, len(e.Files))
		for j, f := range e.Files {
			entries[i].Files[j] = keystead.File{Name: f.Name, Data: []byte{}}
		}
	}
	return entries
}

// writeFilled writes the text of emptied entries with the contents of their files put back.
func writeFilled(out *bufio.Writer, text []byte, entries []keystead.Entry) {
	for _, e := range entries {
		for _, f := range e.Files {
			at := bytes.Index(text, []byte(fileData)) + len(fileData)
			_, _ = out.Write(text[:at])
			text = text[at:]
			data := base64.NewEncoder(base64.StdEncoding, out)
			_, _ = data.Write(f.Data)
			_ = data.Close()
		}
	}
	_, _ = out.Write(text)
}
