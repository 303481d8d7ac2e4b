package packages

import (
	"debug/buildinfo"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/platform/version"
	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/localcluster/clustertest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

const repositoryRoot = "../.."

// runProgram returns the standard output of a program, and ends the test if it fails.
func runProgram(t *testing.T, workingDirectory, name string, arguments ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), name, arguments...)
	command.Dir, command.Stderr = workingDirectory, t.Output()
	output, err := command.Output()
	if err != nil {
		t.Fatalf("%s: %v\n%s", command, err, output)
	}
	return string(output)
}

func requireSubstrings(t *testing.T, text string, expected ...string) {
	t.Helper()
	for _, substring := range expected {
		if !strings.Contains(text, substring) {
			t.Fatalf("%q is missing in:\n%s", substring, text)
		}
	}
}

func TestPackages(t *testing.T) {
	testutil.SkipIfShort(t)
	outputDirectory := t.TempDir()
	runProgram(t, repositoryRoot, "make", "packages", "PACKAGE_DIRECTORY="+outputDirectory)
	checksumReport := runProgram(t, outputDirectory, "sha256sum", "--check", "SHA256SUMS")

	for _, platform := range []string{"linux-amd64", "linux-arm64", "darwin-amd64", "darwin-arm64"} {
		t.Run(platform, func(t *testing.T) {
			name := "onetrip-" + version.Release + "-" + platform
			requireSubstrings(t, checksumReport, name+".tar.gz: OK")
			requireSubstrings(t, runProgram(t, outputDirectory, "tar", "-xvf", name+".tar.gz"), "LICENSE", "deploy/onetrip@.service", "workloads/booking.json")
			info, err := buildinfo.ReadFile(filepath.Join(outputDirectory, name, "onetrip"))
			testutil.RequireNoError(t, err)
			system, architecture, _ := strings.Cut(platform, "-")
			requireSubstrings(t, info.String(), "GOOS="+system, "GOARCH="+architecture, "CGO_ENABLED=0")
		})
	}
	t.Run("debian", func(t *testing.T) {
		requireSubstrings(t, checksumReport, "_amd64.deb: OK", "_arm64.deb: OK")
		checkDebianPackage(t, filepath.Join(outputDirectory, fmt.Sprintf("onetrip_%s_%s.deb", version.Release, runtime.GOARCH)))
	})
}

// checkDebianPackage unpacks the package outside the repository, and runs the booking flow from its files alone.
func checkDebianPackage(t *testing.T, path string) {
	if _, err := exec.LookPath("dpkg"); err != nil {
		t.Skip(err)
	}
	root := t.TempDir()
	runProgram(t, root, "dpkg", "--extract", path, ".")
	unit, err := os.ReadFile(filepath.Join(root, "lib/systemd/system/onetrip@.service"))
	testutil.RequireNoError(t, err)
	requireSubstrings(t, string(unit), "\nExecStart=onetrip serve ")

	executable := filepath.Join(root, "usr/bin/onetrip")
	commit := runProgram(t, repositoryRoot, "git", "rev-parse", "HEAD")[:12]
	description := runProgram(t, root, executable, "version")
	requireSubstrings(t, description, "onetrip "+version.Release+", commit "+commit, "cluster versions ")

	cluster := clustertest.Start(t, localcluster.Options{Executable: executable})
	node := cluster.GetFile().Nodes[0]
	requireSubstrings(t, runProgram(t, root, executable, "status", "--address", node.AdminAddress), fmt.Sprintf("%s; the cluster version is %d\n", strings.TrimSuffix(description, "\n"), formats.MaxCluster))
	client := redis.NewClient(&redis.Options{Addr: node.ClientAddress})
	defer func() { _ = client.Close() }()
	requireSubstrings(t, client.Info(t.Context(), "server").String(), "onetrip_version:"+version.Release, "onetrip_commit:"+commit)

	// The benchmark exits with 1 on a wrong answer, and with 2 if a check was inconclusive.
	t.Log(runProgram(t, root, executable, "bench", "booking", "--cluster", filepath.Join(cluster.GetDataDirectory(), "cluster.json"), "--rate", "50", "--duration", "4s"))
}
