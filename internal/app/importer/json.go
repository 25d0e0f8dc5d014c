package importer

import (
	"bytes"
	"encoding/json"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// object is a JSON object that is being taken apart. Each getter removes the key that
// it reads, unless the value is of another type, so what remains has not been read.
type object map[string]any

// census counts what valid JSON holds, without building any of it.
func census(text []byte) (objects, values, elements int) {
	keys, quoted := 0, false
	for i := 0; i < len(text); i++ {
		switch c := text[i]; {
		case c == '\\':
			i++
		case c == '"':
			quoted = !quoted
		case quoted:
		case c == '{':
			objects++
			values++
		case c == '[', c == ',':
			values++
		case c == ':':
			keys++
		}
	}
	return objects, values, values - keys
}

// parseObject first makes sure that there is room: a small object takes fifty times its text.
func (r *reader) parseObject(text []byte) (object, error) {
	objects, values, _ := census(text)
	cost := int64(objects)*objectCost + int64(values)*valueCost
	if cost > int64(r.room) {
		return nil, errTooBig
	}
	r.room -= int(cost)
	var o object
	d := json.NewDecoder(bytes.NewReader(text))
	d.UseNumber() // a card number must not pass through a float
	return o, d.Decode(&o)
}

func scalar(v any) (text string, ok bool) {
	switch v := v.(type) {
	case nil:
		return "", true
	case string:
		return v, true
	case json.Number:
		return v.String(), true
	case bool:
		return strconv.FormatBool(v), true
	}
	return "", false
}

func (o object) text(key string) string {
	text, ok := scalar(o[key])
	if ok {
		delete(o, key)
	}
	return text
}

// peek is text that leaves the key in place.
func (o object) peek(key string) string {
	text, _ := scalar(o[key])
	return text
}

// has reports whether all the keys are there, if only with null.
func (o object) has(keys ...string) bool {
	return !slices.ContainsFunc(keys, func(key string) bool {
		_, found := o[key]
		return !found
	})
}

func (o object) flag(key string) bool { return isTrue(o.text(key)) }

// child returns a nested object. It stays in its parent, where what is not taken
// out of it counts as unread.
func (o object) child(key string) object {
	child, _ := o[key].(map[string]any)
	return child
}

// children is child for each object of an array.
func (o object) children(key string) []object {
	list, _ := o[key].([]any)
	var out []object
	for _, v := range list {
		if child, ok := v.(map[string]any); ok {
			out = append(out, child)
		}
	}
	return out
}

// list is children for the arrays that hold the items themselves, where anything
// else would be lost.
func (o object) list(key string) ([]object, error) {
	raw, isArray := o[key].([]any)
	out := o.children(key)
	if len(out) != len(raw) || !isArray && o[key] != nil {
		return nil, notAList(key)
	}
	return out, nil
}

// texts takes the non-empty scalars out of an array.
func (o object) texts(key string) []string {
	list, _ := o[key].([]any)
	var out []string
	for i, v := range list {
		if text, _ := scalar(v); text != "" {
			out, list[i] = append(out, text), nil
		}
	}
	return out
}

// drop removes keys on purpose, and reports whether any held more than a default.
func (o object) drop(keys ...string) (held bool) {
	for _, key := range keys {
		text, ok := scalar(o[key])
		number, notNumber := strconv.ParseFloat(text, 64)
		isDefault := text == "" || text == "false" || notNumber == nil && number == 0
		held = held || !ok || !isDefault
		delete(o, key)
	}
	return held
}

// rest turns all that is unread in v into fields, named by the keys that lead there.
func (it *item) rest(name string, v any) { it.flatten(name, v, 0) }

func (it *item) flatten(name string, v any, depth int) {
	const deepest = 8
	if o, ok := v.(object); ok {
		v = map[string]any(o)
	}
	if text, ok := scalar(v); ok {
		it.add(name, text)
	} else if depth == deepest {
		it.add(name, compact(v))
	} else if list, ok := v.([]any); ok {
		for _, element := range list {
			it.flatten(name, element, depth+1)
		}
	} else if o, ok := v.(map[string]any); ok && it.afford(len(name)) {
		above := cleanName(name)
		for _, key := range slices.Sorted(maps.Keys(o)) {
			it.flatten(strings.TrimPrefix(above+"."+key, "."), o[key], depth+1)
		}
	}
}

// lift is rest for a nested object whose keys are good field names by themselves.
func (it *item) lift(o object, key string) {
	if child := o.child(key); child != nil {
		it.rest("", child)
		delete(o, key)
	}
}

func compact(v any) string {
	text, err := json.Marshal(v)
	if err != nil {
		panic(err) // v was parsed from JSON
	}
	return string(text)
}

func isTrue(s string) bool {
	return s == "1" || strings.EqualFold(s, "true")
}
