package importer

import (
	"cmp"
	"strings"
)

// layout is the CSV of one product.
type layout struct {
	product  string
	needs    string // columns that tell it apart, as fold spells them
	only     string // if set, the only other columns that it may have
	optional int    // how many of the last columns a row may omit
	read     func(*reader, *item, *row)
}

// layouts are tried in order, so the most particular come first.
var layouts = []layout{
	{product: "Bitwarden", needs: "name,loginusername,loginpassword", read: (*reader).bitwardenRow},
	{product: "LastPass", needs: "url,password,extra,grouping", read: (*reader).lastPassRow},
	{product: "Proton Pass", needs: "type,name,password,note,createtime", read: (*reader).protonRow},
	{product: "KeePassXC", needs: "group,title,username,password", read: (*reader).keepassRow},
	{product: "Firefox", needs: "url,username,password,httprealm", read: (*reader).firefoxRow},
	{product: "Dashlane", needs: "username,username2,title,password", read: (*reader).dashlaneRow},
	{product: "Dashlane", needs: "type,accountname,ccnumber", read: (*reader).dashlaneDetailsRow},
	{product: "Dashlane", needs: "type,number,name,placeofissue", read: (*reader).dashlaneDetailsRow},
	{product: "Dashlane", needs: "type,firstname,itemname", read: (*reader).dashlaneDetailsRow},
	{product: "Dashlane", needs: "ssid,passphrase", read: (*reader).dashlaneDetailsRow},
	{product: "Dashlane", needs: "title,note", only: "category", read: (*reader).dashlaneRow},
	{product: "1Password", needs: "title,password,archived", read: (*reader).plainRow},
	{product: "Safari", needs: "title,url,username,password", only: "notes,otpauth", read: (*reader).plainRow},
	{product: "Chrome", needs: "name,url,username,password", only: "note", optional: 1, read: (*reader).plainRow},
	{needs: "password,username", read: (*reader).plainRow},
	{needs: "password,title", read: (*reader).plainRow},
	{needs: "password,url", read: (*reader).plainRow},
}

func (r *reader) plainRow(it *item, row *row) {
	it.folder = splitFolder(row.take("folder"), "/")
	row.login(it)
	it.Archived = row.flag(it, "archived")
}

func (r *reader) keepassRow(it *item, row *row) {
	// The first part is the root group, whatever the owner calls it.
	root, below, _ := strings.Cut(row.take("group"), "/")
	r.leave("names of root groups", root != "Root" && root != "")
	it.folder = splitFolder(below, "/")
	if it.folder != nil && it.folder[0] == "Recycle Bin" {
		it.folder, it.Trashed = it.folder[1:], true
	}
	row.login(it)
	it.Created = it.time("created", row.take("created"))
	it.Modified = it.time("modified", row.take("lastmodified"))
	r.leave("icons", cmp.Or(row.take("icon"), "0") != "0")
}

func (r *reader) firefoxRow(it *item, row *row) {
	row.login(it)
	it.Created = it.time("created", row.take("timecreated"))
	it.Modified = it.time("modified", row.take("timepasswordchanged"))
	r.leave("times of last use", row.take("timelastused") != "")
	row.take("guid")
}
