package diskproof

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestProofHoldsForOneStoreUntilReboot(t *testing.T) {
	testutil.RequireNoError(t, os.Remove(useTemporaryDirectory(t))) // Open creates it.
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

func TestAcknowledgementsHoldForOneIncarnationUntilReboot(t *testing.T) {
	useTemporaryDirectory(t)
	stored := replica.Acknowledgements{4, 5}
	openTestFile(t).StoreAcknowledgements(1, replica.Acknowledgements{6, 7})
	openTestFile(t).StoreAcknowledgements(2, stored)
	file := openTestFile(t)
	if current, previous := file.LoadAcknowledgements(2), file.LoadAcknowledgements(1); current != stored || previous != (replica.Acknowledgements{}) {
		t.Errorf("the current incarnation has %v and the previous one %v; expected %v and none", current, previous, stored)
	}
	if file.stamp ^= 1 << 63; file.LoadAcknowledgements(2) != (replica.Acknowledgements{}) {
		t.Error("the acknowledgements have survived a reboot")
	}
}

// The file of release 387382e ends after the proof.
func TestProofSurvivesTheExtensionOfItsFile(t *testing.T) {
	useTemporaryDirectory(t)
	stored := replica.DiskProof{Incarnation: 1, Boot: 2, Version: 3}
	openTestFile(t).StoreProof(stored)
	found, err := findLocation()
	testutil.RequireNoError(t, err)
	paths, err := filepath.Glob(found.pathPrefix + "*")
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, os.Truncate(paths[0], 32))
	if proof := openTestFile(t).LoadProof(); proof != stored {
		t.Errorf("the proof is %+v; expected %+v", proof, stored)
	}
}

func useTemporaryDirectory(t testing.TB) string {
	directory := t.TempDir()
	t.Setenv(DirectoryVariable, directory)
	t.Cleanup(func() { testutil.RequireNoError(t, RemoveDirectory(directory)) })
	return directory
}

func openTestFile(t *testing.T) *File {
	file, err := Open("store")
	testutil.RequireNoError(t, err)
	return file
}

func BenchmarkStoreAcknowledgements(b *testing.B) {
	useTemporaryDirectory(b)
	file, err := Open("store")
	testutil.RequireNoError(b, err)
	for acknowledgement := replica.Acknowledgement(1); b.Loop(); acknowledgement++ {
		file.StoreAcknowledgements(1, replica.Acknowledgements{acknowledgement})
	}
}

func TestTrustEndsWithTheNextProof(t *testing.T) {
	useTemporaryDirectory(t)
	for _, isTrusted := range []bool{false, true, false} {
		stored := replica.DiskProof{Incarnation: 1, Boot: 2, Version: 3, IsTrusted: isTrusted}
		openTestFile(t).StoreProof(stored)
		if proof := openTestFile(t).LoadProof(); proof != stored {
			t.Errorf("the proof is %+v; expected %+v", proof, stored)
		}
	}
}
