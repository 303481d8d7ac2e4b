package accesscontrol

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/vurelia/onetrip/internal/admin/audit"
	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/network/security/securitytest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// writeConfiguration writes a cluster of three sites whose only user has this name and these patterns.
func writeConfiguration(t *testing.T, path, userName string, patterns ...string) {
	text := fmt.Sprintf("name = 'shop'\n[[user]]\nname = %q\nrole = 'read-write'\npassword_hash = %q\nkey_patterns = ['%s']\n",
		userName, string(securitytest.NewUser(t, userName, config.RoleReadWrite).PasswordHash), strings.Join(patterns, "', '"))
	for index := range 3 {
		text += fmt.Sprintf("[[site]]\nname = 's%[1]d'\n[[node]]\nname = 'n%[1]d'\nsite = 's%[1]d'\ndata_directory = 'n%[1]d'\n"+
			"client_address = '127.0.0.1:700%[1]d'\npeer_address = '127.0.0.1:701%[1]d'\nadmin_address = '127.0.0.1:702%[1]d'\n", index)
	}
	testutil.RequireNoError(t, os.WriteFile(path, []byte(text), 0o600))
}

func TestChangeSinceTheStartIsAppliedAndRecordedWholeBeforeAnyTaskRuns(t *testing.T) {
	path := filepath.Join(t.TempDir(), "cluster.toml")
	writeConfiguration(t, path, "removed", "a*")
	cluster, err := config.Load(path)
	testutil.RequireNoError(t, err)
	access, err := LoadCredentials(cluster, "n0")
	testutil.RequireNoError(t, err)
	writeConfiguration(t, path, "added", strings.Repeat("a", 1000), "last*")

	var output strings.Builder
	auditLog := audit.New(slog.New(slog.NewTextHandler(&output, nil)))
	access.BuildReloadTasks(prometheus.NewRegistry(), slog.New(slog.DiscardHandler), auditLog)
	if access.Users.HasUser("removed") || !access.Users.HasUser("added") {
		t.Error("the users are those of the start")
	}
	if auditLog.WriteSummary(); !strings.Contains(output.String(), "last*") {
		t.Errorf("the audit log lacks the last pattern:\n%s", &output)
	}
}
