package gitlogin

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/host/store"
	"keystead.example/keystead/internal/host/wholefile"
	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/vault/site"
)

// Git hands back a login after every use, in a new process, and does not say where it got it. The vault may have
// a newer one by then. So the helper notes what git on this device has. journal/git-helper-notes.md has the reasons.

// KeyPurpose names the key of the notes. They are sealed, since a digest lets its reader test guesses.
const KeyPurpose = "git-credential"

// Past these bounds, what was used longest ago is forgotten.
const maxAddresses, maxKnown = 256, 32

// Notes is what git on this device has for one address.
type Notes struct {
	Address string // a digest
	Known   []known
	// Versions has those of the address's records, by ID, from a get until the next store. It is nil otherwise.
	Versions map[string]string
	// Asking says that git was left without a password, so that its next one is the owner's own word.
	Asking bool
	// AskedFor is a digest of the user whose password it lacked, if it named one.
	AskedFor string
	// Named says that git last asked for one user's login, and so is given none without a name.
	Named bool
	// Unlisted has the refusals that the vault could not take, as on a removed device, in the form of Refusals.
	Unlisted map[string]string
}

// known is a login that git may hand back.
type known struct {
	Username, Password, Expiry, RefreshToken string // digests
	// Uses counts the times that it was given out and has not come back.
	Uses int
	// Version is that of the record when it was last given out.
	Version string
	// Kept says that git has stored it, and since then has neither brought a new one nor been refused.
	// A cache, or a remote's address, may be supplying it.
	Kept bool
}

func digest(text string) string {
	if text == "" {
		return ""
	}
	return fmt.Sprintf("%.16x", sha256.Sum256([]byte(text)))
}

func knownOf(c Credential) known {
	return known{Username: digest(c.Username), Password: digest(c.Password), Expiry: digest(c.Expiry), RefreshToken: digest(c.RefreshToken)}
}

// find returns the known login to which c adds nothing, or nil. Git asks the owner for a name that a login lacks.
func (n *Notes) find(c Credential) (found *known) {
	got := knownOf(c)
	for i, k := range n.Known {
		fits := k.Password == got.Password && agrees(k.Username, got.Username) && agrees(got.Expiry, k.Expiry) && agrees(got.RefreshToken, k.RefreshToken)
		if fits && (found == nil || k.Uses > 0) {
			found = &n.Known[i]
		}
	}
	return found
}

// Has reports whether git may have had c already.
func (n *Notes) Has(c Credential) bool { return n.find(c) != nil }

func (n *Notes) add(c Credential) *known {
	if !n.Has(c) {
		n.Known = append(n.Known, knownOf(c))
	}
	return n.find(c)
}

// dropKept notes that git has no login at hand for a user, or for any.
func (n *Notes) dropKept(username string) {
	for i, k := range n.Known {
		n.Known[i].Kept = k.Kept && !agrees(digest(username), k.Username) && k.Username != ""
	}
}

// Unrefused leaves out the logins in Unlisted.
func (n *Notes) Unrefused(all []Login) []Login {
	return slices.DeleteFunc(slices.Clone(all), func(l Login) bool { return n.Unlisted[l.Refusal] == l.Version })
}

// Gave notes the answer to a get, which was chosen from all.
func (n *Notes) Gave(asked Credential, given Login, all []Login) {
	answer := given.Answer()
	n.Versions, n.Asking, n.Named = map[string]string{}, answer.Password == "", asked.Username != ""
	n.AskedFor = digest(asked.Username)
	for _, l := range all {
		n.Versions[l.ID] = l.Version
	}
	if answer.Password != "" {
		k := n.add(answer)
		k.Uses, k.Version = k.Uses+1, given.Version
	}
}

// Stored notes a store.
func (n *Notes) Stored(c Credential) {
	if !n.Has(c) {
		n.dropKept(c.Username)
	}
	k := n.add(c)
	k.Uses, k.Kept, n.Versions, n.Asking = max(0, k.Uses-1), true, nil, false
}

