package keystead_test

import "testing"

func TestAVaultsPushesLookUpNoNameBehindSOCKS(t *testing.T) {
	virtualAlone(t, testAVaultsPushesLookUpNoNameBehindSOCKS)
}

func testAVaultsPushesLookUpNoNameBehindSOCKS(t *testing.T) {
	for _, name := range []string{"HTTPS_PROXY", "https_proxy", "ALL_PROXY", "all_proxy", "NO_PROXY", "no_proxy"} {
		t.Setenv(name, "")
	}
	laptop := newWorld(t, 0, 0).fleet(1)[0]
	for proxy, want := range map[string]bool{"": true, "socks5h://127.0.0.1:1": false} {
		if t.Setenv("ALL_PROXY", proxy); laptop.PusherMayLookUp("push.example:443") != want {
			t.Errorf("with the proxy %q, looking up should be %v", proxy, want)
		}
	}
}
