package site

import (
	"encoding/json"
	"slices"
	"strings"
)

// KeePassXCSettings is the name under which KeePassXC keeps the hosts that an entry is allowed and denied.
const KeePassXCSettings = "KeePassXC-Browser Settings"

// IsPlugIn reports whether a name is one under which Kee, KeePassHttp or KeePassXC keeps an entry's settings, as JSON.
func IsPlugIn(name string) bool {
	return name == "KPRPC JSON" || name == "KeePassHttp Settings" || name == KeePassXCSettings
}

// PlugIn is such settings as rules.
type PlugIn struct {
	Words                    []string // of FieldRule
	Match                    string   // for all of the entry's addresses
	Addresses, Patterns      []string
	Blocked, BlockedPatterns []string
	// Unclear says that the settings could not be understood, so that Words has Never.
	Unclear bool
}

// ReadPlugIn reads the settings of any of them, since no key has two meanings.
func ReadPlugIn(text string) PlugIn {
	var in struct { // Kee's two versions spell keys in different cases, which the decoder ignores.
		Deny                                              []string
		AltURLs, BlockedURLs, RegExURLs, RegExBlockedURLs []string

		Hide, NeverAutoFill, NeverAutoSubmit         bool
		BlockDomainOnlyMatch, BlockHostnameOnlyMatch bool

		Behaviour      string
		MatcherConfigs []struct{ MatcherType, URLMatchMethod string }
	}
	unclear := text != "" && json.Unmarshal([]byte(text), &in) != nil
	for _, m := range in.MatcherConfigs {
		in.Hide = in.Hide || m.MatcherType == "Hide"
		in.BlockDomainOnlyMatch = in.BlockDomainOnlyMatch || m.URLMatchMethod == "Hostname"
		in.BlockHostnameOnlyMatch = in.BlockHostnameOnlyMatch || m.URLMatchMethod == "Exact"
		unclear = unclear || m.MatcherType != "Hide" && m.MatcherType != "Url"
	}
	p := PlugIn{
		Addresses: in.AltURLs, Patterns: in.RegExURLs, Unclear: unclear,
		Blocked: slices.Concat(in.Deny, in.BlockedURLs), BlockedPatterns: in.RegExBlockedURLs,
	}
	if in.Hide || unclear {
		p.Words = append(p.Words, Never)
	}
	if in.NeverAutoFill || strings.Contains(in.Behaviour, "NeverAutoFill") {
		p.Words = append(p.Words, OnRequest)
	}
	if in.NeverAutoSubmit || strings.Contains(in.Behaviour, "NeverAutoSubmit") {
		p.Words = append(p.Words, NoSubmit)
	}
	if in.BlockHostnameOnlyMatch {
		p.Match = MatchExact
	} else if in.BlockDomainOnlyMatch {
		p.Match = MatchHost
	}
	return p
}
