package exporter

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	kp "github.com/tobischo/gokeepasslib/v3"
	"github.com/tobischo/gokeepasslib/v3/wrappers"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/vault/site"
)

// How a record is spelled in KDBX, which the importer undoes.
const (
	// KDBXExtraURL starts the names under which KeePassXC keeps further URLs.
	KDBXExtraURL = "KP2A_URL"
	// KDBXEscape is put before a field's name where KeePass gives it another meaning.
	KDBXEscape = "keystead:"
	// KDBXArchived is the custom data key that marks an archived record.
	KDBXArchived = KDBXEscape + "archived"
	// KDBXPath is the custom data key of a path that the importer might otherwise tidy.
	KDBXPath = KDBXEscape + "path"
	// KDBXGenerator names the program that made the file.
	KDBXGenerator = "Keystead"
	// KDBXWritten ends the name of a field that keeps a placeholder which the importer filled in.
	KDBXWritten = " reference"
)

// KDBXFields maps KeePass's standard fields to ours.
var KDBXFields = map[string]string{"UserName": "username", "Password": "password", "URL": "url", "Notes": "notes"}

// cost is that of Argon2id.
type cost struct{ memory, passes uint64 }

// exportCost is what RFC 9106 advises where memory is short, so that a phone can open the file.
var exportCost = cost{memory: 64 << 20, passes: 3}

const kdfLanes = 4

const binIcon = 43

// KDBX writes entries as a KeePass database, version 4, encrypted under password.
func KDBX(w io.Writer, entries []keystead.Entry, password []byte) error {
	return encrypt(w, database(entries, randomUUID), password, exportCost)
}

func randomUUID(keystead.Entry) kp.UUID { return kp.NewUUID() }

func encrypt(w io.Writer, db *kp.Database, password []byte, c cost) error {
	if len(password) == 0 {
		return errors.New("a KeePass database needs a password")
	}
	db.Credentials = kp.NewPasswordCredentials(string(password))
	kdf := db.Header.FileHeaders.KdfParameters
	kdf.UUID, kdf.Memory, kdf.Iterations, kdf.Parallelism = kp.KdfArgon2id, c.memory, c.passes, kdfLanes
	if err := db.LockProtectedEntries(); err != nil {
		return err
	}
	var out bytes.Buffer // the library ignores some of a writer's errors
	if err := kp.NewEncoder(&out).Encode(db); err != nil {
		return err
	}
	_, err := out.WriteTo(w)
	return err
}

func notXML(s string) bool {
	return !utf8.ValidString(s) || strings.ContainsFunc(s, func(r rune) bool {
		return r < ' ' && r != '\t' && r != '\n' || r >= 0x7f && r <= 0x9f || r == 0xfffe || r == 0xffff
	})
}

// folder is a group being filled.
type folder struct {
	entries []kp.Entry
	folders map[string]*folder
}

func (f *folder) at(path []string) *folder {
	for _, name := range path {
		if f.folders == nil {
			f.folders = map[string]*folder{}
		}
		if f.folders[name] == nil {
			f.folders[name] = &folder{}
		}
		f = f.folders[name]
	}
	return f
}

func (f *folder) group(name string) kp.Group {
	g := kp.NewGroup()
	g.Name, g.Entries, g.IsExpanded = name, f.entries, wrappers.NewBoolWrapper(true)
	for _, name := range slices.Sorted(maps.Keys(f.folders)) {
		g.Groups = append(g.Groups, f.folders[name].group(name))
	}
	return g
}

func database(entries []keystead.Entry, id func(keystead.Entry) kp.UUID) *kp.Database {
	db := kp.NewDatabase(kp.WithDatabaseKDBXVersion40())
	inner := db.Content.InnerHeader
	var live, trash folder
	for _, e := range entries {
		title := e.Path[strings.LastIndexByte(e.Path, '/')+1:]
		entry := version(id(e), title, e.Fields, e.Created, e.Modified)
		var history kp.History
		for _, past := range e.History {
			history.Entries = append(history.Entries, version(entry.UUID, title, past.Fields, e.Created, past.Time))
		}
		entry.Histories = []kp.History{history}
		for _, f := range e.Files {
			entry.Binaries = append(entry.Binaries, kp.NewBinaryReference(f.Name, len(inner.Binaries)))
			inner.Binaries = append(inner.Binaries, kp.Binary{ID: len(inner.Binaries), Content: f.Data})
		}
		if e.Archived {
			entry.CustomData = append(entry.CustomData, kp.CustomData{Key: KDBXArchived, Value: "true"})
		}
		if untidy(e.Path) {
			entry.CustomData = append(entry.CustomData, kp.CustomData{Key: KDBXPath, Value: e.Path})
		}
		top := &live
		if e.Trashed {
			top = &trash
		}
		f := top.at(groupsOf(e.Path))
		f.entries = append(f.entries, entry)
	}
	root, bin := live.group("Root"), trash.group("Recycle Bin")
	bin.IconID = binIcon
	bin.EnableSearching, bin.EnableAutoType = wrappers.NewNullableBoolWrapper(false), wrappers.NewNullableBoolWrapper(false)
	root.Groups = append(root.Groups, bin)
	db.Content.Root.Groups = []kp.Group{root}

	meta := db.Content.Meta
	meta.Generator, meta.DatabaseName = KDBXGenerator, "Keystead"
	meta.RecycleBinEnabled, meta.RecycleBinUUID = wrappers.NewBoolWrapper(true), bin.UUID
	meta.MemoryProtection.ProtectPassword = wrappers.NewBoolWrapper(true)
	meta.HistoryMaxItems, meta.HistoryMaxSize = -1, -1 // or KeePass trims history at the first edit
	return db
}

