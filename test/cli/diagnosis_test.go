package cli

import (
	"crypto/tls"
	"errors"
	"net"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/localcluster/clustertest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestDocumentedDiagnosisStopsTheBusiestClient(t *testing.T) {
	if usage, _ := exec.CommandContext(t.Context(), "redis-cli", "--help").CombinedOutput(); !strings.Contains(string(usage), "--tls") {
		t.Skip("no redis-cli with TLS is on PATH")
	}
	cluster := clustertest.Start(t, localcluster.Options{IsSecure: true})
	node := cluster.GetFile().Nodes[0]
	credentials, err := localcluster.LoadCredentials(cluster.GetDataDirectory())
	testutil.RequireNoError(t, err)
	connectClient := func(name string, echoCount int) (sendPing func() error) {
		socket, err := tls.Dial("tcp", node.ClientAddress, credentials.TLS)
		testutil.RequireNoError(t, err)
		t.Cleanup(func() { _ = socket.Close() })
		replies := resp.NewReplyReader(socket)
		sendCommand := func(arguments ...string) error {
			_ = socket.SetDeadline(time.Now().Add(commandTimeout))
			_, writeError := socket.Write(resp.AppendRequest(nil, arguments...))
			_, readError := replies.ReadEncoded()
			return errors.Join(writeError, readError)
		}
		testutil.RequireNoError(t, sendCommand("HELLO", "2", "AUTH", credentials.User, string(credentials.Password), "SETNAME", name))
		testutil.RequireNoError(t, sendCommand("CONFIG", "SET", "slowlog-log-slower-than", "0"))
		for range echoCount {
			testutil.RequireNoError(t, sendCommand("ECHO", "customer-data"))
		}
		return func() error { return sendCommand("PING") }
	}
	pingBusyClient, pingQuietClient := connectClient("busy", 100), connectClient("quiet", 9)

	script := exec.CommandContext(t.Context(), "bash", "-euo", "pipefail", "-c", strings.Join(readShellBlocks(t, "diagnosis.md", "Find and stop a misbehaving client"), ""))
	host, port, _ := net.SplitHostPort(node.ClientAddress)
	script.Dir, script.Env = cluster.GetDataDirectory(), append(os.Environ(), "HOST="+host, "PORT="+port)
	output, err := script.CombinedOutput()
	if expected := regexp.MustCompile(`(?s)cmdstat_echo:calls=109,.*\ncustomer-data\n.*\n102 id=[^\n]* name=busy [^\n]*\n1\n$`); err != nil || !expected.Match(output) {
		t.Fatalf("the runbook returned %v, expected a match of %s. The output is:\n%s", err, expected, output)
	}
	testutil.RequireNoError(t, pingQuietClient())
	if err := pingBusyClient(); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("PING of the busy client returned %v, expected a closed connection", err)
	}

	var log []byte
	expected := regexp.MustCompile(`event=action user=admin client=127.0.0.1:\d+ action=client\|kill outcome=ok count=1 detail="closed 1: ID \d+"`)
	testutil.WaitUntil(t, "the node's log has the record of CLIENT KILL", func() bool {
		log, _ = os.ReadFile(localcluster.GetLogPath(cluster.GetDataDirectory(), node.Name))
		return expected.Match(log)
	})
	if strings.Contains(string(log), string(credentials.Password)) || strings.Contains(string(log), "customer-data") {
		t.Errorf("the node's log has the password or a value:\n%s", log)
	}
}
