//go:build linux

package nodesim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/backup"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func (p procedure) exportAllKeys() string {
	p.t.Helper()
	var output strings.Builder
	_, err := backup.Export(p.t.Context(), getBackupOptions(p.Sites[0][0]), nil, &output)
	testutil.RequireNoError(p.t, err)
	return output.String()
}

func TestExportAfterAcceptedStepOmitsRefundOfEndedCounter(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		m := p.Sites[0][0]
		p.requireFirstReply(m, "OK", "SET", "{s}stock", 8, "PXAT", time.Now().Add(time.Hour).UnixMilli())
		p.requireFirstReply(m, "OK", "SET", "{s}hold", "held", "EX", stepHoldDuration.Seconds())
		p.requireFirstReply(m, "OK", "ONEXPIRE", "{s}hold", "{s}stock", 2)
		stepClocks(clockStep, slices.Concat(p.Sites...)...)
		p.acceptTime(clockStep)
		time.Sleep(stepSettlingDuration)
		if lines := p.exportAllKeys(); !strings.Contains(lines, "{s}hold") || strings.Contains(lines, "{s}stock") {
			t.Errorf("the export is %s; expected {s}hold without a refund, and no {s}stock", lines)
		}
	})
}

func TestExportDuringPendingStepHasKeyWithAbsoluteDeadline(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		m := p.Sites[0][0]
		p.requireFirstReply(m, "OK", "SET", "seat", "held", "PXAT", time.Now().Add(time.Hour).UnixMilli())
		stepClocks(clockStep, slices.Concat(p.Sites...)...)
		if lines := p.exportAllKeys(); !strings.Contains(lines, `"seat"`) {
			t.Errorf("the export is %s; expected the key seat", lines)
		}
		p.requireFirstReply(m, "held", "GET", "seat")
	})
}
