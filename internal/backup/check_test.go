package backup

import (
	"bytes"
	"errors"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/vurelia/onetrip/internal/backup/rowstream"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestRowOfUnknownVersionIsNotReportedAsDamage(t *testing.T) {
	row, err := rowformat.EncodeKey(rowformat.Key{Name: []byte("seat"), Value: []byte("sold")})
	testutil.RequireNoError(t, err)
	row.Value[0] |= 15 << 4
	var content bytes.Buffer
	compressor, err := zstd.NewWriter(&content)
	testutil.RequireNoError(t, err)
	var listed backupFile
	listed.LastSlot = slotmap.SlotCount - 1
	writer := rowstream.NewWriter(compressor, listed.Header)
	testutil.RequireNoError(t, errors.Join(writer.WriteRow(row), writer.Close(), compressor.Close()))
	listed.Checksum, listed.ByteCount, err = computeChecksum(bytes.NewReader(content.Bytes()))
	testutil.RequireNoError(t, err)
	stored := storedBackup{Manifest: &Manifest{Files: []backupFile{listed}}, directory: t.TempDir()}
	testutil.RequireNoError(t, os.WriteFile(getPartPath(stored.directory, 0), content.Bytes(), 0o600))

	err = stored.checkFiles(t.Context(), io.Discard)
	testutil.RequireError(t, err, "format version 15; this binary reads version")
	if strings.Contains(err.Error(), "damaged") {
		t.Errorf("the error %q reports damage", err)
	}
}
