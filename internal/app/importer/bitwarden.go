package importer

import (
	"cmp"
	"encoding/json"
	"strings"

	"keystead.example/keystead/internal/vault/site"
)

var bitwardenCategories = categories{
	"1": "", "2": "", "3": "card", "4": "identity", "5": "ssh key", "6": "bank account", "7": "driving licence", "8": "passport",
}

const bitwardenHidden = "1" // a type of custom field

// bitwardenMatches gives our names for the ways to match an address, of which bitwardenPattern is one more.
var bitwardenMatches = map[string]string{"": "", "0": "", "1": site.MatchHost, "2": site.MatchPrefix, "3": site.MatchExact, "5": site.Never}

const bitwardenPattern = "4"

func isBitwarden(doc object) bool {
	if doc["encrypted"] == false {
		return hasBitwardenItems(doc)
	}
	early := doc.has("folders") || doc.has("collections") // before exports could be encrypted
	return early && len(doc.children("items")) > 0 && hasBitwardenItems(doc)
}

func isEncryptedBitwarden(doc object) bool {
	marked := doc.has("encKeyValidation_DO_NOT_EDIT") || doc.has("passwordProtected")
	return doc["encrypted"] == true && (marked || hasBitwardenItems(doc))
}

func hasBitwardenItems(doc object) bool {
	return doc["items"] != nil && mostly(doc.children("items"), func(o object) bool {
		kind, numbered := o["type"].(json.Number)
		return numbered && o.has("name") && (kind != "1" || o.has("login"))
	})
}

// bitwardenExport is what the items of one export refer to.
type bitwardenExport struct {
	folders map[string]string // folders and collections, by ID
	files   *archive
}

func (r *reader) bitwarden(doc object, files *archive) error {
	items, err := doc.list("items")
	if err != nil {
		return err
	}
	if files == nil { // the items do not say which of them have any
		r.warn("Bitwarden's JSON export holds no attachments; if the vault has any, import its ZIP export instead")
	}
	export := bitwardenExport{folders: map[string]string{}, files: files}
	for _, folder := range append(doc.children("folders"), doc.children("collections")...) {
		export.folders[folder.text("id")] = folder.text("name")
	}
	delete(export.folders, "")
	attachments := bitwardenFolders(items, files)
	for i, o := range items {
		if err := r.finish(r.bitwardenItem(o, export, attachments[i])); err != nil {
			return err
		}
	}
	r.unread(doc, "items", "folders", "collections")
	return nil
}

func (r *reader) bitwardenItem(o object, export bitwardenExport, attachments bitwardenFolder) *item {
	it := newItem()
	it.title, it.favorite = o.text("name"), o.flag("favorite")
	it.category = bitwardenCategories.name(o.text("type"))
	it.Created = it.time("created", o.text("creationDate"))
	it.Modified = it.time("modified", o.text("revisionDate"))
	it.Trashed, it.Archived = o.drop("deletedDate"), o.drop("archivedDate")

	login := o.child("login")
	it.add("username", login.text("username"))
	it.add("password", login.text("password"))
	it.add("totp", login.text("totp"))
	for _, uri := range login.children("uris") {
		if way := uri.text("match"); way == bitwardenPattern {
			it.rule(site.FieldPattern, uri.text("uri"))
		} else {
			it.matchedBy(bitwardenMatches, way, uri.text("uri"))
		}
		r.leave(derivedValues, uri.drop("uriChecksum"))
	}
	it.closeIfLogin()
	it.add("notes", o.text("notes"))
	it.bitwardenPasskeys(login)
	it.add("honorific", o.child("identity").text("title"))
	for _, part := range []string{"card", "identity", "sshKey", "bankAccount", "driversLicense", "passport"} {
		it.lift(o, part)
	}
	for _, field := range o.children("fields") {
		kind := field.text("type")
		stored := it.custom(it.typed(field.text("name"), cmp.Or(kind, "0") == "0", kind == bitwardenHidden), field.text("value"))
		if field.drop("linkedId") {
			it.doubt("%q only told Bitwarden where to fill in another of its fields, so it is empty", stored)
		}
	}
	for _, old := range o.children("passwordHistory") {
		it.replacedPassword(old.text("password"), old.text("lastUsedDate"))
	}
	if set := it.time("password changed", login.text("passwordRevisionDate")); !set.IsZero() {
		it.passwordSet = set
	}
	it.dateUnchangedPassword()

	var folders []string
	for _, id := range append([]string{o.text("folderId")}, o.texts("collectionIds")...) {
		if name := export.folders[id]; name != "" && it.afford(len(name)) {
			folders = append(folders, name)
		}
	}
	if folders != nil && it.afford(0) {
		it.folder = splitFolder(folders[0], "/")
		it.add("collections", strings.Join(folders[1:], ", "))
	}

	if len(o.children("attachments")) > it.bitwardenAttach(attachments, export.files) && !attachments.unsure {
		it.doubt("it has attachments that the export lacks; Bitwarden's ZIP export holds them")
	}

	if login.text("autofillOnPageLoad") == "false" {
		it.ruleWord(site.OnRequest)
	}
	r.bitwardenReprompt(it, o.drop("reprompt"))
	o.child("secureNote").drop("type")
	it.Source.ID = o.text("id")
	o.drop("attachments", "organizationId", "key", "object")
	it.rest("", o)
	return it
}

