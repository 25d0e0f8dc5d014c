package browser

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"keystead.example/keystead/internal/lists"
)

// LeastExtension is the version from which the extension keeps a frame's logins from the other sites in its tab. An earlier one gives them
// out without asking the host, which can only refuse it. journal/bugs/browser-old-extension-fills-across-frames.md has the trials.
const LeastExtension = "1.10.4.1"

// firefoxProfile returns the profile of the Firefox that started this process, which holds its lock open.
// It returns "" for another browser, and on a system that does not tell.
func firefoxProfile() string {
	open, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", os.Getppid())) // The pattern is valid.
	for _, link := range open {
		if name, err := os.Readlink(link); err == nil && filepath.Base(name) == ".parentlock" {
			return filepath.Dir(name)
		}
	}
	return ""
}

// An extension's version is known, or else it is one of these. No request names it.
var (
	errUnlisted   = errors.New("it is not among those that Firefox has installed from the store")
	errUnreadList = errors.New("this browser does not say which version it is")
)

// caution words those for the owner, who must approve such an extension knowingly.
func caution(unknown error) string {
	return fmt.Sprintf("Keystead cannot check this extension: %v. A version before %s can fill one site's login into another's form.", unknown, LeastExtension)
}

// checkExtension refuses an extension that Firefox itself lists with a version before LeastExtension. unknown says why it has found no version.
// The list is read each time, since Firefox writes it only after a new extension has started.
func checkExtension(profile string) (unknown, refused error) {
	if profile == "" {
		return errUnreadList, nil
	}
	var list struct {
		Addons []struct {
			ID, Version string
			Active      bool
		}
	}
	data, _ := os.ReadFile(filepath.Join(profile, "extensions.json"))
	_ = json.Unmarshal(data, &list) // A list that cannot be read has no extension.
	unknown = errUnlisted
	for _, a := range list.Addons {
		if a.ID != firefoxID || !a.Active {
			continue
		}
		if unknown = nil; fillsAcrossFrames(a.Version) {
			return nil, refusal{codeLocked, fmt.Sprintf("Keystead does not serve version %s of this extension, which can fill one site's login into another's form: "+
				"add %s or later from your browser's store", a.Version, LeastExtension)}
		}
	}
	return unknown, nil
}

// fillsAcrossFrames spares one early version, whose check the next one loosened.
func fillsAcrossFrames(version string) bool {
	return version != "1.8.11" && slices.Compare(versionParts(version), versionParts(LeastExtension)) < 0
}

func versionParts(version string) []int {
	return lists.Map(strings.Split(version, "."), func(part string) int { n, _ := strconv.Atoi(part); return n })
}
