package datadir

import (
	"errors"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/platform/diskfile"
	"github.com/vurelia/onetrip/internal/platform/formats"
)

// This file lets FindEntry find a data directory at any path, through a copy of the node's entry in its state directory.

// StateDirectoryVariable is the environment variable in which systemd names a unit's durable, writable directories.
const StateDirectoryVariable = "STATE_DIRECTORY"

// getStateDirectory returns the first directory of StateDirectoryVariable, or "".
func getStateDirectory() string {
	if directories := filepath.SplitList(os.Getenv(StateDirectoryVariable)); len(directories) > 0 && filepath.IsAbs(directories[0]) {
		return filepath.Clean(directories[0])
	}
	return ""
}

func getPointerPath(stateDirectory, nodeName string) string {
	return filepath.Join(stateDirectory, entryFileName+"-"+url.PathEscape(nodeName))
}

// SaveEntryPointer copies the entry of self to the state directory, unless there is none or it is the data directory.
func SaveEntryPointer(fileSystem vfs.FS, cluster *config.Cluster, self config.NodeID) error {
	stateDirectory, entry := getStateDirectory(), storedEntry{cluster.Nodes[self], cluster.Name, cluster.GetSite(self)}
	switch path := getPointerPath(stateDirectory, entry.Name); stateDirectory {
	case "":
		return nil
	case filepath.Clean(entry.DataDirectory):
		if err := fileSystem.Remove(path); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	default:
		return diskfile.Write(fileSystem, path, formats.EntryFile, entry.serializeFields)
	}
}

// listPointedDirectories returns the state directory, if any, and the data directory that it names for nodeName.
func listPointedDirectories(fileSystem vfs.FS, nodeName string) []string {
	stateDirectory := getStateDirectory()
	if stateDirectory == "" {
		return nil
	}
	var entry storedEntry
	_, err := diskfile.Read(fileSystem, getPointerPath(stateDirectory, nodeName), formats.EntryFile, entry.serializeFields)
	if err != nil || entry.DataDirectory == "" {
		return []string{stateDirectory}
	}
	return []string{stateDirectory, filepath.Clean(entry.DataDirectory)}
}
