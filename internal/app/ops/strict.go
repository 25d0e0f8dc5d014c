package ops

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"regexp"
	"strings"
	"unicode/utf8"
)

// escape matches each escape of a JSON text. Its group is half of a surrogate pair that stands alone.
var escape = regexp.MustCompile(`\\(?i:ud[89ab]..\\ud[c-f]..|(ud[89a-f]..)|.)`)

// checkExact refuses valid JSON that encoding/json reads as something else without a word. It puts U+FFFD
// for what is not Unicode, takes null for an empty value, and keeps the last of two keys.
func checkExact(text string, into reflect.Type) error {
	if err := CheckUnicode(text); err != nil {
		return err
	}
	_, err := checkValue(json.NewDecoder(strings.NewReader(text)), into)
	return err
}

// CheckUnicode refuses JSON for some of which encoding/json would put U+FFFD.
func CheckUnicode(text string) error {
	if !utf8.ValidString(text) {
		return errors.New("it is not UTF-8")
	}
	for rest := text; ; {
		at := escape.FindStringSubmatchIndex(rest)
		if at == nil {
			return nil
		}
		if at[2] >= 0 {
			return errors.New("a string holds half of a surrogate pair")
		}
		rest = rest[at[1]:]
	}
}

// checkValue reads one value that has been decoded into a type, and reports whether it is null.
func checkValue(d *json.Decoder, into reflect.Type) (null bool, err error) {
	for into.Kind() == reflect.Pointer {
		into = into.Elem()
	}
	if into == reflect.TypeFor[json.RawMessage]() { // It is checked once its own type is known.
		return false, d.Decode(new(json.RawMessage))
	}
	ofFields := into.Kind() == reflect.Map // Its keys are the owner's names of fields.
	open, err := d.Token()
	if _, nests := open.(json.Delim); !nests {
		return open == nil, err
	}
	for seen := map[string]bool{}; d.More(); {
		var key string
		if open == json.Delim('{') {
			token, err := d.Token()
			if err != nil {
				return false, err
			}
			if key, _ = token.(string); !ofFields {
				key = strings.ToLower(strings.ToUpper(key)) // as it is matched to a struct's
			}
			if seen[key] {
				return false, fmt.Errorf("the key %q is given twice", key)
			}
			seen[key] = true
		}
		if null, err := checkValue(d, typeWithin(into, key)); err != nil {
			return false, err
		} else if null && ofFields {
			return false, fmt.Errorf("field %q is null", key)
		}
	}
	_, err = d.Token()
	return false, err
}

// typeWithin returns the type of an array's elements, or of an object's value at a key.
func typeWithin(outer reflect.Type, key string) reflect.Type {
	if kind := outer.Kind(); kind == reflect.Map || kind == reflect.Slice || kind == reflect.Array {
		return outer.Elem()
	} else if kind == reflect.Struct {
		for _, field := range reflect.VisibleFields(outer) {
			name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
			if !field.Anonymous && strings.EqualFold(cmp.Or(name, field.Name), key) {
				return field.Type
			}
		}
	}
	return reflect.TypeFor[any]()
}
