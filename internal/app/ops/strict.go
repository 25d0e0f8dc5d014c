package ops

import (
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"unicode/utf8"
)

// escape matches each escape of a JSON text. Its group is half of a surrogate pair that stands alone.
var escape = regexp.MustCompile(`\\(?i:ud[89ab]..\\ud[c-f]..|(ud[89a-f]..)|.)`)

// fieldMaps are the keys under which an object's keys are the owner's names of fields.
var fieldMaps = map[string]bool{"set": true, "fields": true, "binary": true}

// checkExact refuses valid JSON that encoding/json reads as something else without a word. It puts U+FFFD
// for what is not Unicode, takes null for an empty value, and keeps the last of two keys.
func checkExact(text string) error {
	if err := CheckUnicode(text); err != nil {
		return err
	}
	_, err := checkValue(json.NewDecoder(strings.NewReader(text)), false)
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

// checkValue reads one value, and reports whether it is null.
func checkValue(d *json.Decoder, ofFields bool) (null bool, err error) {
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
		if null, err := checkValue(d, fieldMaps[key]); err != nil {
			return false, err
		} else if null && ofFields {
			return false, fmt.Errorf("field %q is null", key)
		}
	}
	_, err = d.Token()
	return false, err
}
