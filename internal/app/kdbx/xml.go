package kdbx

import (
	"bytes"
	"crypto/cipher"
	"encoding/base64"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
)

// ErrNotKeePass says that an XML file is another program's.
var ErrNotKeePass = errors.New("the XML is not KeePass 2's")

var errStillProtected = errors.New("the XML's passwords are still encrypted; import the KDBX file itself")

// xmlError stands for the errors of encoding/xml, which may quote the text.
type xmlError struct{ line int }

func (e xmlError) Error() string {
	return fmt.Sprintf("line %d: the XML is damaged or cut short", e.line)
}

// ParseXML reads KeePass's unencrypted export, given as UTF-8.
func ParseXML(text []byte, limits Limits) (*Database, error) {
	return parseXML(text, nil, map[string][]byte{}, limits)
}

func parseXML(text []byte, stream cipher.Stream, files map[string][]byte, limits Limits) (*Database, error) {
	db := &Database{files: files, room: limits.Size}
	source := &tokens{raw: newDecoder(bytes.NewReader(text)), stream: stream, limits: limits}
	err := xml.NewTokenDecoder(source).Decode(db)
	if source.refusal != nil {
		return nil, source.refusal
	} else if err != nil {
		line, _ := source.raw.InputPos()
		return nil, xmlError{line}
	}
	for _, b := range db.Pool {
		if db.files[b.ID], err = db.unpack(b); err != nil {
			return nil, err
		}
	}
	db.Pool = nil
	return db, nil
}

// newDecoder reads XML that is already UTF-8, whatever its declaration says.
func newDecoder(r io.Reader) *xml.Decoder {
	d := xml.NewDecoder(r)
	d.CharsetReader = func(_ string, r io.Reader) (io.Reader, error) { return r, nil }
	return d
}

// tokens passes on a database's XML with the protected values decrypted, and stops at a limit
// before anything past it is built.
type tokens struct {
	raw    *xml.Decoder
	stream cipher.Stream // nil for an export
	limits Limits

	depth, entries int
	waiting        []xml.Token
	refusal        error
}

func (t *tokens) Token() (xml.Token, error) {
	if len(t.waiting) > 0 {
		token := t.waiting[0]
		t.waiting = t.waiting[1:]
		return token, nil
	}
	token, err := t.raw.RawToken()
	switch element := token.(type) {
	case xml.StartElement:
		protected := slices.ContainsFunc(element.Attr, func(a xml.Attr) bool {
			return a.Name.Local == "Protected" && Bool(a.Value).True()
		})
		if t.refusal = t.admit(element.Name.Local, protected); t.refusal != nil {
			return nil, t.refusal
		}
		if !protected {
			t.depth++
		} else if err := t.decrypt(); err != nil {
			return nil, err
		}
	case xml.EndElement:
		t.depth--
	}
	return token, err
}

func (t *tokens) admit(name string, protected bool) error {
	const aroundGroups = 16 // the elements above the groups and inside an entry
	if name == "Entry" || name == "Group" {
		t.entries++
	}
	switch {
	case t.depth == 0 && name != "KeePassFile":
		return ErrNotKeePass
	case t.depth > t.limits.Depth+aroundGroups:
		return ErrTooDeep
	case t.entries > t.limits.Entries:
		return ErrTooBig
	case protected && t.stream == nil:
		return errStillProtected
	}
	return nil
}

// decrypt reads the rest of a protected element, and queues its plain text and its end.
func (t *tokens) decrypt() error {
	var text strings.Builder
	for {
		token, err := t.raw.RawToken()
		if err != nil {
			return err
		}
		switch token := token.(type) {
		case xml.CharData:
			text.Write(token)
		case xml.StartElement:
			return ErrDamaged
		case xml.EndElement:
			value, err := decodeBase64(text.String())
			t.stream.XORKeyStream(value, value)
			t.waiting = []xml.Token{xml.CharData(value), token}
			return err
		}
	}
}

// decodeBase64 allows for indented lines and for missing padding.
func decodeBase64(text string) ([]byte, error) {
	return base64.RawStdEncoding.DecodeString(strings.TrimRight(withoutSpaces(text), "="))
}

func withoutSpaces(text string) string { return strings.Join(strings.Fields(text), "") }
