//go:build linux

package nodesim

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestPreviousDataDirectoryIsNeitherVerifiedNorTrusted(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		moved, holder, absent := p.Sites[0][0], p.Sites[1][0], p.Sites[2][0]
		p.waitForReply(moved, "OK", "SET", "seat", "free")
		absent.Kill()
		p.waitForReply(moved, "OK", "SET", "other", "1")
		moved.Kill()
		previousPath := moved.DataDirectory
		moved.DataDirectory = "/larger"
		_, err := vfs.Clone(moved.disk, moved.disk, previousPath, moved.DataDirectory)
		testutil.RequireNoError(t, err)
		p.startAndSettle(moved)
		testutil.RequireNoError(t, moved.GetAdminClient().TrustDisk(t.Context()))
		p.waitForReply(moved, "OK", "SET", "seat", "sold")

		moved.Kill()
		holder.Kill()
		moved.DataDirectory = previousPath
		moved.Start()
		p.startAndSettle(absent)
		if reply := p.runCommand(absent, "GET", "seat"); !strings.Contains(reply, "NOQUORUM") {
			t.Fatalf("GET replied %q without a disk that has the last write; expected NOQUORUM", reply)
		}
		p.requireError(moved.GetAdminClient().TrustDisk(t.Context()), copyRefusal)
		holder.Start()
		p.waitForReply(absent, "sold", "GET", "seat")
	})
}
