package autofill

import (
	"context"
	"errors"
	"slices"
	"time"

	"keystead.example/keystead/internal/app/ops"
	"keystead.example/keystead/internal/app/page/origin"
	"keystead.example/keystead/internal/vault/site"
)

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
		out.List = append(out.List, Choice{o.UUID, o.Record.Path, o.Login(), o.Doubt, o.Side, password != "", o.Code(time.Now()) != "", saved})
	}
	out.MayLack = err == nil && len(out.List) == 0 && MayLack(c.Ctx, c.Vault)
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

// Save puts what was typed in the choice's record, or with no choice in a new one.
func (c Chooser) Save(f Form) (none ops.None, err error) {
	typed := Typed{f.Address, f.Login, f.Password, DefaultFolder}
	if err := typed.Check(); err != nil {
		return none, err
	} else if f.Choice == nil {
		return none, typed.Save(c.Ctx, c.Vault)
	}
	o, err := c.chosen(f)
	if err != nil {
		return none, err
	}
	given := o.GivenTo(Place{Address: f.Address})
	return none, given.Update(c.Ctx, c.Vault, typed)
}
