package browser

import (
	"encoding/hex"
	"errors"
	"strings"

	"keystead.example/keystead/internal/app/autofill"
	"keystead.example/keystead/internal/app/ops"
)

const (
	// topUUID is the group above all folders. A folder's UUID is its path in hex, so the host keeps no table of them.
	topUUID = "top"
	// maxFolders is more than anybody would choose from, and fits in a message however long their names.
	maxFolders = 80
)

func (v vault) setLogin(c call) (fields, error) {
	typed := autofill.Typed{Address: c.URL, Login: c.Login, Password: c.Password, Folder: folderOf(c.GroupUUID)}
	saved := fields{"error": "success"} // the only word by which the extension knows that it was saved
	if err := typed.Check(); err != nil {
		return nil, err
	} else if c.UUID == "" {
		return saved, typed.Save(v.ctx, v.client)
	}
	g, err := v.given(c)
	if err == nil {
		err = g.Update(v.ctx, v.client, typed)
		c.session.given[c.UUID] = g
	}
	return saved, err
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
	return autofill.DefaultFolder
}

// getFolders lists the folders at the top. The extension asks before it saves a new login.
func (v vault) getFolders(call) (fields, error) {
	paths, err := ops.Paths.Peek(v.ctx, v.client, false)
	top := group{"Keystead", topUUID, []group{groupOf(autofill.DefaultFolder)}}
	listed := map[string]bool{"": true, autofill.DefaultFolder: true}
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
	if g.Name == "" || len(g.Name) > autofill.MaxPathPart {
		return nil, errors.New("the name of the extension's default group is empty or too long")
	}
	return fields{"name": g.Name, "uuid": g.UUID}, nil
}
