package security

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/network/security"
	"github.com/vurelia/onetrip/internal/testing/bench"
	"github.com/vurelia/onetrip/internal/testing/history"
	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/localcluster/clustertest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
	"github.com/vurelia/onetrip/internal/testing/workload"
)

func TestUsersReloadAndSecretsStayHidden(t *testing.T) {
	c, ctx := startCluster(t, localcluster.Options{}), t.Context()
	original := c.readFile("cluster.toml")
	table := c.expectSuccess("user app --role read-write --password-file app.password")
	c.writeFile("cluster.toml", original, table)
	c.expectSuccess("check --config cluster.toml --node site0-0")
	password := bytes.TrimSpace(c.readFile("app.password"))
	app := c.connectUser("app", password)
	c.waitUntil("the new user", func() error { return app.Set(ctx, "key", "value", 0).Err() })

	const asApp = " --address ADMIN --user app --password-file app.password"
	shown := c.expectSuccess("status --json" + asApp)
	_, err := c.runCommand("scheme set leader" + asApp)
	c.expectError(err, "requires admin")
	c.expectSuccess("scheme set leader --address ADMIN")
	c.expectSuccess("status --address " + strings.TrimPrefix(c.GetFile().Nodes[0].AdminAddress, "127.0.0.1"))
	_, err = c.runCommand("init --config cluster.toml")
	c.expectError(err, "already initialized")
	c.expectError(c.connectUser(string(password), password).Ping(ctx).Err(), "WRONGPASS")
	testutil.RequireNoError(c.t, admin.Client{Address: c.GetFile().Nodes[0].AdminAddress, Credentials: security.Credentials{TLS: c.credentials.TLS}}.CheckReadiness(ctx))

	// An invalid file, here with a password in place of its hash, changes nothing.
	c.writeFile("cluster.toml", original, fmt.Appendf(nil, "[[user]]\nname = 'app'\nrole = 'admin'\npassword_hash = '%s'\n", password))
	c.waitForMetric(0, "onetrip_reload_failed", 1)
	testutil.RequireNoError(c.t, app.Set(ctx, "key", "value", 0).Err())
	_, err = c.runCommand("check --config cluster.toml")
	c.expectError(err, "user[1].password_hash: expected a bcrypt hash")
	shown = fmt.Append(shown, err, app.Info(ctx).Val(), app.ConfigGet(ctx, "*").Val())

	c.writeFile("cluster.toml", original)
	c.waitForMetric(0, "onetrip_reload_failed", 0)
	c.expectError(app.Get(ctx, "key").Err(), "NOAUTH")

	shown = append(shown, c.readFile("logs/site0-0.log")...)
	for _, secret := range []string{string(password), string(c.credentials.Password), "$2a$", "PRIVATE KEY"} {
		if bytes.Contains(shown, []byte(secret)) {
			t.Errorf("the output or the log contains %q", secret)
		}
	}
}

func TestCommandsWorkAcrossGrowth(t *testing.T) {
	const grownNodeCount = 6
	source := startCluster(t, localcluster.Options{BasePort: clustertest.ReservePorts(t, localcluster.GetPortCount(grownNodeCount))})
	target := startCluster(t, localcluster.Options{})
	source.writeFile("keys.jsonl", []byte(`{"key":"seat","value":"taken"}`+"\n"))
	source.expectSuccess("import --input keys.jsonl --address ADMIN")
	source.ApplyFault("resize", "2")
	for _, line := range []string{"reconfigure --config cluster.toml", "slots rebalance --address ADMIN", "safe-to-stop --wait 45s --address ADMIN"} {
		source.expectSuccess(line)
	}
	source.expectSuccess("backup --output backup --address ADMIN")
	target.expectSuccess("restore --address ADMIN --input " + source.getPath("backup"))
	if exported := target.expectSuccess("export --address ADMIN"); !bytes.Contains(exported, []byte(`"taken"`)) {
		t.Errorf("exported %q, expected the imported key", exported)
	}
}

// rotateAuthority replaces the CA and every certificate in the steps of docs/security.md.
func (c *secureCluster) rotateAuthority() {
	const authority = "certificates/ca.crt"
	previous := c.readFile(authority)
	c.writeFile("next.toml", bytes.Replace(c.readFile("cluster.toml"), []byte("= 'certificates'"), []byte("= 'next'"), 1))
	c.expectSuccess("certificates --config next.toml")
	c.writeFile(authority, previous, c.readFile("next/ca.crt"))
	var err error
	c.credentials, err = localcluster.LoadCredentials(c.GetDataDirectory())
	testutil.RequireNoError(c.t, err)
	for _, node := range c.GetFile().Nodes {
		c.writeFile(security.GetNodePath("certificates", node.Name), c.readFile(security.GetNodePath("next", node.Name)))
	}
	c.waitForCertificates()
	c.writeFile(authority, c.readFile("next/ca.crt"))
}

func TestCertificatesReloadUnderLoad(t *testing.T) {
	load, err := workload.Load("../../workloads/faults/short-delays.json")
	if err != nil {
		t.Fatal(err)
	}
	c := startCluster(t, localcluster.Options{Topology: load.Topology})
	sites := load.Topology.Sites
	load.DurationSeconds = 12
	load.Faults = []workload.Fault{{AtSeconds: 1, Kind: "change_rtt", Factor: 1, Targets: sites}}
	options := bench.Options{
		Cluster: c.GetFile(), Workload: load, Progress: io.Discard, Credentials: c.credentials, MaxConnections: bench.DefaultMaxConnections,
		HistoryLimit: bench.DefaultHistoryLimit, ReplyTimeout: bench.DefaultReplyTimeout, RecoveryTimeout: progressTimeout,
	}
	// The only fault of the workload stands for the steps below, so the final reads wait for their end.
	started, finished, returned := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	options.ApplyFault = func(ctx context.Context, _ string, _ []string) error {
		close(started)
		select {
		case <-finished:
		case <-ctx.Done():
		}
		return ctx.Err()
	}
	var report *bench.Report
	go func() {
		var err error
		report, err = bench.Run(t.Context(), options)
		returned <- err
	}()
	select {
	case <-started:
	case err := <-returned:
		t.Fatalf("start the load: %v", err)
	}

	c.writeFile(security.GetNodePath("certificates", c.GetFile().Nodes[0].Name), []byte("damaged"))
	c.waitForMetric(0, "onetrip_reload_failed", 1)
	c.expectSuccess("certificates --config cluster.toml --renew")
	c.waitForCertificates()
	// A node that comes back empty needs new peer connections and streams.
	c.ApplyFault("wipe", sites[1])
	c.ApplyFault("start", sites[1])
	c.waitUntilReady(1)
	close(finished)
	testutil.RequireNoError(c.t, <-returned)
	if checks := report.Checks; checks.Verdict != history.VerdictPassed {
		t.Errorf("the verdict is %v; violations: %q; inconclusive: %q", checks.Verdict, checks.Violations, checks.Inconclusive)
	}
	t.Logf("checked %d register operations; errors: %+v", report.Checks.Registers.OperationCount, report.Overall.Errors)

	c.rotateAuthority()
	c.ApplyFault("kill", sites[2])
	c.ApplyFault("start", sites[2])
	c.waitUntilReady(2)
	c.expectSuccess("verify --address ADMIN")
}
