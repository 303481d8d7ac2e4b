package statemachine

import (
	"bytes"
	"errors"
	"testing"

	"github.com/vurelia/onetrip/internal/storage/feed"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestInstallEndsFeedReaders(t *testing.T) {
	m := newChangingSource(t, largeLimits)
	reader := m.AddFeedReader()
	stream, _ := history{{key: "a"}}.exportState(t, 1)
	staged, err := m.ReceiveSnapshot(bytes.NewReader(stream), nil)
	testutil.RequireNoError(t, err)
	installed, err := m.Install(staged)
	testutil.RequireNoError(t, err)
	m.Checkpoint(installed.Position, nil)
	if _, _, err := reader.TakeFrames(t.Context(), nil); !errors.Is(err, feed.ErrSnapshot) {
		t.Fatalf("TakeFrames returned %v, expected ErrSnapshot", err)
	}
}
