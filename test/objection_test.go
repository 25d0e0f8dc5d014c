package keystead_test

import (
	"strings"
	"testing"
)

func TestAFollowersObjectionKeepsTheOwnersAttachment(t *testing.T) {
	virtual(t, testAFollowersObjectionKeepsTheOwnersAttachment)
}

func testAFollowersObjectionKeepsTheOwnersAttachment(t *testing.T) {
	w := newWorld(t, 1, 0)
	all := w.fleet(3)
	laptop, nas, phone := all[0], all[1], all[2]
	w.set(laptop, "doc", "x")
	w.converge(all...)
	w.reopen(nas)
	for i, d := range []*device{laptop, phone} {
		_, err := d.Attach("doc", "file", strings.NewReader([]string{"one", "two"}[i]))
		w.ok(err)
		w.converge(laptop, phone)
	}
	w.ok(phone.Close())
	w.ok(nas.RemoveDevice("d2"))
	w.replace(laptop)
	laptop.Connect()
	w.ok(w.tryToFollow(laptop, nas, "d1", true))
	w.converge(laptop, nas)
	w.acceptAll(laptop)
	w.converge(laptop, nas)
	var got strings.Builder
	if w.ok(laptop.ReadAttachment("doc", "file", &got)); got.String() != "one" {
		t.Fatalf("the attachment is %q", &got)
	}
}
