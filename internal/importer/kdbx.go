package importer

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"strings"

	kp "github.com/tobischo/gokeepasslib/v3"
)

const (
	keepassMagic = "\x03\xd9\xa2\x9a"
	kdbxMagic    = keepassMagic + "\x67\xfb\x4b\xb5"
	argon2v13    = 0x13
)

// errKDBXDamaged stands for the library's errors, which may quote decrypted text.
var errKDBXDamaged = errors.New("the KeePass database is damaged or cut short")

func (r *reader) kdbx(data []byte) error {
	if !bytes.HasPrefix(data, []byte(kdbxMagic)) {
		return errors.New("this is a KeePass 1 database; open it in KeePassXC and save it as KDBX")
	}
	// Without credentials, decoding stops after the header.
	probe := &kp.Database{Options: kp.NewOptions()}
	if _, ok := errors.AsType[kp.ErrRequiredAttributeMissing](kp.NewDecoder(bytes.NewReader(data)).Decode(probe)); !ok {
		return errKDBXDamaged
	}
	if err := checkKDBXHeader(probe.Header); err != nil {
		return err
	}
	r.Format = fmt.Sprintf("KeePass KDBX %d.%d", probe.Header.Signature.MajorVersion, probe.Header.Signature.MinorVersion)
	candidates, err := r.kdbxCredentials()
	if err != nil {
		return err
	}
	for _, credentials := range candidates {
		db, err := openKDBX(data, credentials)
		if err == nil {
			return r.keepass(db)
		} else if !errors.Is(err, ErrWrongPassword) {
			return err
		}
	}
	return ErrWrongPassword
}

func checkKDBXHeader(h *kp.DBHeader) error {
	if h.Signature.MajorVersion > 4 {
		return errors.New("the database is newer than KDBX 4")
	}
	kdf := h.FileHeaders.KdfParameters
	switch {
	case !h.IsKdbx4():
		kdf = &kp.KdfParameters{Rounds: h.FileHeaders.TransformRounds}
	case kdf == nil:
		return errKDBXDamaged
	case bytes.Equal(kdf.UUID, kp.KdfArgon2), bytes.Equal(kdf.UUID, kp.KdfArgon2id):
		// The library ignores these, and would report a wrong password.
		if kdf.Version != argon2v13 || len(kdf.SecretKey)+len(kdf.AssocData) > 0 {
			return errors.New("the database uses an unusual form of Argon2; set its encryption anew in KeePassXC")
		}
		return checkArgon2(kdf.Memory, kdf.Iterations, uint64(kdf.Parallelism))
	case !bytes.Equal(kdf.UUID, kp.KdfAES3) && !bytes.Equal(kdf.UUID, kp.KdfAES4):
		return errors.New("the database's key derivation is neither Argon2 nor AES")
	}
	if kdf.Rounds > maxAESRounds {
		return errKDFCosts
	}
	return nil
}

// kdbxCredentials returns the keys to try: beside a key file, KeePass tells no
// password from an empty one, and a prompt cannot.
func (r *reader) kdbxCredentials() ([]*kp.DBCredentials, error) {
	var key []byte
	if r.options.KeyFile != nil {
		var err error
		if key, err = kp.ParseKeyData(r.options.KeyFile); err != nil {
			return nil, errors.New("the key file is damaged")
		}
	}
	var password []byte
	if key == nil || r.options.Password != nil {
		var err error
		if password, err = r.password(); err != nil {
			return nil, err
		}
	}
	both := kp.NewPasswordCredentials(string(password))
	both.Key = key
	if key != nil && len(password) == 0 {
		return []*kp.DBCredentials{{Key: key}, both}, nil
	}
	return []*kp.DBCredentials{both}, nil
}

// atEOF is a reader that runs a function and is empty.
type atEOF func()

func (f atEOF) Read([]byte) (int, error) {
	f()
	return 0, io.EOF
}

