package changefeed

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vurelia/onetrip/internal/backup/cut"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/platform/diskfile"
)

const cursorVersion = 1

// Cursor is how far a consumer has got. It is valid at every site.
type Cursor struct {
	Version int `json:"version"`
	// Bootstrap identifies the cluster.
	Bootstrap string `json:"cluster"`
	// Prefix selects the keys.
	Prefix []byte `json:"prefix_base64,omitempty"`
	// IsSnapshotPending means that the consumer may have some keys as of Positions or later, but not all.
	IsSnapshotPending bool `json:"is_snapshot_pending,omitempty"`
	// Positions has each partition below NextPartition, except for the retired ones whose changes are consumed.
	Positions     cut.Positions       `json:"positions"`
	NextPartition slotmap.PartitionID `json:"next_partition"`
	Slots         SlotOwners          `json:"slots"`
}

// NewCursor returns the cursor of the changes after start.
func NewCursor(bootstrap string, prefix []byte, start cut.Cut) *Cursor {
	cursor := &Cursor{Version: cursorVersion, Bootstrap: bootstrap, Prefix: prefix, Positions: maps.Clone(start.Positions), Slots: SlotOwners{Current: start.Slots}}
	for id := range start.Positions {
		cursor.NextPartition = max(cursor.NextPartition, id+1)
	}
	return cursor
}

// LoadCursor returns nil if there is no file at path.
func LoadCursor(path string) (*Cursor, error) {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	cursor := new(Cursor)
	switch err = json.Unmarshal(bytes.TrimPrefix(content, []byte("\ufeff")), cursor); {
	case err != nil:
	case cursor.Version != cursorVersion:
		err = fmt.Errorf("it has version %d, and this binary reads version %d", cursor.Version, cursorVersion)
	case len(cursor.Positions) == 0 || !cursor.Slots.Current.IsValid() || !cursor.Slots.Fenced.IsValid() || cursor.Slots.Current.CountSlots() != slotmap.SlotCount:
		err = errors.New("it lacks positions or hash slots")
	}
	if err != nil {
		return nil, fmt.Errorf("%s is not a cursor of the change feed: %w; for a new cursor, name a file that does not exist", path, err)
	}
	return cursor, nil
}

// SaveCursor replaces the file at path, atomically and durably.
func SaveCursor(path string, cursor *Cursor) error {
	content, err := json.Marshal(cursor)
	if err == nil {
		err = diskfile.Replace(vfs.Default, path, append(content, '\n'))
	}
	if err != nil {
		return fmt.Errorf("save the cursor in %s: %w", path, err)
	}
	return nil
}
