package autofill

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/ops"
	"keystead.example/keystead/internal/app/page/origin"
	"keystead.example/keystead/internal/app/passgen"
	"keystead.example/keystead/internal/vault/site"
)

// GeneratedFolder takes each password that is made for a site, before the site can have it. So none is lost if the owner
// misses the offer to save it, or the browser is stopped first.
const GeneratedFolder = "generated"

// leastLength is the shortest password that a page's field can ask for.
const leastLength = 8

var errChanged = errors.New("that login has changed since it was listed, or is not for this site. Choose again")

// Chooser answers the window in which the owner of Keystead's own extension chooses a login. It remembers nothing: each
// call looks the address up again, so no choice can take a login to another site.
type Chooser struct {
	Ctx   context.Context
	Vault ops.Caller
}

// Choice is an offer without its secrets.
type Choice struct {
	UUID        string `json:"uuid"`
	Path        string `json:"path"`
	Login       string `json:"login"`
	Doubt       string `json:"doubt"`
	Side        string `json:"side"`
	HasPassword bool   `json:"has_password"`
	HasCode     bool   `json:"has_code"`
	// Saved says that it has the password that was typed, beyond doubt.
	Saved bool `json:"saved"`
	// Draft says that Generate made it, and nothing has been added since.
	Draft bool `json:"draft"`
	// Sibling says that it was saved for another host, which Doubt names. It cannot be updated from this one.
	Sibling bool `json:"sibling"`
}

// Choices are those for one address.
type Choices struct {
	List []Choice `json:"list"`
	// MayLack warns that the vault is in doubt, and LeftOut that a login is not text.
	MayLack bool `json:"may_lack"`
	LeftOut bool `json:"left_out"`
}

// Form is a frame's address, what has been typed there, and the owner's choice for it.
type Form struct {
	Address, Login, Password string
	Choice                   *Choice
	// Longest is the most characters that its field for a new password takes, if that is above zero.
	Longest int
}

// Filling is what a frame may be given.
type Filling struct {
	Login    string `json:"login"`
	Password string `json:"password"`
	Code     string `json:"code"`
}

func (c Chooser) offers(f Form) ([]Offer, error) {
	if page, err := site.Parse(f.Address); err != nil || origin.Is(page) {
		return nil, err
	}
	return Place{Address: f.Address}.Offers(c.Ctx, c.Vault)
}

// List returns the choices for a form.
func (c Chooser) List(f Form) (out Choices, err error) {
	offers, err := c.offers(f)
	for _, o := range offers {
		if !o.IsText() {
			out.LeftOut = true
			continue
		}
		password := o.Fields["password"]
		saved := password != "" && password == f.Password && o.Doubt == ""
		out.List = append(out.List, Choice{o.UUID, o.Record.Path, o.Login(), o.Doubt, o.Side, password != "", o.Code(time.Now()) != "", saved, isDraft(o.Record), o.IsSibling()})
	}
	out.MayLack = err == nil && !slices.ContainsFunc(out.List, func(c Choice) bool { return !c.Sibling && !c.Draft }) && MayLack(c.Ctx, c.Vault)
	return out, err
}

// chosen fails unless the offer is still as the owner saw it, with no doubt of which he was not warned.
func (c Chooser) chosen(f Form) (Offer, error) {
	offers, err := c.offers(f)
	if err != nil {
		return Offer{}, err
	}
	i := slices.IndexFunc(offers, func(o Offer) bool {
		return f.Choice != nil && o.UUID == f.Choice.UUID && o.IsText() && (o.Doubt == "" || o.Doubt == f.Choice.Doubt)
	})
	if i < 0 {
		return Offer{}, errChanged
	}
	return offers[i], nil
}

// Fill returns the values of the choice.
func (c Chooser) Fill(f Form) (Filling, error) {
	o, err := c.chosen(f)
	return Filling{o.Login(), o.Fields["password"], o.Code(time.Now())}, err
}

// Generate returns a new password, once it is saved as a draft.
func (c Chooser) Generate(f Form) (string, error) {
	length := passgen.DefaultLength
	if f.Longest >= leastLength {
		length = min(length, f.Longest)
	}
	password, err := passgen.Password(passgen.Options{Length: length})
	typed := Typed{Address: f.Address, Login: f.Login, Password: password, Folder: GeneratedFolder, rule: site.DraftRule}
	if err = cmp.Or(err, typed.Check()); err != nil {
		return "", err
	}
	return password, typed.Save(c.Ctx, c.Vault)
}

func isDraft(r keystead.Record) bool {
	for name := range r.Fields {
		if name != "url" && name != "username" && name != "password" && name != site.FieldRule {
			return false
		}
	}
	return strings.HasPrefix(r.Path, GeneratedFolder+"/") && r.Fields[site.FieldRule] == site.DraftRule && len(r.Conflicts)+len(r.Attachments) == 0
}

// Save puts what was typed in the choice's record, or with no choice in a new one. Its draft then goes to the trash.
func (c Chooser) Save(f Form) (ops.None, error) {
	err := c.save(f)
	if err == nil {
		c.dropDrafts(f)
	}
	return ops.None{}, err
}

func (c Chooser) save(f Form) error {
	typed := Typed{Address: f.Address, Login: f.Login, Password: f.Password, Folder: DefaultFolder}
	if err := typed.Check(); err != nil {
		return err
	} else if f.Choice == nil {
		return typed.Save(c.Ctx, c.Vault)
	}
	o, err := c.chosen(f)
	if err != nil {
		return err
	}
	given := o.GivenTo(Place{Address: f.Address})
	return given.Update(c.Ctx, c.Vault, typed)
}

// dropDrafts deletes a draft only if a record that stays has its password. One that is left does no harm.
func (c Chooser) dropDrafts(f Form) {
	offers, _ := c.offers(f)
	same := slices.DeleteFunc(offers, func(o Offer) bool { return o.Fields["password"] != f.Password || o.Doubt != "" })
	kept := slices.ContainsFunc(same, func(o Offer) bool { return !isDraft(o.Record) })
	for _, o := range same {
		if kept && isDraft(o.Record) {
			_, _ = ops.DeleteVersion.Call(c.Ctx, c.Vault, o.Record.Version)
		}
	}
}
