package importer

import (
	"cmp"
	"fmt"
	"maps"
	"net/url"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/totp"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/transfer"
	"keystead.example/keystead/internal/vault/site"
)

// maxName bounds a path segment and the name of a field or file, leaving room for
// the number that tells equal names apart.
const maxName = 200

// item is an entry being read. Add the standard fields first, then the owner's own:
// the first to claim a name keeps it.
type item struct {
	keystead.Entry
	folder   []string
	title    string
	category string
	favorite bool
	where    string // "line 4", if the format has lines
	ours     bool   // from our own export

	// passwordSet is when the present password was set, if the product says so.
	passwordSet time.Time

	oldValues  []oldValue
	sections   []string
	addresses  map[string]bool // see furtherAddress
	fieldNames names
	fileNames  names
	doubts     []string
	work       int // bytes handled so far
	types      int // fields whose type is left behind
}

// afford reports whether the item is within the limits after n more bytes. A file can have a long
// name repeated for each of many short values, so the work must stop before finish refuses it.
func (it *item) afford(n int) bool {
	it.work = min(it.work+fieldCost+n, MaxFile+1)
	return it.work <= MaxFile
}

// crowded reports whether the item has more fields than another product's may.
func (it *item) crowded() bool { return len(it.Fields) > maxFields && !it.ours }

// oldValue is what one field held earlier.
type oldValue struct {
	field string
	time  time.Time
	value string
}

func newItem() *item {
	return &item{Entry: keystead.Entry{Fields: map[string]string{}}, fieldNames: names{}, fileNames: names{}}
}

// categories gives our names for a product's kinds of item.
type categories map[string]string

// name keeps a kind that is not listed as it is.
func (c categories) name(kind string) string {
	if name, known := c[kind]; known {
		return name
	}
	return kind
}

// names holds, for each name in use, the last number tried after it.
type names map[string]int

// claim returns name or, if that is taken, the first free one of numbered(2),
// numbered(3) and so on.
func (ns names) claim(name string, numbered func(n string) string) string {
	free := name
	for ns[free] > 0 {
		ns[name]++
		free = numbered(strconv.Itoa(ns[name]))
	}
	ns[free] = 1
	return free
}

// add stores a value of a field that the product defines, unless it is empty.
func (it *item) add(name, value string) {
	if value != "" {
		it.custom(name, value)
	}
}

// custom stores a field that the owner made, even an empty one, since its name may
// be all that it has to say. It returns the name used: pin, then pin2, pin3.
func (it *item) custom(name, value string) string {
	if it.ours || !site.Governs(cleanName(name), value) {
		return it.store(name, value)
	}
	stored := it.store(site.CustomPrefix+cleanName(name), value)
	it.doubt("its custom field %q has no say in where it is filled in, so it is kept in %q", cleanName(name), stored)
	return stored
}

// store is custom under any name.
func (it *item) store(name, value string) string {
	if !it.afford(len(name)) || it.crowded() {
		return ""
	}
	if it.keepsName(it.fieldNames, name) {
		it.Fields[name] = value
		return name
	}
	clean := cmp.Or(cleanName(name), "field")
	stored := it.fieldNames.claim(clean, func(n string) string {
		if last := clean[len(clean)-1]; last >= '0' && last <= '9' {
			return clean + " " + n
		}
		return clean + n
	})
	it.Fields[stored] = value
	if _, used := it.Fields[clean]; !used && slices.Contains(loginFields, clean) {
		it.doubt("its custom field %q is not the login's own, so it is kept in %q", clean, stored)
	}
	if trimmed := strings.TrimSpace(name); trimmed != clean && trimmed != "" {
		it.custom(cleanName("name of "+stored), name)
	}
	return stored
}

var loginFields = []string{"username", "password"}

// closeLogin says that the login's own fields have been read, so that no custom field takes the place of one that is empty.
func (it *item) closeLogin() {
	for _, name := range loginFields {
		it.fieldNames[name] = max(it.fieldNames[name], 1)
	}
}

// closeIfLogin is closeLogin for a product that has other kinds of item too. A note's "password" is the only one that it has.
func (it *item) closeIfLogin() {
	if it.Fields["username"]+it.Fields["password"] != "" || it.hasAddress() {
		it.closeLogin()
	}
}

// replacedPassword adds an earlier password, with the time at which the next took its place.
func (it *item) replacedPassword(value, when string) {
	old := oldValue{"password", it.time("last used", when), value}
	if it.oldValues = append(it.oldValues, old); old.time.After(it.passwordSet) {
		it.passwordSet = old.time
	}
}

// typed notes that a field is not plain text in the product, and returns its name. One that the product
// hides must not take a name that Keystead shows, such as "email".
func (it *item) typed(name string, plain, hidden bool) string {
	if !plain {
		it.types++
	}
	if hidden && !records.IsSecret(cleanName(name)) {
		return "hidden " + name
	}
	return name
}

// keepsName claims a name of our own export as it is, if a vault can hold it. Other products' names are tidied.
func (it *item) keepsName(taken names, name string) bool {
	if !it.ours || taken[name] > 0 || name == "" || len(name) > records.MaxName || strings.ContainsFunc(name, unprintable) {
		return false
	}
	taken[name] = 1
	return true
}

