package diskproof

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/cespare/xxhash/v2"

	"github.com/vurelia/onetrip/internal/platform/diskfile"
)

// A file on a disk can be restored together with the data, so it proves nothing. See journal/bugs/restored-runtime-directory.md.

// DirectoryVariable is the environment variable that names the runtime directory. systemd sets it.
const DirectoryVariable = "RUNTIME_DIRECTORY"

// ErrNoMemoryFileSystem reports that no file can outlive the process. A Memory can hold the files instead.
var ErrNoMemoryFileSystem = errors.New("no file system in memory is available")

// location is where the files of a runtime directory are.
type location struct {
	// pathPrefix starts the path of each file. It is on a file system in memory.
	pathPrefix string
	// stamp marks the content that is valid. It changes at a reboot, and if a runtime directory on a disk is replaced.
	stamp uint64
}

// CheckDirectory creates the runtime directory if necessary, and returns an error if its files have no location.
func CheckDirectory() error {
	_, err := findLocation()
	return err
}

// findLocation selects the runtime directory if it is in memory, and otherwise defaultDirectory.
func findLocation() (location, error) {
	directory := cmp.Or(os.Getenv(DirectoryVariable), defaultDirectory)
	bootID, err := readBootID()
	if err := errors.Join(err, os.MkdirAll(directory, 0o700)); err != nil {
		return location{}, err
	}
	if isInMemory(directory) {
		return location{filepath.Join(directory, "onetrip-"), xxhash.Sum64String(fmt.Sprintln(formatVersion, bootID))}, nil
	}
	if !isInMemory(defaultDirectory) {
		return location{}, fmt.Errorf("%s is on a disk, and %w", directory, ErrNoMemoryFileSystem)
	}
	pathPrefix, pathErr := getRedirectedPrefix(directory)
	identity, err := diskfile.ReadIdentity(directory)
	return location{pathPrefix, xxhash.Sum64String(fmt.Sprintln(formatVersion, bootID, identity))}, errors.Join(pathErr, err)
}

// getRedirectedPrefix returns the location.pathPrefix of a runtime directory on a disk.
func getRedirectedPrefix(directory string) (string, error) {
	absolute, err := filepath.Abs(directory)
	return filepath.Join(defaultDirectory, fmt.Sprintf("onetrip-%016x-", xxhash.Sum64String(absolute))), err
}

// RemoveDirectory deletes a runtime directory and its files, wherever they are, as a reboot does.
func RemoveDirectory(directory string) error {
	pathPrefix, err := getRedirectedPrefix(directory)
	if err != nil {
		return err
	}
	paths, err := filepath.Glob(pathPrefix + "*")
	for _, path := range append(paths, directory) {
		err = errors.Join(err, os.RemoveAll(path))
	}
	return err
}