// groupsOf returns the groups above a record's entry. The last one stands for all folders past MaxDepth.
func groupsOf(path string) []string {
	end := strings.LastIndexByte(path, '/')
	if end < 0 {
		return nil
	}
	return strings.SplitN(path[:end], "/", MaxDepth)
}

func untidy(path string) bool {
	const long = 200
	return len(path) > long || strings.Count(path, "/") > MaxDepth || slices.ContainsFunc(strings.Split(path, "/"), func(name string) bool {
		return strings.Trim(name, ".") == "" || strings.TrimSpace(name) != name
	})
}

// version spells one version of a record.
func version(id kp.UUID, title string, fields map[string]string, created, modified time.Time) kp.Entry {
	e := kp.NewEntry()
	e.UUID, e.AutoType.Enabled = id, wrappers.NewBoolWrapper(true)
	e.Times.CreationTime = &wrappers.TimeWrapper{Time: created}
	e.Times.LastModificationTime = &wrappers.TimeWrapper{Time: modified}
	for _, setting := range KDBXRules(fields) {
		e.CustomData = append(e.CustomData, kp.CustomData{Key: setting.Key, Value: setting.Value})
	}
	rest := maps.Clone(fields)
	// A protected value is stored as Base64, which also carries what XML cannot.
	put := func(key, value string, secret bool) {
		e.Values = append(e.Values, kp.ValueData{Key: key, Value: kp.V{Content: value, Protected: wrappers.NewBoolWrapper(secret || notXML(value))}})
	}
	// An empty field stays in rest, since KeePass does not tell it from none.
	take := func(name string) string {
		value := rest[name]
		if value != "" {
			delete(rest, name)
		}
		return value
	}

	put("Title", title, false)
	for _, key := range slices.Sorted(maps.Keys(KDBXFields)) {
		put(key, take(KDBXFields[key]), key == "Password")
	}
	for _, name := range slices.Sorted(maps.Keys(rest)) {
		if key := kdbxAddressKey(name); key != "" && rest[name] != "" {
			put(key, take(name), false)
		}
	}
	if otp := KDBXOneTimeCode(rest["totp"]); otp != "" {
		put("otp", otp, true)
		if otp == rest["totp"] {
			delete(rest, "totp")
		}
	}
	if !notXML(rest["tags"]) {
		e.Tags = take("tags")
	}
	if t, err := time.Parse(time.RFC3339, rest["expires"]); err == nil && t.Year() > 1 && t.UTC().Format(time.RFC3339) == rest["expires"] {
		e.Times.Expires, e.Times.ExpiryTime = wrappers.NewBoolWrapper(true), &wrappers.TimeWrapper{Time: t}
		delete(rest, "expires")
	}
	stale := staleTimeOtp(fields)
	for _, name := range slices.Sorted(maps.Keys(rest)) {
		key := escape(name)
		if stale && strings.HasPrefix(name, timeOtp) || site.Governs(name, rest[name]) {
			key = KDBXEscape + name
		}
		put(key, rest[name], true)
	}
	return e
}

// kdbxAddressKey returns the key under which KeePass's apps look for a further address, such as KP2A_URL_2 for "url3", or "".
func kdbxAddressKey(field string) string {
	number, _ := strings.CutPrefix(field, "url")
	if n, err := strconv.Atoi(number); err == nil && n >= 2 && field == "url"+strconv.Itoa(n) {
		return KDBXExtraURL + "_" + strconv.Itoa(n-1)
	}
	return ""
}

// KDBXAddressField returns the field that an export has put under such a key. For a key that another program added it is "url".
func KDBXAddressField(key string) string {
	n, _ := strconv.Atoi(strings.TrimPrefix(key, KDBXExtraURL+"_"))
	if field := "url" + strconv.Itoa(n+1); kdbxAddressKey(field) == key {
		return field
	}
	return "url"
}

// reserved names, beside the standard fields. KeePassXC would prefer a "TOTP Seed" that an
// import left in the record to the key that the record has now.
var reserved = []string{"Title", "otp", "totp", "TOTP Seed", "TOTP Settings"}

func escape(name string) string {
	if KDBXFields[name] != "" || slices.Contains(reserved, name) ||
		strings.HasPrefix(name, KDBXExtraURL) || strings.HasPrefix(name, KDBXEscape) {
		return KDBXEscape + name
	}
	return name
}
