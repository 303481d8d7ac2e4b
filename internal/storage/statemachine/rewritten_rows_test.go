package statemachine

import (
	"bytes"
	"testing"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// rewritingLink rewrites rewriteFactor bytes of a few long rows for each byte that it carries.
type rewritingLink struct {
	source       *changingSource
	pendingBytes int
	stream       bytes.Buffer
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
	return l.stream.Write(data)
}

// Each rewrite changes two bits of a row, so the log of these writes would fit the link many times.
func TestTransferEndsBesideSmallChangesOfLongRows(t *testing.T) {
	testutil.SkipIfShort(t)
	link := rewritingLink{source: newChangingSource(t, largeLimits)}
	link.rewriteRows()
	testutil.RequireNoError(t, writeSnapshot(link.source.takeSnapshotWithChanges(t), &link))

	target := newChangingSource(t, largeLimits)
	staged, err := target.ReceiveSnapshot(&link.stream, nil)
	testutil.RequireNoError(t, err)
	installed, err := target.Install(staged)
	testutil.RequireNoError(t, err)
	reference := rewritingLink{source: newChangingSource(t, largeLimits)}
	for getPosition(reference.source.index).IsBefore(installed.Position) {
		reference.rewriteRows()
	}
	if actual, expected := computeMachineDigest(target.Machine), computeMachineDigest(reference.source.Machine); actual != expected || reference.source.index < 2 {
		t.Errorf("the digest at checkpoint %d is %x; expected %x, after the first checkpoint", reference.source.index, actual, expected)
	}
}
