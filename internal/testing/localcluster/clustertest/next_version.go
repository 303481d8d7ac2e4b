package clustertest

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// NextFieldMessage is what a node of BuildNextExecutable prints at its first replica message with the new field.
const NextFieldMessage = "received the next version's message field"

// nextVersionEdits connect the files of test/testdata/next-version, which mirrors internal/. Each original occurs once in its file.
var nextVersionEdits = map[string][]struct{ original, replacement string }{
	"platform/formats/table.go":    {{fmt.Sprint("MaxCluster Cluster = ", formats.MaxCluster), fmt.Sprint("MaxCluster Cluster = ", formats.MaxCluster+1)}},
	"platform/formats/format.go":   {{"&Format{name, oldest, written}", "addNextVersion(&Format{name, oldest, written})"}},
	"consensus/replica/message.go": {{"f.serializeHeader(c, &message.header)", "f.serializeHeader(c, &message.header); serializeNextField(c, &message.header)"}},
	"command/payload_rules.go":     {{"return table", "rules.clusterVersion = formats.MaxCluster; table[formats.Payload.SelectVersion(formats.MaxCluster)] = rules; return table"}},
	"command/entry.go":             {{"markModified() {", "markModified() { e.countRevision();"}},
	"storage/rowformat/record.go": {
		{"type Record struct {", "type Record struct { Revision uint64;"},
		{"rowVersion), absoluteCollectionRecordVersion)", "rowVersion), revisionRecordVersion); case r.Revision != 0 && r.Type == TypeString: version = revisionRecordVersion"},
		{"if version >= TombstoneRecordVersion {", "if version == revisionRecordVersion { codec.Unsigned(c, &r.Revision) }; if version >= TombstoneRecordVersion {"},
	},
}

// BuildNextExecutable returns the path of a test build of the next cluster version. It has the command REVISE, a field in
// replica messages, a row format that every modified string gets, and a new version of each format. Under -short it skips the test.
func BuildNextExecutable(t testing.TB) string {
	t.Helper()
	testutil.SkipIfShort(t)
	path := filepath.Join(t.TempDir(), executableName)
	runCommand(t, "go", "build", "-buildvcs=false", "-overlay", writeNextOverlay(t), "-o", path, mainPackage)
	return path
}

// writeNextOverlay returns the path of the file for the flag -overlay of go.
func writeNextOverlay(t testing.TB) string {
	t.Helper()
	sourceDirectory, outputDirectory := filepath.Join(getModuleDirectory(t), "internal"), t.TempDir()
	addedDirectory, replacements := filepath.Join(sourceDirectory, "../test/testdata/next-version"), map[string]string{}
	testutil.RequireNoError(t, fs.WalkDir(os.DirFS(addedDirectory), ".", func(path string, _ fs.DirEntry, err error) error {
		if filepath.Ext(path) == ".go" {
			replacements[filepath.Join(sourceDirectory, path)] = filepath.Join(addedDirectory, path)
		}
		return err
	}))
	for path, edits := range nextVersionEdits {
		content, err := os.ReadFile(filepath.Join(sourceDirectory, path))
		testutil.RequireNoError(t, err)
		source, editedPath := string(content), filepath.Join(outputDirectory, strings.ReplaceAll(path, "/", "-"))
		for _, edit := range edits {
			if count := strings.Count(source, edit.original); count != 1 {
				t.Fatalf("%s has %d occurrences of %q, expected 1; update nextVersionEdits", path, count, edit.original)
			}
			source = strings.Replace(source, edit.original, edit.replacement, 1)
		}
		testutil.RequireNoError(t, os.WriteFile(editedPath, []byte(source), 0o600))
		replacements[filepath.Join(sourceDirectory, path)] = editedPath
	}
	overlayPath := filepath.Join(outputDirectory, "overlay.json")
	content, err := json.Marshal(map[string]any{"Replace": replacements})
	testutil.RequireNoError(t, errors.Join(err, os.WriteFile(overlayPath, content, 0o600)))
	return overlayPath
}
