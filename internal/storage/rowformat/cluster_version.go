package rowformat

import (
	"fmt"

	"github.com/vurelia/onetrip/internal/platform/formats"
)

// rowFormats has no entry for pages, whose format follows from the version of their record.
var rowFormats = map[byte]*formats.Format{
	RowRecord: formats.RecordRow, RowToken: formats.TokenRow, RowCompactToken: formats.TokenRow,
	RowGarbage: formats.GarbageRow, RowHorizon: formats.HorizonRow,
}

// CheckClusterVersion returns an error if the row has a later format than clusterVersion writes.
func (r Row) CheckClusterVersion(clusterVersion formats.Cluster) error {
	if len(r.StorageKey) == 0 || len(r.Value) == 0 {
		return nil
	}
	if format, formatVersion := rowFormats[r.StorageKey[0]], r.Value[0]>>4; format != nil && formatVersion > format.SelectVersion(clusterVersion) {
		return fmt.Errorf("a row has format version %d, which cluster version %d lacks; upgrade every node, and run 'onetrip upgrade finalize'", formatVersion, clusterVersion)
	}
	return nil
}
