package router

import "testing"

func TestAnsweredTransactionBlocksNoKey(t *testing.T) {
	for _, isLostFirst := range []bool{true, false} {
		s := newSlotScript(t)
		s.submitLines("MSET a 1 b 1")
		s.expectSent("[0:b=1]", "[1:a=1]")
		losePiece := func() {
			f := s.flows[flowKey{Session{Number: 1}, 1}]
			s.recoverFlow(f, f.first.number+1)
			s.expectSent()
		}
		if isLostFirst {
			losePiece()
		}
		s.sent[0].done(replyOK)
		s.expectReply("MSET a 1 b 1", "+OK")
		if !isLostFirst {
			losePiece()
		}
		s.submitLines("SET a 2")
		s.expectSent("1:a=2")
	}
}
