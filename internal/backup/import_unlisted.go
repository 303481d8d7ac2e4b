package backup

import (
	"errors"
	"fmt"
	"io"
	"slices"
)

// A finished import leaves no list of its keys, so a later one cannot distinguish the keys that the source has lost
// since from those of clients. This file makes StaleKeysDelete fail in that case, instead of keeping them silently.

// checkUnlistedKey records a key of the cluster that no unfinished import lists. If the source has it, it is
// evidence of a finished import, which may have had another address or have been a pipe.
func (t *targetCheck) checkUnlistedKey(name []byte, isInSource bool) {
	hasName := func(earlier *earlierImport) bool { return earlier != nil && earlier.names.hasName(name) }
	switch {
	case hasName(t.previous) || slices.ContainsFunc(t.sharingImports, hasName):
	case isInSource:
		t.hasFinishedPredecessor = t.hasFinishedPredecessor || t.previous == nil
	case t.options.StaleKeys == StaleKeysDelete:
		if t.unlistedCount++; t.unlistedCount <= maxListedConflicts {
			t.unlistedNames = append(t.unlistedNames, string(name))
		}
	}
}

// listUnlistedKeys lists names, which are among keyCount keys, and returns the import's error.
func listUnlistedKeys(output io.Writer, names []string, keyCount int) error {
	for _, name := range names {
		if err := listEntry(output, formatKeyLocation(name), errors.New("the source lacks it, and may have had it during a finished import")); err != nil {
			return err
		}
	}
	return fmt.Errorf("the cluster has %d keys that the source lacks, such as the listed ones, and the import cannot distinguish the keys of a finished import "+
		"from those of clients; delete those that are stale and pass --stale-keys keep, or import into an empty cluster", keyCount)
}
