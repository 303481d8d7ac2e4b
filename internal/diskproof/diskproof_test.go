package diskproof

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/replica"
	"github.com/vurelia/onetrip/internal/testutil"
)

func TestProofHoldsForOneStoreUntilReboot(t *testing.T) {
	t.Setenv(DirectoryVariable, filepath.Join(t.TempDir(), "run"))
	openFile := func(storeDirectory string) *File {
		file, err := Open(storeDirectory)
		testutil.RequireNoError(t, err)
		return file
	}
	stored := replica.DiskProof{Incarnation: 1, Boot: 2, Version: 3}
	openFile("first").StoreProof(stored)
	rebooted := openFile("first")
	rebooted.stamp++
	for name, test := range map[string]struct {
		file     *File
		expected replica.DiskProof
	}{"restart": {openFile("first"), stored}, "another store": {file: openFile("second")}, "reboot": {file: rebooted}} {
		if proof := test.file.LoadProof(); proof != test.expected {
			t.Errorf("%s: the proof is %+v; expected %+v", name, proof, test.expected)
		}
	}
}

func TestUnusableDirectoryErrorNamesVariable(t *testing.T) {
	t.Setenv(DirectoryVariable, os.DevNull)
	if _, err := Open("store"); err == nil || !strings.Contains(err.Error(), DirectoryVariable) {
		t.Errorf("the error is %v; expected one that names %s", err, DirectoryVariable)
	}
}
