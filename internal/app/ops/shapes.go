package ops

import (
	"fmt"
	"maps"
	"unicode/utf8"

	"keystead.example/keystead"
)

// A JSON string cannot hold a value that is not UTF-8. These are the library's types with such
// values moved to the key "binary", as Base64, so that nothing stands in their place.
type (
	record struct {
		keystead.Record
		Binary   map[string][]byte `json:"binary,omitempty"`
		Outdated bool              `json:"may_be_outdated,omitempty"`
		Sides    []side            `json:"sides,omitempty"`
	}
	side struct {
		keystead.Side
		Binary map[string][]byte `json:"binary,omitempty"`
	}
	value struct {
		keystead.Value
		Text   *string `json:"value,omitempty"`
		Binary []byte  `json:"binary,omitempty"`
	}
	fieldValue struct {
		keystead.FieldValue
		Text   *string `json:"value,omitempty"`
		Binary []byte  `json:"binary,omitempty"`
	}
	conflict struct {
		keystead.Conflict
		Values []value `json:"values"`
	}
	entry struct {
		keystead.Entry
		Binary  map[string][]byte `json:"binary,omitempty"`
		History []past            `json:"history,omitempty"`
	}
	past struct {
		keystead.Past
		Binary map[string][]byte `json:"binary,omitempty"`
	}
)

func newRecord(r keystead.Record) record {
	out := record{Record: r, Outdated: r.MayBeOutdated()}
	out.Fields, out.Binary = splitFields(r.Fields)
	out.Sides = each(r.Sides, func(s keystead.Side) side {
		out := side{Side: s}
		out.Fields, out.Binary = splitFields(s.Fields)
		return out
	})
	return out
}

func newRecords(all []keystead.Record) []record { return each(all, newRecord) }

func newValues(all []keystead.Value) []value { return each(all, newValue) }

func newFieldValues(all []keystead.FieldValue) []fieldValue {
	return each(all, func(f keystead.FieldValue) fieldValue {
		v := newValue(keystead.Value{Value: f.Value})
		return fieldValue{f, v.Text, v.Binary}
	})
}

func newConflicts(all []keystead.Conflict) []conflict {
	return each(all, func(c keystead.Conflict) conflict { return conflict{c, newValues(c.Values)} })
}

// ShapeEntries gives entries the shape that they have as JSON.
func ShapeEntries(all []keystead.Entry) any { return each(all, newEntry) }

func newValue(v keystead.Value) value {
	if utf8.ValidString(v.Value) {
		return value{Value: v, Text: &v.Value}
	}
	return value{Value: v, Binary: []byte(v.Value)}
}

func newEntry(e keystead.Entry) entry {
	out := entry{Entry: e, History: each(e.History, func(p keystead.Past) past {
		out := past{Past: p}
		out.Fields, out.Binary = splitFields(p.Fields)
		return out
	})}
	out.Fields, out.Binary = splitFields(e.Fields)
	return out
}

// ParseEntries is the inverse of ShapeEntries.
func ParseEntries(text string) ([]keystead.Entry, error) {
	var given []entry
	err := ParseJSON(text, &given)
	if err != nil {
		return nil, err
	}
	join := func(fields map[string]string, binary map[string][]byte) map[string]string {
		if fields == nil && binary != nil {
			fields = map[string]string{}
		}
		for name, data := range binary {
			if _, twice := fields[name]; twice {
				err = fmt.Errorf(`%w JSON: field %q is under both "fields" and "binary"`, keystead.ErrInvalid, name)
			}
			fields[name] = string(data)
		}
		return fields
	}
	all := each(given, func(e entry) keystead.Entry {
		e.Fields = join(e.Fields, e.Binary)
		e.Entry.History = each(e.History, func(p past) keystead.Past {
			p.Fields = join(p.Fields, p.Binary)
			return p.Past
		})
		return e.Entry
	})
	return all, err
}

func splitFields(fields map[string]string) (text map[string]string, binary map[string][]byte) {
	for name, value := range fields {
		if !utf8.ValidString(value) {
			if binary == nil {
				fields, binary = maps.Clone(fields), map[string][]byte{}
			}
			binary[name] = []byte(value)
			delete(fields, name)
		}
	}
	return fields, binary
}

// each converts the items of a list, and keeps a nil list nil.
func each[In, Out any](items []In, convert func(In) Out) []Out {
	if items == nil {
		return nil
	}
	out := make([]Out, len(items))
	for i, item := range items {
		out[i] = convert(item)
	}
	return out
}
