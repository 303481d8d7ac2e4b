package command

import (
	"slices"
	"testing"

	"github.com/vurelia/onetrip/internal/platform/formats"
)

func TestEachClusterVersionHasItsPayloadRules(t *testing.T) {
	reserved := []uint8{0, payloadVersion, fingerprintPayloadVersion, tablePayloadVersion, piecePayloadVersion, multiSlotPayloadVersion, escapePayloadVersion}
	for clusterVersion := formats.FirstCluster; clusterVersion <= formats.MaxCluster; clusterVersion++ {
		formatVersion := formats.Payload.SelectVersion(clusterVersion)
		if actual := rulesByVersion[formatVersion].clusterVersion; actual != clusterVersion || slices.Contains(reserved, formatVersion) {
			t.Errorf("payload version %d has the rules of cluster version %d; expected those of %d, and none of the versions %v", formatVersion, actual, clusterVersion, reserved)
		}
	}
}
