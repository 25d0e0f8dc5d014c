package importer

import (
	"cmp"
	"slices"
	"strings"

	"keystead.example/keystead/internal/app/exporter"
	"keystead.example/keystead/internal/app/kdbx"
)

// recycleBins are the names that KeePassXC and KeePass give the recycle bin, in the
// language in use when it is made. A CSV file has no other sign of it.
var recycleBins = []string{
	"Recycle Bin", "Cestino", "Corbeille", "Coș de gunoi", "Çöp kutusu", "Geri Dönüşüm Kutusu", "Keranjang Sampah",
	"Kosh Hedhurinash", "Kosz", "Koš", "Koš za smeće", "Kôš", "Kuka", "Lixeira", "Lomtár", "Papelera",
	"Papelera de reciclaje", "Paperera", "Papierkorb", "Papirkurv", "Papperskorg", "Prullenbak", "Prügikast",
	"Reciclagem", "Roskakori", "Šiukšlinė", "Thùng rác", "Κάδος Ανακύκλωσης", "Корзина", "Корпа за отпатке", "Кошик",
	"Кошче", "Смітник", "סל־מחזור", "سلة المهملات", "ප්\u200dරතිචක්\u200dරීකරණ බඳුන", "ถังขยะ", "အမှိုက်ပုံး", "ធុងសំរាម",
	"ゴミ箱", "ごみ箱", "回收桶", "回收站", "資源回收筒", "휴지통",
}

const unmarkedBin = "KeePassXC's CSV does not mark the recycle bin; if you renamed it, its entries arrive in a folder of that name, " +
	"and not in the trash"

func isRecycleBin(group string) bool {
	return slices.ContainsFunc(recycleBins, func(name string) bool { return strings.EqualFold(name, group) })
}

// hasOneRoot reports whether every group starts with the same name, as KeePassXC's do.
// Other products have the same columns and no root, and their top folders must stay.
func (t *table) hasOneRoot() bool {
	first := ""
	for row := range t.rows() {
		root, _, _ := strings.Cut(row.take("group"), "/")
		if first = cmp.Or(first, root); root != "" && root != first {
			return false
		}
	}
	return true
}

func (r *reader) keepassRow(it *item, row *row) {
	// The first part is the root group, whatever the owner calls it.
	root, below, _ := strings.Cut(row.take("group"), "/")
	r.leave("names of root groups", root != "Root" && root != "")
	it.folder = splitFolder(below, "/")
	switch i := slices.IndexFunc(it.folder, isRecycleBin); {
	case i == 0 && it.folder[0] != recycleBins[0]:
		it.doubt("its group %q is taken for the recycle bin, so it is in the trash", it.folder[0])
		fallthrough
	case i == 0:
		it.folder, it.Trashed = it.folder[1:], true
	case i > 0:
		it.doubt("its group %q may be the recycle bin; it is not in the trash", it.folder[i])
	}
	row.login(it)
	it.Created = it.time("created", row.take("created"))
	it.Modified = it.time("modified", row.take("lastmodified"))
	r.leave("icons", cmp.Or(row.take("icon"), "0") != "0")

	// The file has no IDs, so only placeholders for the row's own values can be filled in.
	entry := &kdbx.Entry{Strings: []kdbx.Pair{{Key: "Title", Value: it.title}}}
	for key, name := range exporter.KDBXFields {
		entry.Strings = append(entry.Strings, kdbx.Pair{Key: key, Value: it.Fields[name]})
	}
	_ = r.expand(it, entry, &kdbx.Expander{}, false) // if the room is spent, finish says so
}
