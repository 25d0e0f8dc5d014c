package importer

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"keystead.example/keystead/internal/app/exporter"
)

const ourJSON = "Keystead JSON"

var errUnknownJSON = fmt.Errorf("%w: the JSON is not that of Bitwarden, 1Password, Proton Pass, Enpass, Dashlane, Keeper or Keystead, nor the Credential Exchange Format; "+
	"if its program can export CSV, try that, with a first row that names the columns", ErrUnknownFormat)

// json reads a JSON export. Files is the archive that it came in, if any.
func (r *reader) json(text []byte, files *archive) error {
	var head struct{ Format, Version json.RawMessage }
	if err := json.Unmarshal(text, &head); err != nil {
		return syntaxError(text, err)
	}
	if string(head.Format) == strconv.Quote(exporter.JSONFormat) {
		return r.keystead(text, string(head.Version))
	}
	if len(text) > maxText {
		return errTooLong
	}
	doc, err := r.parseObject(text)
	if errors.Is(err, errTooBig) {
		return err
	} else if err != nil {
		return syntaxError(text, err)
	}
	err = r.product(doc, files)
	if key, ok := errors.AsType[notAList](err); ok {
		return fmt.Errorf("line %d: %w", key.line(text), err)
	}
	return err
}

// product reads another product's JSON. Many call their lists "items", "vaults" or
// "accounts", so each is known by what its lists hold.
func (r *reader) product(doc object, files *archive) error {
	switch {
	case isCXF(doc):
		r.Format = "FIDO Credential Exchange Format"
		return r.cxf(doc)
	case isCXFAccount(doc):
		r.Format, r.writer = "FIDO Credential Exchange Format", "CXF"
		return r.cxfAccounts([]object{doc})
	case isOnePassword(doc):
		r.Format = "1Password 1PUX"
		return r.onePassword(doc, files)
	case isProton(doc):
		r.Format = "Proton Pass " + files.container()
		return r.proton(doc, files)
	case doc["AUTHENTIFIANT"] != nil:
		r.Format = "Dashlane JSON"
		return r.dashlane(doc)
	case isEnpass(doc):
		r.Format = "Enpass JSON"
		return r.enpass(doc)
	case isKeeper(doc):
		r.Format = "Keeper JSON"
		return r.keeper(doc)
	case isEncryptedBitwarden(doc):
		r.Format = "Bitwarden password-protected JSON"
		return r.bitwardenProtected(doc)
	case isBitwarden(doc):
		r.Format = "Bitwarden " + files.container()
		return r.bitwarden(doc, files)
	}
	return errUnknownJSON
}

// mostly reports whether at least half of the objects pass, as those of an empty list do.
// One odd item must neither disown an export nor make one.
func mostly(objects []object, pass func(object) bool) bool {
	passed := 0
	for _, o := range objects {
		if pass(o) {
			passed++
		}
	}
	return 2*passed >= len(objects)
}

// unread warns of the lists and objects that remain in a part of the export above its items.
func (r *reader) unread(o object, known ...string) {
	for _, key := range slices.Sorted(maps.Keys(o)) {
		list, _ := o[key].([]any)
		if len(list)+len(o.child(key)) > 0 && !slices.Contains(known, key) {
			r.warn("the export has a part named %q, which Keystead does not know; it is left behind", key)
		}
	}
}

func (r *reader) keystead(text []byte, version string) error {
	if version != strconv.Itoa(exporter.JSONVersion) {
		return fmt.Errorf("this release reads version %d of Keystead's JSON only; upgrade Keystead on this device",
			exporter.JSONVersion)
	}
	// An entry of two bytes takes a hundred once decoded.
	if objects, _, elements := census(text); max(objects, elements) > r.room/(2*fieldCost) {
		return errTooBig
	}
	doc, err := decodeDocument(text)
	if err != nil {
		return documentError(text)
	}
	r.Format, r.Entries = ourJSON, doc.Entries
	return doc.Restore()
}

func decodeDocument(text []byte) (doc exporter.Document, err error) {
	d := json.NewDecoder(bytes.NewReader(text))
	d.DisallowUnknownFields()
	return doc, d.Decode(&doc)
}

// documentError finds what decodeDocument refused. The library gives no position for an
// unknown key or a bad date, so each value is decoded again, alone in a document.
func documentError(text []byte) error {
	var problem string
	line := findValue(text, func(path []step, value json.Token) bool {
		_, err := decodeDocument(alone(path, value))
		if err == nil {
			return false
		}
		_, wrongType := errors.AsType[*json.UnmarshalTypeError](err)
		switch key := lastKey(path); {
		case strings.HasPrefix(err.Error(), "json: unknown field"):
			problem = fmt.Sprintf("unknown field %q", key)
		case key == "data" && !wrongType:
			problem = `"data" is not Base64`
		case wrongType:
			problem = fmt.Sprintf("%q holds the wrong kind of value; text needs quotes, and a list needs brackets", key)
		default:
			problem = fmt.Sprintf("%q is not a time such as 2025-01-02T03:04:05Z", key)
		}
		return true
	})
	return fmt.Errorf("line %d: %s", line, cmp.Or(problem, "the JSON is not a Keystead export"))
}
