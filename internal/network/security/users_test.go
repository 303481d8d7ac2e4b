package security_test

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/network/security"
	"github.com/vurelia/onetrip/internal/network/security/securitytest"
)

func TestAuthenticateAcceptsOnlyTheExactPassword(t *testing.T) {
	users := security.NewUsers([]config.User{securitytest.NewUser(t, "app", config.RoleReadWrite), securitytest.NewUser(t, "root", config.RoleAdmin)})
	// The first round computes bcrypt, and the second uses the digest of the accepted password.
	for range 2 {
		var logins sync.WaitGroup
		for _, login := range [][2]string{
			{"app", ""}, {"app", "wrong"}, {"app", "wrong"}, {"app", "root-password"}, {"app", "app-password\x00app-password"}, {"other", "app-password"},
		} {
			logins.Go(func() {
				name, password := login[0], security.Password(login[1])
				if account, err := users.Authenticate(name, password); err == nil || account != nil || users.FindVerified(name, password) != nil {
					t.Errorf("login %q was accepted", login)
				}
			})
		}
		logins.Wait()
		if account, err := users.Authenticate("app", "app-password"); err != nil || account != users.FindVerified("app", "app-password") {
			t.Fatalf("account %v with error %v, expected the one that FindVerified returns", account, err)
		}
	}
	if count := users.GetFailureCount(); count != 12 {
		t.Errorf("counted %d failures, expected 12", count)
	}
}

func TestReplaceRevokesAChangedPassword(t *testing.T) {
	user := securitytest.NewUser(t, "app", config.RoleReadWrite)
	users := security.NewUsers([]config.User{user})
	account, err := users.Authenticate("app", "app-password")
	if err != nil {
		t.Fatal(err)
	}
	user.PasswordHash = securitytest.NewUser(t, "new", user.Role).PasswordHash
	users.Replace([]config.User{user})
	if _, err := users.Authenticate("app", "app-password"); !errors.Is(err, security.ErrWrongPassword) || account.GetRole() != config.RoleNone {
		t.Errorf("the old password gave the error %v and its session has the role %s", err, account.GetRole())
	}
	if _, err := users.Authenticate("app", "new-password"); err != nil {
		t.Error(err)
	}
}

func TestReadPasswordIgnoresTheFileEncoding(t *testing.T) {
	path := filepath.Join(t.TempDir(), "password")
	for content, expected := range map[string]security.Password{
		"a b": "a b", "a b\n": "a b", "\uFEFFa b\r\n": "a b", "\xFF\xFEa\x00\n\x00": "a", "": "", "a\nb\n": "", strings.Repeat("a", 73): "",
	} {
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		if password, err := security.ReadPassword(path); password != expected || (err == nil) != (expected != "") {
			t.Errorf("%q: read %q with error %v, expected %q", content, string(password), err, string(expected))
		}
	}
}

func TestFormattingHidesSecrets(t *testing.T) {
	text := fmt.Sprintf("%+v %v", security.Credentials{Password: "secret"}, &config.Cluster{Users: []config.User{{PasswordHash: "secret"}}})
	if strings.Contains(text, "secret") {
		t.Errorf("formatted %s", text)
	}
}

func TestPasswordStaysOnLoopbackWithoutTLS(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	// 0.0.0.0 reaches the listener, but is not a loopback address.
	address := fmt.Sprint("0.0.0.0:", listener.Addr().(*net.TCPAddr).Port)
	for _, test := range []struct {
		credentials security.Credentials
		address     string
		isRefused   bool
	}{
		{security.Credentials{Password: "secret"}, address, true},
		{security.Credentials{Password: "secret", IsInsecure: true}, address, false},
		{security.Credentials{Password: "secret"}, listener.Addr().String(), false},
		{security.Credentials{}, address, false},
	} {
		connection, err := test.credentials.DialContext(t.Context(), "tcp", test.address)
		if (err != nil) != test.isRefused || security.IsPermanentError(err) != test.isRefused {
			t.Errorf("%+v: error %v", test, err)
		}
		if err == nil {
			_ = connection.Close()
		}
	}
}

func TestReplaceDescribesEachChangedAccount(t *testing.T) {
	users := security.NewUsers([]config.User{{Name: "a"}, {Name: "b"}, {Name: "c"}, {Name: "unchanged"}})
	changes := users.Replace([]config.User{
		{Name: "unchanged"}, {Name: "d", Role: config.RoleMonitor}, {Name: "b", Role: config.RoleAdmin, PasswordHash: "secret"},
		{Name: "a", Role: config.RoleReadWrite, KeyPatterns: []string{"cart:*"}},
	})
	const expected = `a: new permissions, role read-write, key_patterns ["cart:*"]
b: new password, role admin, key_patterns []
c: removed
d: added, role monitor, key_patterns []`
	if actual := strings.Join(changes, "\n"); actual != expected {
		t.Errorf("Replace returned:\n%s\nexpected:\n%s", actual, expected)
	}
}