func (r *reader) bitwardenReprompt(it *item, asks bool) {
	if r.leave("password re-prompts", asks); asks && it.hasAddress() {
		it.neverBecause("Bitwarden asked for the master password before filling it in, and Keystead cannot")
	}
}

func (r *reader) bitwardenRow(it *item, row *row) {
	it.folder = splitFolder(row.take("folder"), "/")
	if it.folder == nil {
		first, others, _ := strings.Cut(row.take("collections"), ",")
		it.folder = splitFolder(first, "/")
		if it.add("collections", others); strings.HasPrefix(others, " ") {
			it.doubt("a comma in a collection's name was taken to end it; the rest of the name is in %q", "collections")
		}
	}
	it.add("username", row.take("loginusername"))
	it.add("password", row.take("loginpassword"))
	it.add("totp", row.take("logintotp"))
	joined := row.take("loginuri")
	addresses, sure := splitURLs(joined)
	for _, address := range addresses {
		it.address(address, "")
	}
	if !sure {
		it.keepWhole("addresses", joined)
	}
	row.login(it)
	if kind := row.take("type"); fold(kind) != "login" && fold(kind) != "note" {
		it.category = kind
	}
	it.Archived = row.take("archiveddate") != ""
	r.bitwardenReprompt(it, isTrue(row.take("reprompt")))

	// The fields are lines of "name: value", with nothing escaped.
	text := row.take("fields")
	fields := splitFields(text, ": ", func(_, _ string) bool { return true })
	it.closeIfLogin()
	doubtful := false
	for _, f := range fields {
		doubtful = doubtful || f.name == "" || strings.Contains(f.value, ": ") || strings.Contains(f.value, "\n")
		it.custom(f.name, f.value)
	}
	if doubtful {
		it.keepWhole("fields", text)
	}
}

// splitURLs splits addresses that were joined by commas, which an address may also hold.
// It is sure only of a comma before a scheme and outside a query, and of one between two bare hosts.
func splitURLs(joined string) (out []string, sure bool) {
	start, end, inPath, before := 0, -1, false, ""
	sure = true
	for piece := range strings.SplitSeq(joined, ",") {
		scheme, rest, hasScheme := strings.Cut(strings.TrimPrefix(piece, " "), "://")
		hasScheme = hasScheme && !strings.ContainsAny(scheme, "/?=&")
		if end >= 0 && (strings.ContainsAny(before, "?#{") || !hasScheme && (inPath || !strings.Contains(piece, "."))) {
			sure = false
		}
		if before = piece; end >= 0 && (hasScheme || !inPath) {
			out = append(out, joined[start:end])
			start, inPath = end+1, false
			if strings.HasPrefix(piece, " ") {
				start++
			}
		}
		end += 1 + len(piece)
		// A bare "/" ends the usual address; after more than that, a comma is its own.
		if tail := strings.TrimSuffix(cmp.Or(rest, scheme), "/"); strings.ContainsAny(tail, "/?#") {
			inPath = true
		}
	}
	return append(out, joined[start:]), sure
}
