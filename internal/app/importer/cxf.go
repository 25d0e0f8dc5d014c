package importer

import (
	"errors"
	"slices"
	"strconv"
	"strings"
	"time"
)

// The FIDO Alliance's Credential Exchange Format (CXF) 1.0 has accounts, which have items, which have credentials.

// isCXF also knows the drafts, which named the exporter otherwise, so that they are refused by name.
func isCXF(doc object) bool {
	return doc.has("version", "accounts") && (doc.has("exporterRpId") || doc.has("exporter"))
}

// isCXFAccount knows one account with no header, which is how phones' apps hand it over.
func isCXFAccount(doc object) bool {
	items := doc.children("items")
	return doc.has("id") && len(items) > 0 && mostly(items, func(o object) bool { return o.has("credentials") })
}

// cxfItemID tells items apart. An item's own ID need only be unique in its account.
type cxfItemID struct{ account, item string }

// cxfFolders has the collections that list each item, each as the titles that lead to it.
type cxfFolders map[cxfItemID][][]string

func (r *reader) cxf(doc object) error {
	if doc.child("version").text("major") != "1" {
		return errors.New("this release reads version 1 of the Credential Exchange Format only; export it again as CSV, or upgrade both programs")
	}
	r.writer = "CXF " + cleanName(doc.text("exporterRpId"))
	accounts, err := doc.list("accounts")
	if err == nil {
		err = r.cxfAccounts(accounts)
	}
	r.unread(doc, "accounts", "version")
	return err
}

func (r *reader) cxfAccounts(accounts []object) error {
	folders := cxfFolders{}
	for _, account := range accounts {
		if err := r.cxfCollections(folders, account.peek("id"), nil, account.children("collections")); err != nil {
			return err
		}
	}
	for _, account := range accounts {
		items, err := account.list("items")
		if err != nil {
			return err
		}
		for _, o := range items {
			if err := r.cxfItem(o, account.peek("id"), folders); err != nil {
				return err
			}
		}
		r.unread(account, "items", "collections")
	}
	return nil
}

func (r *reader) cxfCollections(folders cxfFolders, account string, above []string, collections []object) error {
	for _, c := range collections {
		if len(above) == maxDepth {
			return errTooDeep
		}
		titles := append(slices.Clip(above), c.text("title"))
		if err := r.spend(len(titles) * fieldCost); err != nil {
			return err
		}
		for _, link := range c.children("items") {
			id := cxfItemID{account, link.text("item")}
			if other := link.text("account"); other != "" {
				id.account = other
			}
			if len(id.account) <= maxName { // The format allows 86 letters, and a long one would be hashed for each item.
				folders[id] = append(folders[id], titles)
			}
		}
		r.leave("descriptions and sharing of collections", c.drop("subtitle") || len(c.children("extensions")) > 0)
		if err := r.cxfCollections(folders, account, titles, c.children("subCollections")); err != nil {
			return err
		}
	}
	return nil
}

func (r *reader) cxfItem(o object, account string, folders cxfFolders) error {
	credentials, err := o.list("credentials")
	if err != nil {
		return err
	}
	it := newItem()
	it.title, it.favorite = o.text("title"), o.flag("favorite")
	if id := o.text("id"); id != "" && len(account) <= maxName {
		it.Source.ID = account + "." + id
		it.cxfPlace(folders[cxfItemID{account, id}])
	}
	scope := o.child("scope")
	for _, address := range scope.texts("urls") {
		it.address(address, "")
	}
	for _, app := range scope.children("androidApps") {
		signed := app["certificate"] != nil
		if it.app(app.peek("bundleId"), signed); !signed {
			app.drop("bundleId", "name")
		}
	}
	further := r.cxfCredentials(it, credentials)
	it.Created = it.cxfTime("created", o.text("creationAt"))
	it.Modified = it.cxfTime("modified", o.text("modifiedAt"))
	it.add("tags", strings.Join(o.texts("tags"), ", "))
	it.rest("", o)
	if err := r.finish(it); err != nil {
		return err
	}
	for _, own := range further {
		own.title, own.folder, own.Created, own.Modified = it.title, it.folder, it.Created, it.Modified
		own.afford(len(it.title) + len(strings.Join(it.folder, "")))
		if err := r.finish(own); err != nil {
			return err
		}
	}
	return nil
}

const (
	// appleEpoch is 2001 in Unix time. On Apple's systems 1Password adds it to dates that are in Unix time already.
	appleEpoch = 978307200
	// windowsEpoch is 1601, which Google writes for no date.
	windowsEpoch = "-11644473600"
)

func (it *item) cxfTime(name, text string) time.Time {
	if text == windowsEpoch {
		return time.Time{}
	}
	if n, err := strconv.ParseInt(text, 10, 40); err == nil && isFuture(time.Unix(n, 0)) && !isFuture(time.Unix(n-appleEpoch, 0)) {
		text = strconv.FormatInt(n-appleEpoch, 10)
	}
	return it.time(name, text)
}

// cxfPlace puts an item in the first of its collections, and names the others.
func (it *item) cxfPlace(collections [][]string) {
	var others []string
	for i, titles := range collections {
		for _, title := range titles {
			if !it.afford(len(title)) {
				return
			}
		}
		if i == 0 {
			it.folder = titles
		} else {
			others = append(others, strings.Join(titles, "/"))
		}
	}
	it.add("collections", strings.Join(others, ", "))
}