// Erased notes an erase.
func (n *Notes) Erased(c Credential) {
	n.dropKept(c.Username)
	if k := n.find(c); k != nil {
		k.Uses = max(0, k.Uses-1)
	}
	n.Asking, n.AskedFor = true, "" // The owner may type another name.
}

// IsSaved reports whether git would be given the login that it stores, or only is not because that has expired.
func (n *Notes) IsSaved(c Credential, all []Login) bool {
	asked := c
	if !n.Named {
		asked.Username = ""
	}
	offers := func(to Credential) bool { l, ok := to.Offer(all); return ok && c.IsIn(l) }
	return offers(c) || offers(asked) || slices.ContainsFunc(all, func(l Login) bool { return l.HasExpired() && c.IsIn(l) })
}

// WasTyped reports whether c can only be the owner's answer to git's prompt. Not while another git has yet to hand it back.
func (n *Notes) WasTyped(c Credential) bool {
	k := n.find(c)
	return n.Asking && agrees(n.AskedFor, digest(c.Username)) && (k == nil || k.Uses == 0)
}

// IsEcho reports whether git only hands back a login that it had already.
func (n *Notes) IsEcho(c Credential, all []Login) bool {
	l, ok := c.Offer(all)
	return n.Has(c) && (!n.WasTyped(c) || ok && !l.HasExpired())
}

// ChangedSince reports whether git got c from a version that none of the logins has any more.
func (n *Notes) ChangedSince(c Credential, all []Login) bool {
	k := n.find(c)
	return k != nil && k.Uses > 0 && !slices.ContainsFunc(all, func(l Login) bool { return l.Version == k.Version })
}

// Base returns the version of a login that git's save starts from.
func (n *Notes) Base(l Login) string {
	if n.Versions == nil { // Git has not asked, as when the owner runs `git credential approve`.
		return l.Version
	}
	if version, ok := n.Versions[l.ID]; ok {
		return version
	}
	return keystead.NoRecord
}

// WithNotes runs use on the notes for c's address, and keeps them if it succeeds. Other helpers in that folder wait meanwhile.
func WithNotes(dir string, key []byte, c Credential, use func(*Notes) error) error {
	if err := store.CheckWritable(dir); err != nil {
		return err
	}
	name, secret := filepath.Join(dir, "git.notes"), crypt.Secret(key)
	return wholefile.Update(name, func() error {
		all, err := readNotes(name, secret)
		if err != nil {
			return err
		}
		n := Notes{Address: digest(c.Site.String() + "/" + site.Repository(c.Path))}
		if i := slices.IndexFunc(all, func(o Notes) bool { return o.Address == n.Address }); i >= 0 {
			n = all[i]
			all = slices.Delete(all, i, i+1)
		}
		if n.Unlisted == nil {
			n.Unlisted = map[string]string{}
		}
		if err := use(&n); err != nil {
			return err
		}
		n.Known = last(slices.DeleteFunc(n.Known, func(k known) bool { return k.Uses == 0 && !k.Kept }), maxKnown)
		plain, err := json.Marshal(last(append(all, n), maxAddresses))
		if err != nil {
			return err
		}
		err = wholefile.Write(name, wholefile.Rename, func(f *os.File) error {
			_, err := f.Write(secret.Seal(rand.Reader, nil, plain, nil))
			return err
		})
		return errors.Join(err, wholefile.SyncDir(filepath.Dir(name)))
	})
}

func readNotes(name string, secret crypt.Secret) (all []Notes, err error) {
	sealed, err := os.ReadFile(name)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	plain, err := secret.Open(sealed, nil)
	if err != nil {
		return nil, nil //nolint:nilerr // There are none yet, or the device has new keys.
	}
	err = json.Unmarshal(plain, &all)
	return all, err
}

func last[T any](all []T, n int) []T { return all[max(0, len(all)-n):] }
