package architecture

import (
	"go/ast"
	"go/parser"
	"go/token"
	"slices"
	"strconv"
	"strings"
	"testing"
)

// The simulator can replay a seed only if the core and everything that it imports is deterministic.
func TestCoreHasNoInputOutputClockOrGoroutine(t *testing.T) {
	corePackages := []string{"consensus/replica", "execution/scheduler", "execution/transaction", "execution/verdict", "consensus/peerdelay", "consensus/liveness", "partition/flowcontrol", "consensus/paxos", "consensus/knowledge", "consensus/scheme", "consensus/order", "platform/codec", "platform/integer", "cluster/slotmap", "platform/hashindex", "platform/cacheline", "platform/slab", "platform/formats"}
	allowedImports := []string{
		"bytes", "cmp", "encoding/binary", "errors", "fmt", "iter", "math", "math/bits", "slices", "sort", "time",
		"github.com/cespare/xxhash/v2",
	}
	allowedTimeNames := []string{"Duration", "Microsecond", "Millisecond", "Second", "Minute", "Hour"}
	for _, name := range corePackages {
		for _, path := range listSourceFiles(t, name) {
			file, err := parser.ParseFile(token.NewFileSet(), path, nil, 0)
			if err != nil {
				t.Fatal(err)
			}
			ast.Inspect(file, func(node ast.Node) bool {
				switch node := node.(type) {
				case *ast.ImportSpec:
					imported, _ := strconv.Unquote(node.Path.Value)
					isAllowed := slices.Contains(allowedImports, imported) || name == "platform/cacheline" && imported == "unsafe"
					if !isAllowed && !slices.Contains(corePackages, strings.TrimPrefix(imported, modulePrefix+"internal/")) {
						t.Errorf("%s imports %s", path, imported)
					}
				case *ast.GoStmt:
					t.Errorf("%s starts a goroutine", path)
				case *ast.SelectorExpr:
					if owner, ok := node.X.(*ast.Ident); ok && owner.Name == "time" && !slices.Contains(allowedTimeNames, node.Sel.Name) {
						t.Errorf("%s uses time.%s", path, node.Sel.Name)
					}
				}
				return true
			})
		}
	}
}
