// Package person draws records and edits like a real owner's: a few user names, random passwords, and some notes and codes.
// Random filler would hide what compression gains, and repeated filler would flatter it.
package person

import (
	"encoding/base32"
	"encoding/csv"
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
)

var (
	words = strings.Fields(`account address alpha amber answer apple backup bank birthday blue branch bright cable card city cloud code
		coffee company contract corner customer daily delta desk digital direct door east energy family first flight forest forum garden
		global green guest health home hotel house insurance kitchen lake learn letter library light local login market media member metro
		mobile money mother music national network north number ocean office old online order paper park partner personal phone photo pin
		planet policy portal power press print private question recovery renew river road router safe school second secure security
		service shared shop silver smart social south sport star station store street studio summer support system team tech ticket town
		trade travel union valley video water west winter work world the a for is to of with and on my use`)
	onsets  = strings.Fields("b c d f g h k l m n p r s t v w z br cl st tr")
	rhymes  = strings.Fields("a e i o u an er ix on ly")
	users   = weighted(map[string]int{"maria.lindqvist@mail.example": 9, "m.lindqvist@northwind-consulting.example": 4, "mlindq84": 2, "lindqvist.family@post.example": 1})
	folders = weighted(map[string]int{"personal": 4, "work": 3, "shopping": 2, "finance": 1, "social": 1, "travel": 1, "dev": 1, "family": 1})
	endings = weighted(map[string]int{".com": 7, ".org": 1, ".net": 1, ".io": 1, ".se": 1, ".co.uk": 1})
	hosts   = []string{"www.", "www.", "", "login.", "accounts.", "app."}
	pages   = []string{"", "/", "/login", "/signin", "/account/login", "/users/sign_in", "/auth/login?next=%2F"}
)

func weighted(weights map[string]int) (all []string) {
	for _, s := range slices.Sorted(maps.Keys(weights)) {
		all = append(all, slices.Repeat([]string{s}, weights[s])...)
	}
	return all
}

// Change sets some fields of the record at a path.
type Change struct {
	Path string
	Set  map[string]string
}

// Person remembers what its vault should hold.
type Person struct {
	random  *rand.Rand
	records map[string]map[string]string
	paths   []string
}

// New returns a person with no records. The seed decides all that follows.
func New(seed uint64) *Person {
	return &Person{random: rand.New(rand.NewPCG(seed, 0)), records: map[string]map[string]string{}}
}

func (p *Person) pick(from []string) string { return from[p.random.IntN(len(from))] }
func (p *Person) chance(c float64) bool     { return p.random.Float64() < c }

func (p *Person) password() string {
	if p.chance(.25) {
		word := p.pick(words)
		return fmt.Sprint(strings.ToUpper(word[:1]), word[1:], p.pick(words), p.random.IntN(100), p.pick([]string{"!", "?", "#", "1"}))
	}
	const alphabet = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789!#$%&*-_"
	b := make([]byte, []int{16, 20, 20, 24, 32}[p.random.IntN(5)])
	for i := range b {
		b[i] = alphabet[p.random.IntN(len(alphabet))]
	}
	return string(b)
}

func (p *Person) note() string {
	var parts []string
	if p.chance(.25) {
		for range 10 {
			parts = append(parts, fmt.Sprintf("%05x-%05x", p.random.IntN(1<<20), p.random.IntN(1<<20)))
		}
		return "Recovery codes:\n" + strings.Join(parts, "\n")
	}
	for range int(math.Exp(2.8+.9*p.random.NormFloat64())) + 2 {
		if p.chance(.9) {
			parts = append(parts, p.pick(words))
		} else {
			parts = append(parts, fmt.Sprint(p.random.IntN(10_000_000)))
		}
	}
	return strings.Join(parts, " ") + "."
}

func (p *Person) site() (name string) {
	for range 2 + p.random.IntN(2) {
		name += p.pick(onsets) + p.pick(rhymes)
	}
	if p.chance(.5) {
		name += p.pick(words)
	}
	return name
}

// Login draws a login without adding it.
func (p *Person) Login() Change {
	name := p.site()
	host := name + p.pick(endings)
	page := p.pick(pages)
	if strings.Contains(page, "?") {
		page += p.pick(words)
	}
	fields := map[string]string{"url": "https://" + p.pick(hosts) + host + page, "username": p.pick(users), "password": p.password()}
	if p.chance(.15) {
		fields["username"] = fmt.Sprint(p.pick(words), p.random.IntN(100_000))
	}
	if p.chance(.2) {
		fields["notes"] = p.note()
	}
	if p.chance(.06) {
		secret := make([]byte, 20)
		for i := range secret {
			secret[i] = byte(p.random.Uint32())
		}
		fields["totp"] = fmt.Sprintf("otpauth://totp/%s?secret=%s&issuer=%[1]s", name, base32.StdEncoding.EncodeToString(secret))
	}
	return Change{p.pick(folders) + "/" + host, fields}
}

// Add adds a login at a new path.
func (p *Person) Add() Change {
	for {
		if c := p.Login(); p.records[c.Path] == nil {
			p.records[c.Path], p.paths = maps.Clone(c.Set), append(p.paths, c.Path)
			return c
		}
	}
}

// NewPassword changes a password. A few records get most of the changes.
func (p *Person) NewPassword() Change {
	path := p.paths[int(float64(len(p.paths))*math.Pow(p.random.Float64(), 3))]
	password := fmt.Sprint(p.password(), p.random.IntN(1000))
	p.records[path]["password"] = password
	return Change{path, map[string]string{"password": password}}
}

// Edit adds a login or changes a password, now and then with a note.
func (p *Person) Edit() Change {
	if p.chance(.3) {
		return p.Add()
	}
	c := p.NewPassword()
	if p.chance(1.0 / 7) {
		c.Set["notes"] = p.note()
		p.records[c.Path]["notes"] = c.Set["notes"]
	}
	return c
}

// Forget takes out the newest record, and returns its path.
func (p *Person) Forget() string {
	path := p.paths[len(p.paths)-1]
	p.paths = p.paths[:len(p.paths)-1]
	delete(p.records, path)
	return path
}

// Paths lists the records, oldest first.
func (p *Person) Paths() []string { return slices.Clone(p.paths) }

// Passwords gives each path's present password.
func (p *Person) Passwords() map[string]string {
	all := make(map[string]string, len(p.records))
	for path, fields := range p.records {
		all[path] = fields["password"]
	}
	return all
}

// File gives a record as a store of plain files would keep it, with the password on the first line.
func (p *Person) File(path string) []byte {
	fields := p.records[path]
	text := fmt.Appendln(nil, fields["password"])
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		if name != "password" {
			text = fmt.Appendf(text, "%s: %s\n", name, fields[name])
		}
	}
	return text
}

// Many draws n changes of one kind, as in Many(100, p.Add).
func Many(n int, draw func() Change) []Change {
	all := make([]Change, n)
	for i := range all {
		all[i] = draw()
	}
	return all
}

// WriteCSV writes new logins as Bitwarden exports them.
func WriteCSV(w io.Writer, logins []Change) error {
	rows := [][]string{strings.Fields("folder favorite type name notes fields reprompt login_uri login_username login_password login_totp")}
	for _, c := range logins {
		folder, name, _ := strings.Cut(c.Path, "/")
		rows = append(rows, []string{folder, "", "login", name, c.Set["notes"], "", "0", c.Set["url"], c.Set["username"], c.Set["password"], c.Set["totp"]})
	}
	return csv.NewWriter(w).WriteAll(rows)
}
