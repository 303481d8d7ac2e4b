package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestMutationChangesOnlyItsAnchorInAnyFile(t *testing.T) {
	index := declarationIndex{}
	for _, content := range []string{
		"package first\nfunc getFirst() int { return 1 }\nfunc getShared() int { return 2 }\n",
		"package second\nfunc getOther() int { return 1 }\nfunc (T) getSecond() int { return 1 }\nfunc getShared() int { return 2 }\n",
	} {
		path := filepath.Join(t.TempDir(), "source.go")
		testutil.RequireNoError(t, os.WriteFile(path, []byte(content), 0o600))
		testutil.RequireNoError(t, index.addFile(path))
	}
	_, mutated, err := mutation{anchor: "getSecond", original: "return 1", replacement: "return 0"}.apply(index)
	testutil.RequireNoError(t, err)
	if expected := "package second\nfunc getOther() int { return 1 }\nfunc (T) getSecond() int { return 0 }\nfunc getShared() int { return 2 }\n"; mutated != expected {
		t.Errorf("the mutated file is %q; expected %q", mutated, expected)
	}
	_, _, err = mutation{anchor: "getShared", original: "return 2"}.apply(index)
	testutil.RequireError(t, err, "have 2 occurrences")
	_, _, err = mutation{anchor: "getFirst", original: "return 2"}.apply(index)
	testutil.RequireError(t, err, "have 0 occurrences")
}