// openKDBX decrypts and parses a database. The library would inflate it without any
// limit, so once it has read the last byte it is told that the content is not
// compressed. It then decrypts, fails to parse, and leaves the rest to us.
func openKDBX(data []byte, credentials *kp.DBCredentials) (db *kp.Database, err error) {
	defer func() {
		if recover() != nil { // the library trusts the lengths of some decrypted fields
			db, err = nil, errKDBXDamaged
		}
	}()
	db = &kp.Database{Options: kp.NewOptions(), Credentials: credentials}
	compressed := false
	err = kp.NewDecoder(io.MultiReader(bytes.NewReader(data), atEOF(func() {
		compressed = db.Header.FileHeaders.CompressionFlags == kp.GzipCompressionFlag
		db.Header.FileHeaders.CompressionFlags = kp.NoCompressionFlag
	}))).Decode(db)
	switch {
	case err != nil && strings.HasPrefix(err.Error(), "Wrong password?"): // not exported as a value
		return nil, ErrWrongPassword
	case compressed && db.Content != nil && db.Content.RawData != nil:
		content, err := gunzip(db.Content.RawData, MaxFile)
		if err != nil {
			return nil, err
		}
		if db.Content, err = parseKDBXContent(content, db.Header.IsKdbx4()); err != nil {
			return nil, err
		}
	case err != nil:
		return nil, errKDBXDamaged
	}
	if db.UnlockProtectedEntries() != nil {
		return nil, errKDBXDamaged
	}
	return db, nil
}

// gunzip measures before it keeps anything, so a bomb costs a second and no memory.
func gunzip(data []byte, limit int) ([]byte, error) {
	inflate := func(w io.Writer) (int64, error) {
		z, err := gzip.NewReader(bytes.NewReader(data))
		if err != nil {
			return 0, err
		}
		z.Multistream(false) // the cipher's padding follows
		return io.Copy(w, io.LimitReader(z, int64(limit)+1))
	}
	size, err := inflate(io.Discard)
	if size > int64(limit) {
		return nil, errTooBig
	}
	out := bytes.NewBuffer(make([]byte, 0, size+bytes.MinRead))
	if err == nil {
		_, err = inflate(out)
	}
	if err != nil {
		return nil, errKDBXDamaged
	}
	return out.Bytes(), nil
}

func parseKDBXContent(data []byte, hasInnerHeader bool) (*kp.DBContent, error) {
	content := &kp.DBContent{}
	if hasInnerHeader {
		content.InnerHeader = &kp.InnerHeader{}
	}
	for h := content.InnerHeader; h != nil; {
		if len(data) < 5 || uint64(binary.LittleEndian.Uint32(data[1:])) > uint64(len(data)-5) {
			return nil, errKDBXDamaged
		}
		kind, end := data[0], 5+binary.LittleEndian.Uint32(data[1:])
		value := data[5:end]
		data = data[end:]
		switch {
		case kind == kp.InnerHeaderTerminator:
			h = nil
		case kind == kp.InnerHeaderIRSID && len(value) == 4:
			h.InnerRandomStreamID = binary.LittleEndian.Uint32(value)
		case kind == kp.InnerHeaderIRSKey:
			h.InnerRandomStreamKey = value
		case kind == kp.InnerHeaderBinary && len(value) > 0 && len(h.Binaries) < maxFiles:
			h.Binaries = append(h.Binaries, kp.Binary{ID: len(h.Binaries), Content: value[1:]})
		default:
			return nil, errKDBXDamaged
		}
	}
	if err := checkXML(data); err != nil {
		return nil, err
	}
	if xml.Unmarshal(data, content) != nil || content.Root == nil {
		return nil, errKDBXDamaged
	}
	return content, nil
}

// checkXML bounds the depth and the number of entries before they are built: the
// library takes seconds to fail at encoding/xml's own limit of depth.
func checkXML(data []byte) error {
	const aboveAndBelow = 16 // the elements around the groups
	d := xml.NewDecoder(bytes.NewReader(data))
	for depth, room := 0, MaxFile; ; {
		token, err := d.RawToken()
		if err != nil {
			return errKDBXDamaged
		}
		switch token := token.(type) {
		case xml.StartElement:
			if depth++; depth > maxDepth+aboveAndBelow {
				return errTooDeep
			}
			if token.Name.Local == "Entry" || token.Name.Local == "Group" {
				if room -= entryCost; room < 0 {
					return errTooBig
				}
			}
		case xml.EndElement:
			if depth--; depth <= 0 {
				return nil
			}
		}
	}
}

// keepassXML reads KeePass's unencrypted export, which is a database's content.
func (r *reader) keepassXML(text []byte) error {
	if !bytes.Contains(text[:min(len(text), 1024)], []byte("<KeePassFile")) {
		return fmt.Errorf("%w: the XML is not KeePass 2's", ErrUnknownFormat)
	}
	if bytes.Contains(text, []byte(`<Value Protected="True"`)) {
		return errors.New("the XML's passwords are still encrypted; import the KDBX file itself")
	}
	content, err := parseKDBXContent(text, false)
	if err != nil {
		return err
	}
	r.Format = "KeePass XML"
	return r.keepass(&kp.Database{Content: content})
}
