package router

import (
	"fmt"
	"testing"

	"github.com/vurelia/onetrip/internal/operation"
	"github.com/vurelia/onetrip/internal/testing/knownissue"
)

// The parts of the MGET start after its watches, and so after the reply to the first piece.
func TestReadBehindUnknownPieceRunsOnceTheTransactionIsAnswered(t *testing.T) {
	s := newSlotScript(t)
	s.submitLines("MSET a 1 b 1", "MGET a b")
	s.expectSent("[0:b=1]", "0:b?", "[1:a=1]", "1:a?")
	s.sent[0].done(operation.ReplyUnknown)
	for _, sent := range s.sent[1:] {
		sent.done(replyOK)
	}
	s.runDeferredSteps()
	s.expectReply("MSET a 1 b 1", string(replyOK.Data))
	knownissue.ExpectFailure(t, func() error {
		if reply := s.replies["MGET a b"]; reply == string(operation.ReplyBehindUnknown.Data) {
			return fmt.Errorf("the MGET has the reply %q, although the MSET has a result", reply)
		}
		return nil
	})
}
