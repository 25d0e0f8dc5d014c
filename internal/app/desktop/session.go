package desktop

import "path/filepath"

// carried are the variables that the service takes from the shell which installs it. Without them it would keep
// the second copy of the head elsewhere than commands do, go round the owner's proxy, or distrust it. The passphrase file is not among them.
var carried = []string{
	"XDG_STATE_HOME", "KEYSTEAD_NETWORK", "HTTPS_PROXY", "https_proxy", "ALL_PROXY", "all_proxy", "NO_PROXY", "no_proxy",
	"SSL_CERT_FILE", "SSL_CERT_DIR",
}

// resolved follows the links in as much of a path as exists, since a folder may be deleted before its service.
func resolved(path string) string {
	if target, err := filepath.EvalSymlinks(path); err == nil || filepath.Dir(path) == path {
		return target
	}
	return filepath.Join(resolved(filepath.Dir(path)), filepath.Base(path))
}
