package kinds

import (
	"strings"
	"testing"
)

func TestEachProductsCardFillsTheSamePlaces(t *testing.T) {
	const split, whole = "Name on the card,Card number,Expiry month,Expiry year,Security code", "Name on the card,Card number,Expiry date,Security code"
	for product, c := range map[string]struct{ category, fields, want string }{
		"Bitwarden": {"card", "cardholderName,number,expMonth,expYear,code", split},
		"Dashlane":  {"payment_card", "account_holder,cc_number,expiration_month,expiration_year,code", split},
		"1Password": {"card", "cardholder name,number,expiry date,verification number", whole},
		"Proton":    {"card", "cardholderName,number,expirationDate,verificationNumber", whole},
		"NordPass":  {"card", "cardholdername,cardnumber,expirydate,cvc", whole},
		"LastPass":  {"credit card", "Name on Card,Number,Expiration Date,Security Code", whole},
		"Enpass":    {"card", "Cardholder,Number,Expiry date,CVC", whole},
	} {
		fields := map[string]string{}
		for name := range strings.SplitSeq(c.fields, ",") {
			fields[name] = "x"
		}
		var names, labels, blank []string
		for _, p := range Form(Of(c.category, true), fields) {
			if fields[p.Name] != "" {
				names, labels = append(names, p.Name), append(labels, p.Label)
			} else {
				blank = append(blank, p.Name)
			}
		}
		if strings.Join(names, ",") != c.fields || strings.Join(labels, ",") != c.want || strings.Join(blank, ",") != "pin,brand,notes" {
			t.Errorf("%s: %q show as %q, and %q are offered", product, names, labels, blank)
		}
	}
}

// Two boxes for one field would each save over the other.
func TestNoFieldHasTwoPlaces(t *testing.T) {
	for kind, form := range forms {
		seen := map[string]bool{}
		for _, p := range form {
			for name := range strings.FieldsSeq(plain(p.Name) + " " + p.aliases) {
				if seen[name] || name != plain(name) {
					t.Errorf("%s: %q is repeated, or could never match", kind, name)
				}
				seen[name] = true
			}
		}
	}
}

func TestALoginsPlacesTakeOnlyTheirOwnNames(t *testing.T) {
	if got := Form(Login, map[string]string{"Password": "another"})[1].Name; got != "password" {
		t.Errorf("the password's box is for %q", got)
	}
}
