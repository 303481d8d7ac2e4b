package store

import (
	"errors"
	"io/fs"
	"slices"
	"strings"
	"unsafe"
)

// recoverHotRows replays the change files that follow headerValue, which is Pebble's, and returns the last header value.
// It changes no file.
func (g *generation) recoverHotRows(headerValue []byte) ([]byte, error) {
	for {
		file, err := g.replayChangeFile(decodeBatchCount(headerValue) + 1)
		if errors.Is(err, fs.ErrNotExist) {
			return headerValue, nil
		} else if err != nil {
			return nil, err
		}
		g.hot.pruneBuckets(0, len(g.hot.directory), false)
		g.changeFiles, headerValue = append(g.changeFiles, file), file.headerValue
		g.hot.openFile++
		_, sortEntries := g.store.table.SealFile(len(g.changeFiles)) // No row is cold.
		sortEntries()
	}
}

func (g *generation) replayRow(row rowVersion) {
	if key := row.key[1:]; getKind(key) == dirtyKind {
		writes := []Write{{Key: unsafe.String(&key[0], len(key)), Value: row.value, IsDeleted: row.isDeleted, IsUnstored: row.isInsertion}}
		if g.store.table.ApplyDirty(writes, nil, func() {}); writes[0].IsDirty() {
			// This removes any older version from its bucket. That must not reach Pebble while a file has isInsertion.
			row.rowFlags = rowFlags{isDeleted: true, isInsertion: true}
		}
	}
	g.hot.putRow(g.hot.directory.locateKey(row.key), &row)
}

// removeObsoleteChangeFiles deletes the files that a crash left. It first makes those durable that a killed process
// renamed without a sync of the directory.
func (g *generation) removeObsoleteChangeFiles() error {
	if err := g.syncDirectory(); err != nil {
		return err
	}
	fileSystem := g.store.options.FileSystem
	names, err := fileSystem.List(g.getPath(""))
	for _, name := range names {
		isLive := slices.ContainsFunc(g.changeFiles, func(file changeFile) bool { return file.getName() == name })
		if err == nil && strings.HasPrefix(name, changeFilePrefix) && !isLive {
			err = fileSystem.Remove(g.getPath(name))
		}
	}
	return err
}
