package server

import (
	"crypto/tls"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/network/security"
	"github.com/vurelia/onetrip/internal/network/security/securitytest"
)

const (
	replyNoAuth    = "NOAUTH Authentication required."
	replyWrongPass = "WRONGPASS invalid username-password pair or user is disabled."
)

func newLoginOptions(t *testing.T) (Options, []config.User) {
	users := []config.User{
		securitytest.NewUser(t, "default", config.RoleReadWrite),
		securitytest.NewUser(t, "reader", config.RoleReadOnly),
		securitytest.NewUser(t, "root", config.RoleAdmin),
	}
	options := newTestOptions()
	options.Users = security.NewUsers(users)
	return options, users
}

// formatCall returns the command of spec with enough arguments for its arity.
func formatCall(spec *registry.Spec) string {
	return spec.Name + strings.Repeat(" 1", max(spec.Arity, -spec.Arity)-1)
}

func TestLoginRepliesAsRedisDoes(t *testing.T) {
	options, _ := newLoginOptions(t)
	startServer(t, options).connectClient().runScript(
		"HELLO 3 => NOAUTH HELLO must be called with the client already authenticated...",
		"HELLO 3 AUTH root wrong => "+replyWrongPass,
		"AUTH nobody default-password => "+replyWrongPass,
		"AUTH a b c => ERR syntax error",
		"GET key => "+replyNoAuth,
		"AUTH default-password => OK",
		"SET key 1 => OK",
		"CLIENT KILL ID 9 => NOPERM User default has no permissions to run the 'client|kill' command",
		"AUTH root wrong => "+replyWrongPass,
		"CLIENT INFO => ...user=default resp=2...",
		"HELLO 3 AUTH root root-password SETNAME named => [server redis...",
		"CLIENT LIST => ...name=named...user=root resp=3...",
		"RESET => RESET",
		"PING => "+replyNoAuth,
	)
}

func TestEveryCommandRequiresItsRole(t *testing.T) {
	options, _ := newLoginOptions(t)
	server := startServer(t, options)
	reader := server.connectClient()
	reader.runScript("AUTH reader reader-password => OK")
	for _, spec := range command.ListSpecs() {
		if !slices.Contains([]string{"auth", "hello", "quit", "reset"}, spec.Name) {
			server.connectClient().runScript(formatCall(spec) + " => ..." + replyNoAuth) // That of EXEC starts with EXECABORT.
		}
		if spec.Class == registry.ClassWrite || spec.Name == "token" {
			refusal := fmt.Sprintf("%s => NOPERM User reader has no permissions to run the '%s' command", formatCall(spec), spec.Name)
			reader.runScript(refusal, "MULTI => OK", refusal, "EXEC => EXECABORT...")
		}
	}
	reader.runScript("ONCE token SET key 1 => NOPERM...", "MULTI => OK", "GET key => QUEUED", "EXEC => [nil]", "DBSIZE => 0")
	reader.runScript("SCRIPT FLUSH => NOPERM User reader has no permissions to run the 'script|flush' command")
	reader.runScript("WATCH key => NOPERM User reader has no permissions to run the 'watch' command")
}

func TestReloadAppliesToOpenConnections(t *testing.T) {
	options, users := newLoginOptions(t)
	client := startServer(t, options).connectClient()
	client.runScript("AUTH default-password => OK", "MULTI => OK", "SET key 1 => QUEUED")
	users[0].Role = config.RoleReadOnly
	options.Users.Replace(users)
	client.runScript("EXEC => EXECABORT Transaction discarded because of: NOPERM...", "GET key => nil")
	options.Users.Replace(users[1:])
	client.runScript("GET key => " + replyNoAuth)
	client.expectClosed()
}

func TestInputIsLimitedUntilTheLogin(t *testing.T) {
	options, _ := newLoginOptions(t)
	server, largeWrite := startServer(t, options), "SET key "+strings.Repeat("v", 4*maxLoginBytes)
	client := server.connectClient()
	client.runScript("AUTH default-password => OK", largeWrite+" => OK", "RESET => RESET")
	client.runScript(largeWrite + " => ERR Protocol error: unauthenticated input exceeds the limit of 4096 bytes...")
	client.expectClosed()

	options.LoginTimeout = 10 * time.Millisecond
	startServer(t, options).connectClient().expectClosed()
	options.TLS, _ = securitytest.NewConfigPair(t)
	startServer(t, options).connectClient().expectClosed()
}

func TestTLSServesAPipelineAndRefusesClearText(t *testing.T) {
	const readCount = 200
	options, _ := newLoginOptions(t)
	var clientConfig *tls.Config
	options.TLS, clientConfig = securitytest.NewConfigPair(t)
	server := startServer(t, options)
	server.connectClient() // Its handshake never starts, which must delay neither the others nor Close.
	server.connectClient().runScript("PING => ERR this address requires TLS")

	for _, version := range []uint16{tls.VersionTLS12, tls.VersionTLS13} {
		versioned, client := clientConfig.Clone(), server.connectClient()
		versioned.MaxVersion = version
		secured, value := tls.Client(client.socket, versioned), strings.Repeat("0123456789", 20_000)
		requests := append([]string{"AUTH default-password", "SET key " + value}, slices.Repeat([]string{"GET key"}, readCount)...)
		if _, err := secured.Write(encodeCommands(append(requests, "QUIT")...)); err != nil {
			t.Fatal(err)
		}
		expected := "+OK\r\n+OK\r\n" + strings.Repeat(string(resp.AppendBulk(nil, value)), readCount) + "+OK\r\n"
		if actual, err := io.ReadAll(secured); err != nil || string(actual) != expected {
			t.Errorf("%s: read %d bytes with error %v, expected %d others", tls.VersionName(version), len(actual), err, len(expected))
		}
	}
}

func TestRemovedUserIsRefusedAndLimitedLikeOneWithoutLogin(t *testing.T) {
	largeArgument := strings.Repeat("v", 16*maxLoginBytes)
	for _, line := range []string{"HELLO", "HELLO 3", "AUTH a b " + largeArgument, "SET key " + largeArgument} {
		options, users := newLoginOptions(t)
		client := startServer(t, options).connectClient()
		client.runScript("AUTH default-password => OK")
		options.Users.Replace(users[1:])
		client.runScript(line + " => NOAUTH ...")
		client.expectClosed()
	}
}

func TestLoginTimeoutEndsAPipelineOfFailedLogins(t *testing.T) {
	const attemptCount = 20
	options, _ := newLoginOptions(t)
	options.LoginTimeout = 100 * time.Millisecond // A failed login takes twice as long.
	client := startServer(t, options).connectClient()
	client.sendCommands(slices.Repeat([]string{"AUTH wrong"}, attemptCount)...)
	replies, _ := io.ReadAll(client.socket) // On a slow machine the timeout precedes the input, which can cause a reset.
	if count := strings.Count(string(replies), replyWrongPass); count > 1 {
		t.Errorf("%d logins were answered, expected at most 1", count)
	}
}
