package importer

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
)

func lineAt(text []byte, offset int64) int {
	return 1 + bytes.Count(text[:min(offset, int64(len(text)))], []byte("\n"))
}

// syntaxError says where the text went wrong. The library's messages may quote a value.
func syntaxError(text []byte, err error) error {
	if e, ok := errors.AsType[*json.SyntaxError](err); ok {
		return fmt.Errorf("line %d: the JSON is damaged, cut short or nested too deep", lineAt(text, max(e.Offset-1, 0)))
	}
	return errUnknownJSON // it is not an object
}

// notAList is the key of a value that should be a list of objects.
type notAList string

func (key notAList) Error() string { return fmt.Sprintf("%q is not a list of objects", string(key)) }

func (key notAList) line(text []byte) int {
	return findValue(text, func(path []step, value json.Token) bool {
		switch last := len(path) - 1; {
		case last >= 0 && path[last] == step{key: string(key)}:
			return value != nil && value != json.Delim('[')
		case last >= 1 && path[last-1] == step{key: string(key)} && path[last].inList:
			return value != json.Delim('{')
		}
		return false
	})
}

// step leads from an object or a list to a value in it.
type step struct {
	key    string
	inList bool
}

func lastKey(path []step) string {
	for _, s := range slices.Backward(path) {
		if !s.inList {
			return s.key
		}
	}
	return ""
}

// findValue returns the line of the first value that matches in valid JSON, or else its last
// line. An object or a list is offered as its opening bracket.
func findValue(text []byte, matches func(path []step, value json.Token) bool) int {
	d := json.NewDecoder(bytes.NewReader(text))
	d.UseNumber()
	var search func(path []step) (stop bool)
	search = func(path []step) bool {
		value, err := d.Token()
		if err != nil || matches(path, value) {
			return true
		}
		bracket, nested := value.(json.Delim)
		if !nested {
			return false
		}
		for d.More() {
			next := step{inList: bracket == '['}
			if !next.inList {
				key, _ := d.Token() // an error comes again with the value
				next.key, _ = key.(string)
			}
			if search(append(path, next)) {
				return true
			}
		}
		_, err = d.Token()
		return err != nil
	}
	search(nil)
	return lineAt(text, d.InputOffset())
}

// alone spells a document that holds nothing but this value at this path.
func alone(path []step, token json.Token) []byte {
	var value any = token
	switch token {
	case json.Delim('{'):
		value = object{}
	case json.Delim('['):
		value = []any{}
	}
	for _, s := range slices.Backward(path) {
		if s.inList {
			value = []any{value}
		} else {
			value = object{s.key: value}
		}
	}
	return []byte(compact(value))
}