func unprintable(r rune) bool { return unicode.In(r, unicode.Cc, unicode.Zl, unicode.Zp) }

// section records which fields stood under a heading.
func (it *item) section(heading string, fields []string) {
	if heading != "" && len(fields) > 0 {
		it.sections = append(it.sections, heading+": "+strings.Join(fields, ", "))
	}
}

func (it *item) attach(name string, data []byte) {
	if len(data) > records.MaxFile {
		it.leaveLarge(name)
		return
	}
	if it.keepsName(it.fileNames, name) {
		it.Files = append(it.Files, keystead.File{Name: name, Data: data})
		return
	}
	clean := cmp.Or(segment(name), "file")
	ext := path.Ext(clean)
	stored := it.fileNames.claim(clean, func(n string) string { return strings.TrimSuffix(clean, ext) + " (" + n + ")" + ext })
	if stored != name {
		it.doubt("an attachment was renamed to %q", stored)
	}
	it.Files = append(it.Files, keystead.File{Name: stored, Data: data})
}

func (it *item) leaveLarge(name string) {
	it.doubt("the attachment %q is larger than %d MiB, and is left behind", name, records.MaxFile>>20)
}

// doubt notes a warning, which must hold no value of the item.
func (it *item) doubt(format string, args ...any) {
	it.doubts = append(it.doubts, fmt.Sprintf(format, args...))
}

// time reads an ISO 8601 or Unix time; the products all write UTC. Any other spelling
// could be read in two ways, so it is kept as text in the field name.
func (it *item) time(name, text string) time.Time {
	text = strings.TrimSpace(text)
	var t time.Time
	var err error
	iso := strings.ReplaceAll(strings.Replace(text, " ", "T", 1), "/", "-") // as spreadsheets respell it
	for _, zone := range []string{"Z07:00", "Z0700", ""} {
		if t, err = time.Parse("2006-01-02T15:04:05"+zone, iso); err == nil {
			break
		}
	}
	if n, notNumber := strconv.ParseInt(cmp.Or(text, "0"), 10, 64); notNumber == nil {
		const (
			year1973 = 1e8  // less is a spreadsheet's count of days, or a date such as 20200102
			year5138 = 1e11 // as seconds; as milliseconds it is 1973
		)
		switch {
		case n == 0:
			return time.Time{}
		case n > year5138:
			t, err = time.UnixMilli(n), nil
		case n > year1973:
			t, err = time.Unix(n, 0), nil
		}
	}
	if t = t.UTC(); err != nil || t.Year() < 0 || t.Year() > 9999 {
		it.doubt("the date is not as the product writes it (did a spreadsheet change it?), so it is kept as text in %q", it.custom(name, text))
		return time.Time{}
	}
	return t
}

func isFuture(t time.Time) bool { return transfer.IsFuture(t.UnixMilli(), time.Now().UnixMilli()) }

// dateUnchangedPassword is for products that record each change of a password. With none, it is as old as its item.
func (it *item) dateUnchangedPassword() {
	if it.passwordSet.IsZero() && !slices.ContainsFunc(it.oldValues, func(old oldValue) bool { return old.field == "password" }) {
		it.passwordSet = it.Created
	}
}

// finish gives the item its path and adds it to the result.
func (r *reader) finish(it *item) error {
	if !it.afford(0) {
		return errTooBig
	}
	if it.crowded() {
		return errTooWide
	}
	if len(it.folder) > maxDepth && !it.ours {
		return errTooDeep
	}
	it.place()
	it.add("category", it.category)
	it.add("sections", strings.Join(it.sections, "\n"))
	if it.favorite {
		it.add("favorite", "true")
	}
	if code := it.Fields["totp"]; code != "" {
		if _, err := totp.Parse(code); err != nil {
			it.doubt("%v; it is kept as it is, but gives no codes", err)
		}
	}
	if isFuture(it.Modified) && !it.ours {
		it.doubt("the file says that it was last changed in %d, so a later export's changes will be conflicts", it.Modified.Year())
	}
	it.checkPasskey()
	it.checkRules()
	it.checkCharacters()
	it.attachLongValues(it.Fields, "")
	for _, past := range it.History {
		it.attachLongValues(past.Fields, "earlier ")
	}
	cost := entryCost + len(it.Path) + weigh(it.Fields)
	for _, past := range it.History {
		cost += weigh(past.Fields)
	}
	for _, f := range it.Files {
		cost += fieldCost + len(f.Data)
	}
	if err := r.spend(cost); err != nil {
		return err
	}
	// These products keep the past of single fields, so the other fields are today's.
	slices.SortStableFunc(it.oldValues, func(a, b oldValue) int { return a.time.Compare(b.time) })
	// Without a version of its own, the present password would be dated by the item's last edit. One edit's times can be a moment apart.
	if password := it.Fields["password"]; password != "" && !it.passwordSet.IsZero() && it.Modified.Sub(it.passwordSet) > time.Minute {
		it.oldValues = append(it.oldValues, oldValue{"password", it.passwordSet, password})
	}
	for _, old := range it.oldValues {
		fields := maps.Clone(it.Fields)
		fields[old.field] = old.value
		if err := r.spend(weigh(fields)); err != nil {
			return err
		}
		it.attachLongValues(fields, "earlier ")
		it.History = append(it.History, keystead.Past{Time: old.time, Fields: fields})
	}
	if it.types > 0 {
		r.left[fieldTypes] += it.types
	}
	for _, doubt := range it.doubts {
		r.warn("%s: %s", it.name(), doubt)
	}
	r.Entries = append(r.Entries, it.Entry)
	return nil
}

