package architecture

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// readTable returns the cells of the table in docs/architecture.md whose header starts with headerPrefix,
// without the header and without backticks.
func readTable(t *testing.T, headerPrefix string) (rows [][]string) {
	page, err := os.ReadFile(filepath.Join(repositoryRoot, "docs", "architecture.md"))
	testutil.RequireNoError(t, err)
	_, table, exists := strings.Cut(strings.ReplaceAll(string(page), "`", ""), "\n"+headerPrefix)
	if !exists {
		t.Fatalf("docs/architecture.md has no table that starts with %q", headerPrefix)
	}
	table, _, _ = strings.Cut(table, "\n\n")
	for _, line := range strings.Split(strings.TrimSpace(table), "\n")[2:] {
		rows = append(rows, strings.Split(strings.Trim(line, "| "), " | "))
	}
	return rows
}

// listSourceFiles returns the paths of a package under internal, without its test files.
func listSourceFiles(t *testing.T, packageName string) []string {
	paths, err := filepath.Glob(filepath.Join(repositoryRoot, "internal", packageName, "*.go"))
	if err != nil || len(paths) == 0 {
		t.Fatalf("list the files of package %s: found %d, error %v", packageName, len(paths), err)
	}
	return slices.DeleteFunc(paths, func(path string) bool { return strings.HasSuffix(path, "_test.go") })
}

func TestWritePathNamesExistingFunctions(t *testing.T) {
	for _, row := range readTable(t, "| Step |") {
		for reference := range strings.SplitSeq(row[2], "; ") {
			packageName, functions, _ := strings.Cut(reference, ": ")
			var source []byte
			for _, path := range listSourceFiles(t, packageName) {
				content, err := os.ReadFile(path)
				testutil.RequireNoError(t, err)
				source = append(source, content...)
			}
			for name := range strings.SplitSeq(functions, ", ") {
				if !regexp.MustCompile(`(?m)^func (\(.*?\) )?` + name + `\(`).Match(source) {
					t.Errorf("step %s names the function %s, which package %s lacks", row[0], name, packageName)
				}
			}
		}
	}
}
