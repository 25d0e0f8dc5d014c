package importer

import (
	"bytes"
	"cmp"
	"encoding/base32"
	"encoding/base64"
	"encoding/hex"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	kp "github.com/tobischo/gokeepasslib/v3"
	"github.com/tobischo/gokeepasslib/v3/wrappers"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/exporter"
	"keystead.example/keystead/internal/records"
	"keystead.example/keystead/internal/totp"
)

// keepassTree turns the groups of an opened database into entries.
type keepassTree struct {
	*reader
	bin     kp.UUID
	files   map[int][]byte
	entries map[string]*kp.Entry // by UUID in upper-case hex, as references spell it
}

func (r *reader) keepass(db *kp.Database) error {
	t := keepassTree{reader: r, files: map[int][]byte{}, entries: map[string]*kp.Entry{}}
	if meta := db.Content.Meta; meta != nil {
		t.bin = meta.RecycleBinUUID
		if err := t.oldBinaries(meta.Binaries); err != nil {
			return err
		}
	}
	if inner := db.Content.InnerHeader; inner != nil {
		for _, b := range inner.Binaries {
			t.files[b.ID] = b.Content
		}
	}
	roots := db.Content.Root.Groups
	t.index(roots)
	for i := range roots {
		if err := t.group(&roots[i], nil, false); err != nil {
			return err
		}
	}
	return nil
}

// oldBinaries reads attachments as KDBX 3 stores them. The library's own method
// has no size limit, and returns damaged data without an error.
func (t keepassTree) oldBinaries(binaries kp.Binaries) error {
	room := MaxFile
	for _, b := range binaries {
		data, err := base64.StdEncoding.AppendDecode(nil, bytes.TrimSpace(b.Content))
		if err != nil {
			return errKDBXDamaged
		}
		if b.Compressed.Bool && (b.Protected == nil || !b.Protected.Bool) && len(data) > 0 {
			if data, err = gunzip(data, room); err != nil {
				return err
			}
			room -= len(data)
		}
		t.files[b.ID] = data
	}
	return nil
}

func (t keepassTree) index(groups []kp.Group) {
	for _, g := range groups {
		for i := range g.Entries {
			t.entries[strings.ToUpper(hex.EncodeToString(g.Entries[i].UUID[:]))] = &g.Entries[i]
		}
		t.index(g.Groups)
	}
}

func (t keepassTree) group(g *kp.Group, folder []string, trashed bool) error {
	if len(folder) > maxDepth {
		return errTooDeep
	}
	first := len(t.Entries)
	t.leave("tags of groups", g.Tags != "")
	for i := range g.Entries {
		it, err := t.entry(&g.Entries[i], folder)
		if err != nil {
			return err
		}
		it.Trashed = trashed
		if err := t.finish(it); err != nil {
			return err
		}
	}
	for i := range g.Groups {
		child := &g.Groups[i]
		below, isBin := append(slices.Clip(folder), child.Name), child.UUID == t.bin && t.bin != kp.UUID{}
		if isBin {
			below = folder
		}
		t.leave("empty folders", !isBin && len(child.Entries)+len(child.Groups) == 0)
		if err := t.group(child, below, trashed || isBin); err != nil {
			return err
		}
	}
	t.groupNotes(g, t.Entries[first:])
	return nil
}

// groupNotes keeps a group's notes in its first entry, since a folder holds no text.
func (t keepassTree) groupNotes(g *kp.Group, entries []keystead.Entry) {
	if g.Notes == "" {
		return
	}
	if len(entries) > 0 && len(g.Notes) <= records.MaxValue {
		name, e := cleanName("notes of "+g.Name), entries[0]
		if _, taken := e.Fields[name]; !taken {
			e.Fields[name] = g.Notes
			t.warn("%q: the notes of its group are kept in the field %q", e.Path, name)
			return
		}
	}
	t.warn("the notes of the group %q have no entry to go with, and are left behind", g.Name)
}

func (t keepassTree) entry(e *kp.Entry, folder []string) (*item, error) {
	it := keepassFields(e)
	it.folder = folder
	for _, data := range e.CustomData {
		switch data.Key {
		case exporter.KDBXArchived:
			it.Archived = true
		case exporter.KDBXPath:
			if data.Value == strings.Join(append(slices.Clip(folder), it.title), "/") { // not moved or renamed since
				it.Path = data.Value
			}
		default:
			t.leave("plug-in settings", true)
		}
	}
	if err := t.resolve(it); err != nil {
		return nil, err
	}
	it.Created, it.Modified = keepassTime(e.Times.CreationTime), keepassTime(e.Times.LastModificationTime)
	attached := map[int]bool{}
	for _, ref := range e.Binaries {
		if data, ok := t.files[ref.Value.ID]; ok {
			it.attach(ref.Name, data)
		} else {
			it.doubt("the attachment %q is missing from the export", ref.Name)
		}
		attached[ref.Value.ID] = true
	}
	for _, history := range e.Histories {
		for i := range history.Entries {
			old := &history.Entries[i]
			past := keepassFields(old)
			if past.folder, past.Path = folder, it.Path; past.title == it.title {
				past.place()
			} else {
				past.add("title", past.title)
			}
			it.History = append(it.History, keystead.Past{Time: keepassTime(old.Times.LastModificationTime), Fields: past.Fields})
			for _, ref := range old.Binaries {
				if !attached[ref.Value.ID] {
					attached[ref.Value.ID] = true
					it.doubt("a deleted or replaced version of the attachment %q is left behind", ref.Name)
				}
			}
		}
	}
	t.leave("icons", e.IconID != 0 || e.CustomIconUUID != kp.UUID{})
	t.leave("colours", e.ForegroundColor != "" || e.BackgroundColor != "")
	return it, nil
}

