package backup

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/vurelia/onetrip/internal/backup/changelog"
	"github.com/vurelia/onetrip/internal/backup/cut"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/platform/diskfile"
	"github.com/vurelia/onetrip/internal/platform/formats"
)

const (
	// manifestName is written last, so a directory without it is an incomplete backup.
	manifestName = "manifest.json"
	// backupVersion rises with each new format of a row or field of the manifest, which earlier releases would report as damage.
	backupVersion       = 5
	oldestBackupVersion = 2
	// From datedSalvageVersion on, the ClockMilliseconds of a salvage's file is zero or at least the time of its state.
	datedSalvageVersion = 5
)

// Manifest describes a backup.
type Manifest struct {
	Version int    `json:"version"`
	Cluster string `json:"cluster"`
	// Bootstrap is the admin.DataTarget.Bootstrap of the source. A manifest of version 4 lacks it.
	Bootstrap string `json:"bootstrap,omitempty"`
	// ClusterVersion is that of the source at the end of the backup, or zero if that is unknown, as in a manifest of version 4.
	ClusterVersion formats.Cluster `json:"cluster_version,omitempty"`
	// StartTime precedes every snapshot of the backup. In a salvage it may be a wrong wall clock.
	StartTime time.Time `json:"start_time"`
	// Cut is the state that the files hold. It is nil in a salvage, and in the backups of releases up to 482090b.
	Cut *cut.Cut `json:"cut,omitempty"`
	// IsSalvage is set if the rows were read without a quorum, or from an unfinished restore.
	IsSalvage bool  `json:"is_salvage,omitempty"`
	KeyCount  int64 `json:"key_count"`
	ByteCount int64 `json:"byte_count"`
	// Files cover every slot, in ascending order.
	Files []backupFile `json:"files"`
	// ChangeByteCount is set if the backup has a change log, of which that many bytes were durable. It is raised when the
	// log first covers a time, and when it ends. A manifest of version 4 lacks it.
	ChangeByteCount *int64 `json:"change_byte_count,omitempty"`
	// Checksum is the SHA-256 of the compact JSON of the other fields.
	Checksum string `json:"sha256,omitempty"`
	// Coverage is that of the backup's change log, and Until the time to which that was applied. Both are zero without one.
	Coverage changelog.Coverage `json:"-"`
	Until    time.Time          `json:"-"`
}

type backupFile struct {
	part
	ByteCount int64  `json:"byte_count"`
	Checksum  string `json:"sha256"`
}

func getPartPath(directory string, firstSlot uint16) string {
	return filepath.Join(directory, fmt.Sprintf("slots-%05d.rows.zst", firstSlot))
}

func computeChecksum(input io.Reader) (checksum string, byteCount int64, err error) {
	digest := sha256.New()
	byteCount, err = io.Copy(digest, input)
	return hex.EncodeToString(digest.Sum(nil)), byteCount, err
}

func (m Manifest) computeChecksum() (string, error) {
	m.Checksum = ""
	encoded, err := json.Marshal(m)
	if err != nil {
		return "", err
	}
	checksum, _, err := computeChecksum(bytes.NewReader(encoded))
	return checksum, err
}

// computeID identifies the backup while its change log grows.
func (m Manifest) computeID() (string, error) {
	m.ChangeByteCount, m.ClusterVersion = nil, 0
	return m.computeChecksum()
}

func (m *Manifest) writeJSON(output io.Writer) (err error) {
	if m.Checksum, err = m.computeChecksum(); err != nil {
		return err
	}
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	return encoder.Encode(m)
}

func readManifest(directory string) (*Manifest, error) {
	if _, err := os.Stat(directory); err != nil {
		return nil, err
	}
	path := filepath.Join(directory, manifestName)
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s has no %s, so it is not a backup or the backup did not finish", directory, manifestName)
	} else if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	var m Manifest
	err = json.NewDecoder(decodeText(file)).Decode(&m)
	if m.Version != 0 && (m.Version < oldestBackupVersion || m.Version > backupVersion) {
		return nil, fmt.Errorf("%w: %s has version %d; this binary reads versions %d to %d", diskfile.ErrVersion, path, m.Version, oldestBackupVersion, backupVersion)
	}
	if err == nil {
		err = m.validateFields()
	}
	if err != nil {
		return nil, fmt.Errorf("%s is damaged: %w", path, err)
	}
	return &m, nil
}

func (m *Manifest) validateFields() error {
	if checksum, err := m.computeChecksum(); err != nil || checksum != m.Checksum {
		return errors.New("its checksum does not match its content")
	}
	nextSlot := uint16(0)
	for _, file := range m.Files {
		if file.FirstSlot != nextSlot {
			break
		}
		nextSlot = file.LastSlot + 1
	}
	if nextSlot != slotmap.SlotCount {
		return fmt.Errorf("no file has slot %d", nextSlot)
	}
	return nil
}
