package exporter

import (
	"slices"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/names"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/transfer"
)

// What one import takes.
const (
	// MaxSize bounds a file, and separately all that it unpacks to.
	MaxSize = 1 << 30
	// MaxFiles bounds its attachments.
	MaxFiles = 100_000
	// MaxDepth bounds the groups above an entry.
	MaxDepth = 64
)

// Parts divides entries so that an empty vault takes the export of each part, in either format. A record
// that is too large by itself appears in several, each time with some of its history and attachments.
func Parts(entries []keystead.Entry) [][]keystead.Entry {
	const frame = 1 << 20 // what surrounds the entries
	return parts(entries, load{MaxSize - frame, MaxFiles, records.MaxChunks})
}

// TextFits reports whether one import takes the export of all the entries. Their attachments' contents do not count.
func TextFits(entries []keystead.Entry) bool {
	return len(Parts(emptied(entries))) == 1
}

// FilesFit reports whether an empty vault takes all the entries' attachments. Devices that add theirs apart can pass its limit.
func FilesFit(entries []keystead.Entry) bool {
	var chunks int64
	for _, e := range entries {
		for _, f := range e.Files {
			chunks += fileLoad(f).chunks
		}
	}
	return chunks <= records.MaxChunks
}

// load is the most that something counts for against an import's limits.
type load struct{ bytes, files, chunks int64 }

func (l load) plus(o load) load {
	return load{l.bytes + o.bytes, l.files + o.files, l.chunks + o.chunks}
}

func (l load) within(max load) bool {
	return l.bytes <= max.bytes && l.files <= max.files && l.chunks <= max.chunks
}

// piece is a record, or as much of it as one part can hold.
type piece struct {
	keystead.Entry
	load
}

func parts(entries []keystead.Entry, limit load) [][]keystead.Entry {
	all, used := [][]keystead.Entry{nil}, load{}
	taken := map[string]bool{}
	for _, e := range entries {
		taken[names.Normal(e.Path)] = true
	}
	for _, e := range entries {
		for _, p := range pieces(e, limit, taken) {
			if used = used.plus(p.load); !used.within(limit) && all[len(all)-1] != nil {
				all, used = append(all, nil), p.load
			}
			all[len(all)-1] = append(all[len(all)-1], p.Entry)
		}
	}
	return all
}

// pieces gives each further stretch of history a path that is not taken. Under the record's own, an import would skip it as a duplicate.
func pieces(e keystead.Entry, limit load, taken map[string]bool) []piece {
	const perFolder = 1 << 10
	var all []piece
	begin := func(path string) *piece {
		bare := piece{e, versionLoad(path, e.Fields)}
		bare.bytes += perFolder * int64(len(groupsOf(path)))
		bare.Path, bare.History, bare.Files = path, nil, nil
		all = append(all, bare)
		return &all[len(all)-1]
	}
	p := begin(e.Path)
	for _, past := range slices.Backward(e.History) { // The first piece gets the record's path, so it gets the latest.
		if !p.plus(versionLoad(p.Path, past.Fields)).within(limit) {
			p = begin(transfer.NumberedPath(e.Path, func(path string) bool { return taken[names.Normal(path)] }))
			taken[names.Normal(p.Path)] = true
		}
		p.History, p.load = append(p.History, past), p.plus(versionLoad(p.Path, past.Fields))
	}
	for _, f := range e.Files {
		if !p.plus(fileLoad(f)).within(limit) {
			p = begin(e.Path)
		}
		p.Files, p.load = append(p.Files, f), p.plus(fileLoad(f))
	}
	for _, p := range all {
		slices.Reverse(p.History)
	}
	return all
}

func fileLoad(f keystead.File) load {
	size := int64(len(f.Data))
	return load{textLoad(f.Name) + size/3*4, 1, (size + format.ChunkSize - 1) / format.ChunkSize}
}

func versionLoad(path string, fields map[string]string) load {
	const markup = 2 << 10
	size := markup + 2*textLoad(path)
	for name, value := range fields {
		size += 2*textLoad(name) + textLoad(value)
	}
	return load{bytes: size}
}

func textLoad(text string) int64 {
	const (
		markup  = 256
		plain   = 3   // as Base64, and twice if it is a one-time-code key
		escaped = 8   // as in \u0000, and again under "raw"
		brace   = 128 // what the importer of JSON reckons for each
	)
	size := int64(markup)
	for _, c := range []byte(text) {
		switch {
		case c == '{':
			size += brace
		case c < ' ' || c > '~' || c == '"' || c == '\'' || c == '&' || c == '<' || c == '>':
			size += escaped
		default:
			size += plain
		}
	}
	return size
}
