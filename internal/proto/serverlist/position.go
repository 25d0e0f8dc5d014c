package serverlist

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"
	"strconv"
	"strings"
)

// source is the text of a list, kept to say where in it an error lies.
type source []byte

func (s source) errorAt(offset int64, err error) error {
	return fmt.Errorf("line %d: %w", 1+bytes.Count(s[:min(offset, int64(len(s)))], []byte("\n")), err)
}

// errorIn places err at the value with a path such as "relays", "0".
func (s source) errorIn(err error, path ...string) error {
	offset, _ := s.find(func(at []string) bool { return slices.EqualFunc(at, path, strings.EqualFold) })
	return s.errorAt(offset, err)
}

// find returns the place and path of the first value whose path matches. The text must be valid JSON.
func (s source) find(match func(path []string) bool) (offset int64, found []string) {
	dec := json.NewDecoder(bytes.NewReader(s))
	var visit func(path []string) bool
	visit = func(path []string) bool {
		token, err := dec.Token()
		if err != nil || match(path) {
			offset, found = dec.InputOffset(), path
			return true
		}
		if token != json.Delim('{') && token != json.Delim('[') {
			return false
		}
		for i := 0; dec.More(); i++ {
			name := strconv.Itoa(i)
			if token == json.Delim('{') {
				key, _ := dec.Token()
				name, _ = key.(string)
			}
			if visit(append(path, name)) {
				return true
			}
		}
		_, _ = dec.Token() // the closing bracket
		return false
	}
	visit(nil)
	return offset, found
}

// explain rewrites an error of encoding/json for the person who edits the file.
func (s source) explain(err error) error {
	if syntax, ok := errors.AsType[*json.SyntaxError](err); ok {
		return s.errorAt(max(syntax.Offset-1, 0), fmt.Errorf("not a valid list: %w", err))
	}
	if mismatch, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		return s.errorAt(mismatch.Offset, fmt.Errorf("not a valid list: %s", expected(mismatch)))
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return s.errorAt(int64(len(bytes.TrimRight(s, " \t\r\n"))), errors.New("not a valid list: the text ends too soon"))
	}
	// All that remains is an unknown field, for which encoding/json gives no place.
	offset, path := s.find(isUnknownField)
	if len(path) == 0 {
		return err
	}
	return s.errorAt(offset, fmt.Errorf("unknown field %q", path[len(path)-1]))
}

func expected(e *json.UnmarshalTypeError) string {
	name := strconv.Quote(e.Field[strings.LastIndexByte(e.Field, '.')+1:])
	switch kind := e.Type.Kind(); {
	case kind == reflect.String:
		return name + " must be text in quotes"
	case kind == reflect.Slice:
		return name + " must be a list of servers in [ ]"
	case kind != reflect.Struct:
		return name + " must be a whole number, not negative"
	case e.Field == "":
		return "the whole must be an object in { }"
	}
	return "each of the " + name + " must be an object in { }"
}

func isUnknownField(path []string) bool {
	var in reflect.Type
	switch len(path) {
	case 1:
		in = reflect.TypeFor[file]()
	case 3:
		in = reflect.TypeFor[entry]()
	default:
		return false
	}
	// Each field is named after its key, and encoding/json ignores case too.
	_, known := in.FieldByNameFunc(func(name string) bool { return strings.EqualFold(name, path[len(path)-1]) })
	return !known
}