func keepassTime(t *wrappers.TimeWrapper) time.Time {
	if t == nil || t.Time.UTC().Year() < 1 || t.Time.UTC().Year() > 9999 {
		return time.Time{}
	}
	return t.Time.UTC()
}

// keepassFields reads one version of an entry.
func keepassFields(e *kp.Entry) *item {
	it := newItem()
	var urls, custom []kp.ValueData
	for _, v := range e.Values {
		switch name, standard := exporter.KDBXFields[v.Key]; {
		case v.Key == "Title" && it.title == "":
			it.title = v.Value.Content
		case standard:
			it.add(name, v.Value.Content)
		case strings.HasPrefix(v.Key, exporter.KDBXExtraURL):
			urls = append(urls, v)
		case v.Key != "otp":
			custom = append(custom, v)
		}
	}
	slices.SortStableFunc(urls, func(a, b kp.ValueData) int {
		return cmp.Or(len(a.Key)-len(b.Key), strings.Compare(a.Key, b.Key))
	})
	for _, v := range urls {
		it.add("url", v.Value.Content)
	}
	it.add("totp", keepassTOTP(e, it))
	for _, v := range custom {
		it.custom(strings.TrimPrefix(v.Key, exporter.KDBXEscape), v.Value.Content)
	}
	it.add("tags", e.Tags)
	if expires := keepassTime(e.Times.ExpiryTime); e.Times.Expires.Bool && !expires.IsZero() {
		it.add("expires", expires.Format(time.RFC3339))
	}
	it.add("url override", e.OverrideURL)
	it.add("auto-type", e.AutoType.DefaultSequence)
	for _, a := range e.AutoType.Associations {
		it.add("auto-type window", strings.TrimSpace(a.Window+"\n"+a.KeystrokeSequence))
	}
	return it
}

// keepassTOTP returns the entry's one-time-code key, from whichever of four
// conventions holds it. What it is converted from stays among the fields.
func keepassTOTP(e *kp.Entry, it *item) string {
	otp := e.GetContent("otp")
	if own := e.Get(exporter.KDBXEscape + "totp"); own != nil && exporter.KDBXOneTimeCode(own.Value.Content) == otp {
		return "" // our own export, unchanged: the exact value follows as a field
	}
	var secret, period, digits, algorithm string
	keeOtp, _ := url.ParseQuery(otp) // whatever parses is enough
	switch {
	case keeOtp.Has("key") && !strings.Contains(otp, "://"):
		it.add("otp", otp)
		secret, period, digits, algorithm = keeOtp.Get("key"), keeOtp.Get("step"), keeOtp.Get("size"), keeOtp.Get("otpHashMode")
	case otp != "":
		return otp
	case e.GetContent("TOTP Seed") != "":
		settings := append(strings.SplitN(e.GetContent("TOTP Settings"), ";", 3), "")
		secret, period, digits = e.GetContent("TOTP Seed"), settings[0], settings[1]
	default:
		secret, period = timeOtpSecret(e), e.GetContent("TimeOtp-Period")
		digits, algorithm = e.GetContent("TimeOtp-Length"), e.GetContent("TimeOtp-Algorithm")
	}
	if secret == "" {
		return ""
	}
	params := url.Values{"secret": {secret}, "period": {period}, "digits": {digits}, "algorithm": {algorithm}}
	if digits == "S" {
		params.Set("encoder", "steam")
	}
	key, err := totp.Parse("otpauth://totp/?" + params.Encode())
	if err != nil {
		it.doubt("%v; it is kept as it is, but gives no codes", err)
		return ""
	}
	return key.URI(it.title)
}

// timeOtpSecret returns KeePass's own secret, in Base32.
func timeOtpSecret(e *kp.Entry) string {
	const name = "TimeOtp-Secret"
	raw := []byte(e.GetContent(name))
	var err error
	if text := e.GetContent(name + "-Hex"); text != "" {
		raw, err = hex.DecodeString(strings.ReplaceAll(text, " ", ""))
	} else if text := e.GetContent(name + "-Base64"); text != "" {
		raw, err = base64.StdEncoding.DecodeString(text)
	}
	if err != nil {
		return "?" // not Base32 either, so it is reported
	}
	return cmp.Or(e.GetContent(name+"-Base32"), base32.StdEncoding.EncodeToString(raw))
}

var (
	keepassReference = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`(?i)^\{REF:([TUPAN])@I:([0-9A-F]{32})\}$`) })
	referencedField  = map[string]string{"T": "Title", "U": "UserName", "P": "Password", "A": "URL", "N": "Notes"}
)

// resolve replaces a field that only points at another entry's, as those of a cloned
// entry do, with the value that KeePass shows.
func (t keepassTree) resolve(it *item) error {
	const maxHops = 10
	for _, name := range []string{"username", "password", "url", "notes"} {
		written := it.Fields[name]
		value := written
		for hop := 0; hop < maxHops && strings.HasPrefix(value, "{"); hop++ {
			m := keepassReference().FindStringSubmatch(value)
			if m == nil || t.entries[strings.ToUpper(m[2])] == nil {
				break
			}
			target := t.entries[strings.ToUpper(m[2])]
			if err := t.spend(len(target.Values)); err != nil {
				return err
			}
			value = target.GetContent(referencedField[strings.ToUpper(m[1])])
		}
		if strings.Contains(value, "{REF:") {
			it.doubt("%q refers to another entry in a way that only KeePass follows; it is kept as written", name)
		} else if value != written {
			it.Fields[name] = value
			it.add(name+" reference", written)
			it.doubt("%q referred to another entry, and now holds a copy of its value", name)
		}
	}
	return nil
}
