package cli

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestRepeatedInitRefusesAMembershipWithACorrectedAddress(t *testing.T) {
	d := newDeployment(t)
	path := filepath.Join(d.directory, "cluster.toml")
	correct, err := os.ReadFile(path)
	testutil.RequireNoError(t, err)
	line := `peer_address = "` + d.getAddress(3) + `"`
	mistyped := strings.Replace(string(correct), line, `peer_listen_address = "`+d.getAddress(3)+"\"\n"+strings.Replace(line, "127.0.0.1", "127.0.0.2", 1), 1)
	testutil.RequireNoError(t, os.WriteFile(path, []byte(mistyped), 0o600))
	d.startNodes(0, 1, 2)
	d.waitUntil(func(context.Context) error {
		d.expectOutput(1, "not every node was running", "init", "--config", "cluster.toml", "--timeout", "1s")
		log, err := os.ReadFile(d.getLogPath(0))
		if !strings.Contains(string(log), "new membership") {
			return errors.Join(err, errors.New("tokyo-0 has stored no membership"))
		}
		return nil
	})

	d.stopNodes(0, 1, 2)
	testutil.RequireNoError(t, os.WriteFile(path, correct, 0o600))
	d.startNodes(0, 1, 2)
	d.expectOutput(1, "an earlier init has stored other addresses for tokyo-0", "init", "--config", "cluster.toml")

	d.stopNodes(0, 1, 2)
	for _, site := range siteNames {
		testutil.RequireNoError(t, os.RemoveAll(filepath.Join(d.directory, site)))
	}
	d.bootstrapCluster()
}
