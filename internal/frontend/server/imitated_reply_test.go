package server

import (
	"bytes"
	"testing"

	"github.com/vurelia/onetrip/internal/operation"
)

func TestScriptReplyIsNoUnknownOutcome(t *testing.T) {
	imitated, actual := &request{reply: bytes.Clone(operation.ReplyUnknown.Data)}, &request{reply: operation.ReplyUnknown.Data}
	if imitated.countUnknownWrites() != 0 || actual.countUnknownWrites() != 1 {
		t.Errorf("the counts are %d and %d, expected 0 and 1", imitated.countUnknownWrites(), actual.countUnknownWrites())
	}
}
