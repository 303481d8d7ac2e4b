package server

import (
	"bytes"
	"testing"

	"github.com/vurelia/onetrip/internal/frontend/router"
)

func TestScriptReplyIsNoUnknownOutcome(t *testing.T) {
	imitated, actual := &request{reply: bytes.Clone(router.ReplyUnknown.Data)}, &request{reply: router.ReplyUnknown.Data}
	if imitated.countUnknownWrites() != 0 || actual.countUnknownWrites() != 1 {
		t.Errorf("the counts are %d and %d, expected 0 and 1", imitated.countUnknownWrites(), actual.countUnknownWrites())
	}
}
