package importer

import "keystead.example/keystead/internal/vault/site"

// layout is the CSV of one product.
type layout struct {
	product  string
	needs    string // columns that tell it apart, as fold spells them
	only     string // if set, the only other columns that it may have
	optional int    // how many of the last columns a row may omit
	ragged   bool   // its rows have any width
	lacks    string // a warning of what the product leaves out of it
	// confirm, if set, looks at the rows too, where other products have the same columns.
	confirm func(*table) bool
	read    func(*reader, *item, *row)
}

// layouts are tried in order, so the most particular come first.
var layouts = []layout{
	{product: "Bitwarden", needs: "name,loginusername,loginpassword", read: (*reader).bitwardenRow,
		lacks: "Bitwarden's CSV export holds no cards, identities, passkeys, attachments or rules for matching addresses; its ZIP export does"},
	{product: "LastPass", needs: "url,password,extra,grouping", read: (*reader).lastPassRow},
	{product: "Proton Pass", needs: "type,name,password,note,createtime", read: (*reader).protonRow},
	{product: "KeePassXC", needs: "group,title,username,password,icon,lastmodified", lacks: unmarkedBin, read: (*reader).keepassRow},
	{product: "KeePassXC", needs: "group,title,username,password,url", confirm: (*table).hasOneRoot, lacks: unmarkedBin, read: (*reader).keepassRow},
	{product: "Enpass", needs: "title,field,value,note", only: "note", ragged: true,
		confirm: func(t *table) bool { return t.column["title"] == 0 }, read: (*reader).enpassRow},
	{product: "Firefox", needs: "url,username,password,httprealm", read: (*reader).firefoxRow},
	{product: "Dashlane", needs: "username,username2,title,password", read: (*reader).dashlaneRow},
	{product: "Dashlane", needs: "type,accountname,ccnumber", read: (*reader).dashlaneDetailsRow},
	{product: "Dashlane", needs: "type,number,name,placeofissue", read: (*reader).dashlaneDetailsRow},
	{product: "Dashlane", needs: "type,firstname,itemname", read: (*reader).dashlaneDetailsRow},
	{product: "Dashlane", needs: "ssid,passphrase", read: (*reader).dashlaneDetailsRow},
	{product: "Dashlane", needs: "title,note", only: "category", read: (*reader).dashlaneRow},
	{product: "NordPass", needs: "name,password,cardholdername,cardnumber,folder", read: (*reader).nordPassRow},
	{product: "RoboForm", needs: "name,url,login,pwd", ragged: true, read: (*reader).roboFormRow},
	{product: "RoboForm", needs: "name,url,matchurl,login,password", ragged: true, read: (*reader).roboFormRow},
	{product: "1Password", needs: "title,password,otpauth,archived", read: (*reader).plainRow},
	{product: "Keystead", needs: "title,url,username,password,keysteadguarded", read: (*reader).guardedRow},
	{product: "Keystead", needs: "title,url,username,password,keysteadrules", read: (*reader).guardedRow},
	{product: "Safari", needs: "title,url,username,password", only: "notes,otpauth", read: (*reader).plainRow},
	{product: "Chrome", needs: "name,url,username,password", only: "note", optional: 1, read: (*reader).plainRow},
	{needs: "password,username", read: (*reader).unknownRow},
	{needs: "password,title", read: (*reader).unknownRow},
	{needs: "password,url", read: (*reader).unknownRow},
}

// commonNames gives our names for the labels, as fold spells them, that mean the same in any product.
var commonNames = map[string]string{
	"username": "username", "user": "username", "login": "username", "userid": "username", "loginname": "username",
	"password": "password",
	"url":      "url", "website": "url", "siteurl": "url", "hostname": "url",
	"totp": "totp", "otp": "totp", "twofasecret": "totp",
}

// unknownRow reads the CSV of a product that has no layout of its own.
func (r *reader) unknownRow(it *item, row *row) {
	if r.skipFolder(row) {
		return
	}
	r.plainRow(it, row)
	if it.folder == nil {
		it.folder = splitFolder(row.take("group"), "/")
	}
	if it.title == "" {
		it.title = row.take("label", "entryname", "nickname")
	}
	for i, cell := range row.cells[:min(len(row.cells), len(row.keys))] {
		if name := commonNames[row.keys[i]]; name != "" && it.Fields[name] == "" {
			it.common(name, cell)
			row.cells[i] = ""
		} else if site.IsField(row.names[i]) {
			it.address(cell, "")
			row.cells[i] = ""
		}
	}
}

// common adds a field that has one of commonNames.
func (it *item) common(name, value string) {
	if name == "url" {
		it.address(value, "")
	} else {
		it.add(name, value)
	}
}

func (r *reader) plainRow(it *item, row *row) {
	it.folder = splitFolder(row.take("folder"), "/")
	row.login(it)
	it.Archived = row.flag(it, "archived")
}

func (r *reader) firefoxRow(it *item, row *row) {
	row.login(it)
	it.Created = it.time("created", row.take("timecreated"))
	it.Modified = it.time("modified", row.take("timepasswordchanged"))
	r.leave("times of last use", row.take("timelastused") != "")
	it.Source.ID = row.take("guid")
}
