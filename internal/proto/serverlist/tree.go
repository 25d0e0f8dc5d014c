package serverlist

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"unicode"
)

// From version 3 a reader keeps the keys that it does not know, and the signature covers them. So a list is read as a tree of
// plain values, from which each known key is taken. Keys match exactly: a struct would take "Weight" for "weight".

const (
	// maxNumber is the largest that every reader of JSON holds exactly.
	maxNumber = 1<<53 - 1
	maxDepth  = 8
)

// Unknown holds an object's keys that a later release has added. They are kept and signed, and mean nothing here.
type Unknown map[string]any

// reader keeps the first error, so that taking a key needs no check.
type reader struct {
	text source
	err  error
}

// object is what is left of a JSON object, and where that is.
type object struct {
	*reader
	path []string
	rest map[string]any
}

// readTree reads the one object in some text.
func readTree(text source) (object, error) {
	var value any
	dec := json.NewDecoder(bytes.NewReader(text))
	dec.UseNumber()
	if err := dec.Decode(&value); err != nil {
		return object{}, text.explain(err)
	}
	if _, err := dec.Token(); !errors.Is(err, io.EOF) {
		return object{}, text.errorAt(dec.InputOffset(), errors.New("unexpected text after the closing }"))
	}
	r := &reader{text: text}
	root := r.object(r.plain(value, nil), nil)
	return root, r.err
}

func (r *reader) fail(err error, path ...string) {
	if r.err == nil {
		r.err = r.text.errorIn(err, path...)
	}
}

// plain turns numbers into uint64, and refuses what two programs might not sign alike.
func (r *reader) plain(value any, path []string) any {
	if len(path) > maxDepth {
		r.fail(errors.New("it is nested too deeply"), path...)
		return nil
	}
	switch v := value.(type) {
	case json.Number:
		n, err := strconv.ParseUint(v.String(), 10, 64)
		if err != nil || n > maxNumber {
			r.fail(errors.New("a number must be whole, not negative, and below 2^53"), path...)
		}
		return n
	case []any:
		for i := range v {
			v[i] = r.plain(v[i], append(path, strconv.Itoa(i)))
		}
	case map[string]any:
		for name := range v {
			v[name] = r.plain(v[name], append(path, name))
		}
	}
	return value
}

func (r *reader) object(value any, path []string) object {
	rest, ok := value.(map[string]any)
	if !ok {
		r.fail(errors.New("an object in { } is needed here"), path...)
	}
	return object{r, path, rest}
}

func (o object) at(names ...string) []string { return slices.Concat(o.path, names) }

// check reports an error in the value of a key.
func (o object) check(name string, err error) {
	if err != nil {
		o.fail(fmt.Errorf("%q %w", name, err), o.at(name)...)
	}
}

func (o object) has(name string) bool { _, ok := o.rest[name]; return ok }

func take[T any](o object, name, kind string) (value T) {
	if found, ok := o.rest[name]; ok {
		if value, ok = found.(T); !ok {
			o.check(name, errors.New("must be "+kind))
		}
		delete(o.rest, name)
	}
	return value
}

func (o object) flag(name string) bool { return take[bool](o, name, "true or false") }

// number returns 0 if the key is absent.
func (o object) number(name string, least, most uint64) uint64 {
	present, n := o.has(name), take[uint64](o, name, "a whole number")
	if present && (n < least || n > most) {
		o.check(name, fmt.Errorf("must be from %d to %d", least, most))
		return 0
	}
	return n
}

func (o object) line(name string) string {
	text := take[string](o, name, "text in quotes")
	o.check(name, checkText(text))
	return text
}

func checkText(text string) error {
	if len(text) > maxText || strings.ContainsFunc(text, func(r rune) bool { return !unicode.IsPrint(r) }) {
		return fmt.Errorf("must be printable, with %d bytes at most", maxText)
	}
	return nil
}

// hex fills dst, if the key is present.
func (o object) hex(name string, dst []byte) {
	if o.has(name) {
		o.check(name, decodeHex(dst, o.line(name)))
	}
}

func (o object) array(name string, most int) []any {
	values := take[[]any](o, name, "a list in [ ]")
	if len(values) > most {
		o.check(name, fmt.Errorf("may have %d at most", most))
		return nil
	}
	return values
}

func (o object) words(name string, most int) (words []string) {
	for _, value := range o.array(name, most) {
		word, _ := value.(string)
		if word == "" || strings.Contains(word, " ") {
			o.check(name, errors.New("must be a list of texts in quotes, with no space in any"))
		}
		o.check(name, checkText(word))
		words = append(words, word)
	}
	return words
}

func (o object) objects(name string, most int) (all []object) {
	for i, value := range o.array(name, most) {
		all = append(all, o.object(value, o.at(name, strconv.Itoa(i))))
	}
	return all
}

// unknown returns the keys that have not been taken.
func (o object) unknown() Unknown {
	if len(o.rest) == 0 {
		return nil
	}
	return o.rest
}

// fields is an object to be written, in an order that suits people.
type fields []field

type field struct {
	name  string
	value any
}

// with adds a key if present is true. A known key with its default value is neither written nor signed.
func (f fields) with(name string, value any, present bool) fields {
	if present {
		return append(f, field{name, value})
	}
	return f
}

func (f fields) withUnknown(u Unknown) fields {
	for _, name := range slices.Sorted(maps.Keys(u)) {
		f = append(f, field{name, u[name]})
	}
	return f
}

func (f fields) tree() map[string]any {
	tree := make(map[string]any, len(f))
	for _, one := range f {
		tree[one.name] = one.value
	}
	return tree
}

func (f fields) json() []byte {
	b := []byte{'{'}
	for i, one := range f {
		if i > 0 {
			b = append(b, ',')
		}
		b = append(append(append(b, marshal(one.name)...), ':'), marshal(one.value)...)
	}
	return append(b, '}')
}
