package kdbx

import (
	"encoding/hex"
	"encoding/xml"
	"strings"
	"time"
)

// Database is the content of a file. Every leaf is text, so that an odd date or
// number in a place that nobody reads cannot keep the passwords from being read.
type Database struct {
	Generator  string  `xml:"Meta>Generator"`
	HeaderHash string  `xml:"Meta>HeaderHash"`
	RecycleBin UUID    `xml:"Meta>RecycleBinUUID"`
	Pool       []Blob  `xml:"Meta>Binaries>Binary"` // attachments, before KDBX 4
	CustomData []Pair  `xml:"Meta>CustomData>Item"`
	Roots      []Group `xml:"Root>Group"`

	files map[string][]byte // by ID
	room  int               // bytes that attachments may still unpack to
}

// Group is a folder.
type Group struct {
	UUID              UUID
	Name, Notes, Tags string
	Entries           []Entry `xml:"Entry"`
	Groups            []Group `xml:"Group"`

	// These are neither true nor false if the group above decides.
	EnableSearching, EnableAutoType Bool
	CustomData                      []Pair `xml:"CustomData>Item"`
}

// Entry is a record, or an earlier version of one.
type Entry struct {
	UUID, CustomIconUUID             UUID
	IconID, Tags, OverrideURL        string
	ForegroundColor, BackgroundColor string

	Times struct {
		CreationTime, LastModificationTime, ExpiryTime Time
		Expires                                        Bool
	}
	AutoType struct {
		Enabled         Bool
		DefaultSequence string
		Associations    []struct{ Window, KeystrokeSequence string } `xml:"Association"`
	}
	Strings     []Pair       `xml:"String"`
	Attachments []Attachment `xml:"Binary"`
	CustomData  []Pair       `xml:"CustomData>Item"`
	History     []Entry      `xml:"History>Entry"`
}

// Pair is a named text.
type Pair struct {
	Key, Value string
	Protected  bool // KeePass shows stars for it
}

// UnmarshalXML takes Protected from the attribute of a database, or from that of an export.
func (p *Pair) UnmarshalXML(d *xml.Decoder, start xml.StartElement) error {
	var pair struct {
		Key   string
		Value struct {
			Protected, ProtectInMemory Bool   `xml:",attr"`
			Text                       string `xml:",chardata"`
		}
	}
	err := d.DecodeElement(&pair, &start)
	*p = Pair{pair.Key, pair.Value.Text, pair.Value.Protected.True() || pair.Value.ProtectInMemory.True()}
	return err
}

// Get returns the value of one of the entry's strings.
func (e *Entry) Get(key string) string {
	value, _ := e.Lookup(key)
	return value
}

// Lookup is Get that tells an empty string from none.
func (e *Entry) Lookup(key string) (value string, found bool) {
	for _, s := range e.Strings {
		if s.Key == key {
			return s.Value, true
		}
	}
	return "", false
}

// Attachment is a file of an entry. Database.File gives its content.
type Attachment struct {
	Name  string `xml:"Key"`
	Value Blob
}

// Blob holds bytes, or refers to those of another by its ID.
type Blob struct {
	ID         string `xml:",attr"`
	Ref        string `xml:",attr"`
	Compressed Bool   `xml:",attr"`
	Protected  Bool   `xml:",attr"`
	Text       string `xml:",chardata"`
}

// File returns an attachment's content, if the database has it.
func (db *Database) File(a Attachment) (data []byte, found bool, err error) {
	if a.Value.Ref != "" {
		data, found = db.files[a.Value.Ref]
		return data, found, nil
	}
	data, err = db.unpack(a.Value) // KDBX 2 has no pool
	return data, true, err
}

func (db *Database) unpack(b Blob) (data []byte, err error) {
	if b.Protected.True() {
		data = []byte(b.Text) // decoded when it was decrypted
	} else if data, err = decodeBase64(b.Text); err != nil {
		return nil, ErrDamaged
	}
	// KeePass does not compress what it protects, though some writers mark it so.
	const gzipMagic = "\x1f\x8b"
	onlyMarked := b.Protected.True() && !strings.HasPrefix(b.Text, gzipMagic)
	if b.Compressed.True() && len(data) > 0 && !onlyMarked {
		data, err = gunzip(data, db.room)
		db.room -= len(data)
	}
	return data, err
}

// Bool is a truth value as the file spells it.
type Bool string

// True reads it.
func (b Bool) True() bool { return b == "1" || strings.EqualFold(strings.TrimSpace(string(b)), "true") }

// False is not the opposite of True, since a value may be missing or "null".
func (b Bool) False() bool {
	return b == "0" || strings.EqualFold(strings.TrimSpace(string(b)), "false")
}

// UUID is an ID as the file spells it.
type UUID string

// Hex spells it as references do. It is empty for an ID that is missing, zero or unreadable.
func (u UUID) Hex() string {
	raw, err := decodeBase64(string(u))
	if err != nil || len(raw) != 16 || [16]byte(raw) == [16]byte{} {
		return ""
	}
	return strings.ToUpper(hex.EncodeToString(raw))
}

// Time is a time as the file spells it: in ISO 8601, or as Base64 of the seconds since the year 1.
type Time string

var timeLayouts = []string{
	"2006-01-02T15:04:05Z07:00", "2006-01-02T15:04:05Z0700", "2006-01-02T15:04:05",
	"2006-01-02T15:04Z07:00", "2006-01-02T15:04", time.DateOnly,
}

// Parse gives the zero time for an empty one, and for one that is not a time of the years 1 to 9999.
func (t Time) Parse() (_ time.Time, ok bool) {
	const lastSecond = 315_537_897_599 // of the year 9999
	text := strings.TrimSpace(string(t))
	if raw, err := decodeBase64(text); err == nil && len(raw) <= 8 {
		if seconds := littleEndian(raw); seconds <= lastSecond {
			return time.Unix(time.Time{}.Unix()+int64(seconds), 0).UTC(), true
		}
	}
	for _, layout := range timeLayouts {
		parsed, err := time.Parse(layout, strings.Replace(text, " ", "T", 1))
		if year := parsed.UTC().Year(); err == nil && year >= 1 && year <= 9999 {
			return parsed.UTC(), true
		}
	}
	return time.Time{}, false
}