// name tells the owner which record a warning is about.
func (it *item) name() string {
	if it.where == "" {
		return strconv.Quote(it.Path)
	}
	return fmt.Sprintf("%s (%q)", it.where, it.Path)
}

// checkCharacters notices the mark that a decoder leaves for what it could not read, as JSON's does for half a surrogate pair.
func (it *item) checkCharacters() {
	var marked []string
	for name, value := range it.Fields {
		if !it.ours && strings.Contains(value, "\uFFFD") {
			marked = append(marked, name)
		}
	}
	if strings.Contains(it.Path, "\uFFFD") && !it.ours {
		marked = append(marked, "title")
	}
	slices.Sort(marked)
	for _, name := range slices.Compact(marked) {
		it.doubt("%q holds the mark of a character that could not be read; compare it with the other program's", name)
	}
}

// attachLongValues turns each value that is too long for a field into a file.
func (it *item) attachLongValues(fields map[string]string, prefix string) {
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		if value := fields[name]; len(value) > records.MaxValue {
			delete(fields, name)
			file := segment(prefix+name) + ".txt"
			it.doubt("%q is longer than %d KiB, so it is attached as %q", name, records.MaxValue>>10, file)
			it.attach(file, []byte(value))
		}
	}
}

func weigh(fields map[string]string) int {
	n := 0
	for name, value := range fields {
		n += fieldCost + len(name) + len(value)
	}
	return n
}

// place sets the path, unless the export gave one. A title or folder that it cannot
// spell exactly is kept in a field.
func (it *item) place() {
	if it.Path != "" {
		return
	}
	var parts []string
	exact, room := true, records.MaxPath-maxName-len(" (1000000)")
	for _, name := range it.folder {
		part := segment(name)
		if room -= len(part) + 1; room < 0 {
			part = ""
		}
		if part != "" {
			parts = append(parts, part)
		}
		exact = exact && part == name
	}
	if !exact {
		it.add("folder", strings.Join(it.folder, "/"))
	}
	name := it.title
	if strings.Contains(name, "://") {
		name = cmp.Or(host(name), site.Mask(name, ""))
	}
	name = cmp.Or(segment(name), segment(host(it.Fields["url"])), "untitled")
	if name != it.title {
		it.add("title", it.title)
	}
	it.Path = strings.Join(append(parts, name), "/")
}

// host returns the host of a URL, which may lack a scheme, and never a part of its password.
func host(address string) string {
	address = strings.TrimSpace(address)
	plain, afterUser := authority(address), authority(address)
	// People do not escape their passwords, so one may run from a colon to the last "@".
	if at := strings.LastIndexByte(address, '@'); at >= 0 && strings.Contains(strings.Replace(address[:at], "://", "", 1), ":") {
		afterUser = authority(address[at+1:])
	}
	isWeb := plain.Scheme == "" || plain.Scheme == "http" || plain.Scheme == "https"
	if plain.Host != "" && plain.Host != afterUser.Host && (isWeb || strings.Contains(plain.Host, ".")) {
		// In nas.example:8443/?user=ann@mail.example the host comes first. The port stays out, in case it begins a password.
		return plain.Hostname()
	}
	return afterUser.Host
}

// authority returns the scheme and the host of an address. Either may be empty.
func authority(address string) (found url.URL) {
	if scheme, rest, hasScheme := strings.Cut(address, "://"); hasScheme && !strings.ContainsAny(scheme, " /?#:") {
		found.Scheme, address = strings.ToLower(scheme), rest
	}
	if end := strings.IndexAny(address, "/?#"); end >= 0 {
		address = address[:end]
	}
	if u, err := url.Parse("//" + address); err == nil && !strings.HasSuffix(u.Host, ":") {
		found.Host = u.Host
	}
	return found
}

// segment makes a name fit to be one part of a path; it may come out empty.
func segment(name string) string {
	name = cleanName(strings.ReplaceAll(name, "/", "-"))
	if name == "." || name == ".." {
		return strings.Repeat("_", len(name))
	}
	return name
}

func cleanName(name string) string {
	name = strings.TrimSpace(strings.Map(func(r rune) rune {
		if unprintable(r) {
			return ' '
		}
		return r
	}, name))
	if len(name) > maxName {
		name = strings.TrimSpace(strings.ToValidUTF8(name[:maxName], ""))
	}
	return name
}

// splitFolder splits the name of a nested folder.
func splitFolder(name, separator string) []string {
	if name == "" {
		return nil
	}
	return strings.SplitN(name, separator, maxDepth+1)
}
