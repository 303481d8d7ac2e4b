package statemachine

import (
	"testing"

	"github.com/vurelia/onetrip/internal/testing/knownissue"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// rewritingLink rewrites rewriteFactor bytes of a few long rows for each byte that it carries.
type rewritingLink struct {
	source       *changingSource
	pendingBytes int
}

const (
	rewriteFactor                        = 5
	rewrittenRowCount, rewrittenRowBytes = 32, 64 << 10
)

func (l *rewritingLink) rewriteRows() {
	s := l.source
	s.index++
	state := s.beginExecution(getPosition(s.index))
	for index := range byte(rewrittenRowCount) {
		value := make([]byte, rewrittenRowBytes)
		value[s.index%rewrittenRowBytes] = 1
		state.Set([]byte{'k', index}, value)
	}
	s.Checkpoint(getPosition(s.index), formatMetadata(s.index))
	s.waitUntilApplied()
}

func (l *rewritingLink) Write(data []byte) (int, error) {
	for l.pendingBytes += rewriteFactor * len(data); l.pendingBytes >= rewrittenRowCount*rewrittenRowBytes; l.pendingBytes -= rewrittenRowCount * rewrittenRowBytes {
		l.rewriteRows()
	}
	return len(data), nil
}

// Each rewrite changes two bits of a row, so the log of these writes would fit the link many times.
func TestTransferEndsBesideSmallChangesOfLongRows(t *testing.T) {
	testutil.SkipIfShort(t)
	link := rewritingLink{source: newChangingSource(t, largeLimits)}
	link.rewriteRows()
	knownissue.ExpectFailure(t, func() error { return writeSnapshot(link.source.takeSnapshotWithChanges(t), &link) })
}
