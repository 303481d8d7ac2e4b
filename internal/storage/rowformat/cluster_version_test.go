package rowformat

import (
	"testing"

	"github.com/vurelia/onetrip/internal/platform/formats"
)

func TestClusterVersionBoundsRowFormats(t *testing.T) {
	for kind, highestVersion := range map[byte]uint8{
		RowRecord: absoluteCollectionRecordVersion, RowToken: scopedTokenVersion, RowCompactToken: scopedTokenVersion,
		RowGarbage: rowVersion, RowHorizon: lastExpiryVersion,
	} {
		for formatVersion := uint8(rowVersion); formatVersion <= highestVersion+1; formatVersion++ {
			row := Row{StorageKey: []byte{kind}, Value: []byte{formatVersion<<4 | 0xf}}
			if err := row.CheckClusterVersion(formats.MaxCluster); (err != nil) != (formatVersion > highestVersion) {
				t.Errorf("version %d of row kind %d gave %v, expected an error only above %d", formatVersion, kind, err, highestVersion)
			}
		}
	}
}

func TestScopedTokenNeedsClusterVersion2(t *testing.T) {
	for _, kind := range []byte{RowToken, RowCompactToken} {
		for _, formatVersion := range []uint8{ownedTokenVersion, scopedTokenVersion} {
			row := Row{StorageKey: []byte{kind}, Value: []byte{formatVersion<<4 | 0xf}}
			if err := row.CheckClusterVersion(1); (err != nil) != (formatVersion == scopedTokenVersion) {
				t.Errorf("version %d of row kind %d gave %v, expected an error only above %d", formatVersion, kind, err, ownedTokenVersion)
			}
		}
	}
}
