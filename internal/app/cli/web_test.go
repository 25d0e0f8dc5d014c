package cli

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"path/filepath"
	"testing"

	"github.com/spf13/pflag"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/cli/console"
	"keystead.example/keystead/internal/host/certificate"
	"keystead.example/keystead/internal/labhook"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
)

func TestTheWebAppSharesNoNameOrCertificateWithAServer(t *testing.T) {
	servers := []wire.Server{{Addr: "home.example.org:7443", Also: "wss://Relay.example.org:7443/relay"}}
	for _, c := range []struct {
		name, certified string
		apart           bool
	}{
		{"vault.example.org", "", true}, {"", "vault.example.org", true}, {"home.example.org", "", true},
		{"relay.example.org", "", false}, {"vault.example.org", "*.example.org", false},
	} {
		secure := &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			return &tls.Certificate{Leaf: &x509.Certificate{DNSNames: []string{c.certified}}}, nil
		}}
		if err := checkApart(servers, c.name, certificate.Source{CertFile: c.certified}, secure); (err == nil) != c.apart {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func TestTheWebAppKnowsTheOwnersOwnServersToo(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	ctx, dir := labhook.With(t.Context(), &labhook.Hooks{CheapKDF: true}), filepath.Join(t.TempDir(), "vault")
	v, _, err := keystead.Create(ctx, keystead.Options{Dir: dir}, keystead.Setup{Name: "nas", Passphrase: []byte("passphrase")})
	if err != nil {
		t.Fatal(err)
	}
	own := serverlist.List{Relays: []wire.Server{{Addr: "wss://127.0.0.1:1/", Key: wire.Key{1}}}}
	if err := errors.Join(v.SetOwnServers(own.Marshal()), v.Close()); err != nil {
		t.Fatal(err)
	}
	a := &app{ctx: ctx, console: console.New(ctx), dirFlag: dir, flags: new(pflag.FlagSet)}
	_, servers, err := a.webHost()
	if err := errors.Join(err, a.finish()); err != nil {
		t.Fatal(err)
	}
	if checkApart(servers, "127.0.0.1", certificate.Source{}, nil) == nil {
		t.Errorf("the app may have its server's name; it knows %v", servers)
	}
}
