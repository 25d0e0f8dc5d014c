package browser

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/ops"
	"keystead.example/keystead/internal/app/page/origin"
	"keystead.example/keystead/internal/vault/site"
)

const (
	// defaultFolder takes new logins, unless the extension's settings name another.
	defaultFolder = "web"
	// topUUID is the group above all folders. A folder's UUID is its path in hex, so the host keeps no table of them.
	topUUID = "top"
	// maxFolders is more than anybody would choose from, and fits in a message however long their names.
	maxFolders = 80
	// maxPathPart keeps a path short enough to save, whatever name a page gives.
	maxPathPart = 100
)

var (
	errNoPassword = errors.New("the password is empty, so nothing was saved")
	errOwnPage    = errors.New("nothing is saved from Keystead's own page, since it may be the passphrase")
)

// digestKey keeps a digest from being looked up in a table of passwords.
var digestKey = []byte(rand.Text())

func digest(value string) [sha256.Size]byte {
	mac := hmac.New(sha256.New, digestKey)
	mac.Write([]byte(value))
	return [sha256.Size]byte(mac.Sum(nil))
}

func (v vault) setLogin(c call) (fields, error) {
	if c.Password == "" {
		return nil, errNoPassword
	}
	if page, err := site.Parse(c.URL); err == nil && origin.Is(page) {
		return nil, errOwnPage
	}
	draft := v.creation
	if c.UUID != "" {
		draft = v.update
	}
	changes, err := draft(c)
	if err == nil {
		_, err = ops.Put.Call(v.ctx, v.client, changes)
	}
	if err == nil && c.UUID != "" {
		v.noteSaved(c)
	}
	return fields{"error": "success"}, err // the only word by which the extension knows that it was saved
}

// noteSaved counts the record's new version as given, if its login is just what the page has sent. The page's next update
// then replaces this one. If anything fails, that update is a conflict, which loses nothing.
func (v vault) noteSaved(c call) {
	g, err := v.given(c)
	if err != nil {
		return
	}
	sent := map[string][sha256.Size]byte{"username": digest(c.Login), "password": digest(c.Password)}
	if c.Login == "" {
		sent["username"] = g.settled["username"]
	}
	offers, _ := v.offers(g.place)
	for _, o := range offers {
		if o.record.ID == g.id && !o.record.Mixed && maps.Equal(o.settled(), sent) {
			g.path, g.version, g.settled = o.record.Path, o.record.Version, sent
			c.session.given[c.UUID] = g
		}
	}
}

// update changes what differs from the version that the page was given. A value that has been saved since then, here or
// on another device, becomes a conflict. The page's address is not stored: the record's may be wider, or a better one.
//
// If the record is not one for the form's site, the login is saved as a new one. The record may have been deleted or
// moved since, and after a redirect the extension offers to update the next page's. So is one that has another site's
// login in a conflict, which the page was not given and an edit would replace.
func (v vault) update(c call) ([]keystead.Change, error) {
	g, err := v.given(c)
	if err != nil {
		return nil, err
	}
	at := place{address: c.URL}
	page, _ := site.Parse(c.URL)
	if asked, _ := site.Parse(g.address); asked == page { // The extension cuts the address short, and a rule may need all of it.
		at = g.place
	}
	records, err := v.logins(at)
	if err != nil {
		return nil, err
	}
	i := slices.IndexFunc(records, func(r keystead.Record) bool { return r.ID == g.id && !r.Mixed })
	if i < 0 {
		return v.creation(c)
	}
	set, now := map[string]string{}, offer{fields: records[i].Fields}
	if c.Password != now.fields["password"] { // The owner is told that it was saved, even if the page was given it.
		set["password"] = c.Password
	}
	// The record has become another login. Whichever password the owner keeps, its name must be there to choose.
	if c.Login != "" && c.Login != now.login() && digest(now.fields["password"]) != g.settled["password"] {
		set["username"] = c.Login
	}
	for field, value := range map[string]string{"username": c.Login, "password": c.Password} {
		if value != "" && digest(value) != g.settled[field] {
			set[field] = value
			delete(g.settled, field) // The page may go back to what it was given.
		}
	}
	maps.DeleteFunc(set, func(field, value string) bool {
		return value == now.fields[field] && !slices.Contains(records[i].Conflicts, field)
	})
	if len(set) == 0 {
		return nil, nil
	}
	return []keystead.Change{{Path: g.path, Base: g.version, Set: set}}, nil
}

// creation makes a record at FOLDER/SITE/USER, with a number if that is taken. It stores the site alone, since
// the rest of an address may hold a token.
func (v vault) creation(c call) ([]keystead.Change, error) {
	page, err := site.Parse(c.URL)
	if err != nil {
		return nil, err
	}
	set := map[string]string{"url": page.String(), "password": c.Password}
	if c.Login != "" {
		set["username"] = c.Login
	}
	parts := []string{folderOf(c.GroupUUID), page.Folder(), pathPart(c.Login)}
	first := strings.Join(slices.DeleteFunc(parts, func(part string) bool { return part == "" }), "/")
	for n, path := 2, first; ; n, path = n+1, fmt.Sprintf("%s (%d)", first, n) {
		r, err := ops.Get.Peek(v.ctx, v.client, path)
		if errors.Is(err, keystead.ErrNotFound) {
			return []keystead.Change{{Path: path, Base: keystead.NoRecord, Set: set}}, nil
		}
		if err != nil || !r.Archived && r.Fields["url"] == set["url"] && r.Fields["username"] == c.Login && r.Fields["password"] == c.Password {
			return nil, err // Without an error, it is saved already.
		}
	}
}

// pathPart makes a user's name, which is a page's to choose, fit for one part of a path.
func pathPart(name string) string {
	return strings.TrimSpace(strings.Map(func(r rune) rune {
		if r == '/' || !unicode.IsPrint(r) {
			return '_'
		}
		return r
	}, fmt.Sprintf("%.*s", maxPathPart, name)))
}

// group is a folder as the extension takes it.
type group struct {
	Name     string  `json:"name"`
	UUID     string  `json:"uuid"`
	Children []group `json:"children"`
}

func groupOf(folder string) group {
	return group{folder, hex.EncodeToString([]byte(folder)), []group{}}
}

func folderOf(uuid string) string {
	if uuid == topUUID {
		return ""
	}
	if folder, err := hex.DecodeString(uuid); err == nil && len(folder) > 0 {
		return string(folder)
	}
	return defaultFolder
}

// getFolders lists the folders at the top. The extension asks before it saves a new login.
func (v vault) getFolders(call) (fields, error) {
	paths, err := ops.Paths.Peek(v.ctx, v.client, false)
	top := group{"Keystead", topUUID, []group{groupOf(defaultFolder)}}
	listed := map[string]bool{"": true, defaultFolder: true}
	for _, path := range paths {
		if folder, _, ok := strings.Cut(path, "/"); ok && !listed[folder] && len(top.Children) < maxFolders {
			listed[folder], top.Children = true, append(top.Children, groupOf(folder))
		}
	}
	return fields{"groups": fields{"groups": []group{top}}}, err
}

// newFolder only names a folder, which comes to exist with its first record.
func (vault) newFolder(c call) (fields, error) {
	g := groupOf(strings.Trim(c.GroupName, "/"))
	if g.Name == "" || len(g.Name) > maxPathPart {
		return nil, errors.New("the name of the extension's default group is empty or too long")
	}
	return fields{"name": g.Name, "uuid": g.UUID}, nil
}
