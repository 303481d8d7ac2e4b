package architecture

import (
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

const (
	repositoryRoot = "../.."
	modulePrefix   = "github.com/vurelia/onetrip/"
)

// layer is a row of the table of packages. The top row has the index 0.
type layer struct {
	index int
	name  string
}

// readLayers returns the documented layer of each package, by its directory.
func readLayers(t *testing.T) map[string]layer {
	layers := map[string]layer{}
	for index, row := range readTable(t, "| Layer |") {
		for directory := range strings.SplitSeq(row[1], ", ") {
			if !strings.HasPrefix(directory, "cmd/") {
				directory = "internal/" + directory
			}
			if previous, exists := layers[directory]; exists {
				t.Errorf("%s is in the layers %s and %s", directory, previous.name, row[0])
			}
			layers[directory] = layer{index, row[0]}
		}
	}
	return layers
}

// readImports returns the directories under cmd and internal that each package there imports, for all
// operating systems and without its test files.
func readImports(t *testing.T) map[string][]string {
	imports := map[string][]string{}
	addFile := func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), filepath.Join(repositoryRoot, path), nil, parser.ImportsOnly)
		if err != nil {
			return err
		}
		directory := filepath.Dir(path)
		imported := imports[directory]
		for _, specification := range file.Imports {
			importPath, _ := strconv.Unquote(specification.Path.Value)
			if strings.HasPrefix(importPath, modulePrefix+"internal/") {
				imported = append(imported, strings.TrimPrefix(importPath, modulePrefix))
			}
		}
		imports[directory] = imported
		return nil
	}
	for _, root := range []string{"cmd", "internal"} {
		testutil.RequireNoError(t, fs.WalkDir(os.DirFS(repositoryRoot), root, addFile))
	}
	return imports
}

func TestPackagesImportOnlyFromOwnLayerAndBelow(t *testing.T) {
	layers, imports := readLayers(t), readImports(t)
	for directory := range layers {
		if _, exists := imports[directory]; !exists {
			t.Errorf("docs/architecture.md lists %s, which does not exist", directory)
		}
	}
	for directory, importedDirectories := range imports {
		own, isListed := layers[directory]
		if !isListed {
			t.Errorf("docs/architecture.md gives %s no layer", directory)
			continue
		}
		for _, imported := range importedDirectories {
			if other, isListed := layers[imported]; isListed && other.index < own.index {
				t.Errorf("%s in the layer %s imports %s from the higher layer %s", directory, own.name, imported, other.name)
			}
		}
	}
}
