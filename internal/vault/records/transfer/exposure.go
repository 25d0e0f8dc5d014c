package transfer

import (
	"iter"
	"strings"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
)

// DraftTime is how much earlier than its edit a new value may be dated, in milliseconds. The clock is read once for each.
const DraftTime = 1000

// Reader is a device that has been removed, from this vault or from one that the owner has left.
type Reader struct {
	ID   format.DeviceID
	Name string
	// Until is when it was removed.
	Until int64
	// Read reports whether it could open an edit.
	Read func(records.Origin) bool
	// Late reports whether a value with a date after Until may have been saved by a device that had not heard.
	Late func(date int64) bool
	// Unsure says that Read and Late report what cannot be ruled out, for lack of the history.
	Unsure bool

	// noted says that Late reports exact dates, and no span.
	noted bool
}

// knew reports whether the device could read a value, where it is or where it was taken from.
func (r Reader) knew(w records.Write) bool {
	source, date := w.Of.Source(), w.Of.Header().Time
	if ref := source.Original(); ref.Seq != 0 && r.Read(records.Origin{Author: ref.Author, Seq: ref.Seq, Rev: ref.Hash, Time: date}) {
		return true
	}
	if r.Unsure && source.Time < date { // It was first saved by a fast clock, so its date rules nothing out.
		return true
	}
	// A wrong clock can date the rewriting before the removal, so a date of the value's own is sign enough.
	rewritten := source.Time < date || source.Time-DraftTime > date
	return r.Read(source.Origin) || date <= r.Until && (rewritten || source.Time > r.Until) || r.Late(date) && (rewritten || r.noted || !r.Late(source.Time))
}

// valuesOf yields all that a record's fields have or have had, held values too.
func valuesOf(r *records.Merged) iter.Seq[records.Write] {
	return func(yield func(records.Write) bool) {
		for c := range r.All() {
			for w := range c.Writes() {
				if w.Value != "" && w.Plain().Key[0] == codec.TagField && !yield(w) {
					return
				}
			}
		}
	}
}

// Known is a text that a removed device could read.
type Known struct {
	Text, Device string
	Unsure       bool
}

// SurveyExposure finds which of some texts those devices could read, in any field of any record.
func SurveyExposure(s *records.State, readers []Reader, texts map[string]bool) *records.Survey[Known] {
	return records.NewSurvey(s, func(r *records.Merged, emit func(string, Known)) {
		for w := range valuesOf(r) {
			if !texts[w.Value] {
				continue
			}
			for _, reader := range readers {
				if reader.knew(w) {
					emit(reader.Name, Known{strings.Clone(w.Value), reader.Name, reader.Unsure})
				}
			}
		}
	})
}
