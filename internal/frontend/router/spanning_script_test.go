package router

import (
	"slices"
	"testing"
)

const scriptInChainSlot = "EVAL return 1 {d}x 1"

func TestScriptRepeatsOnlyTheReadsInItsSlots(t *testing.T) {
	for _, unrelated := range []struct{ line, sent string }{{"EVAL return 1 a 1", "1:a=1"}, {"EVAL_RO return 1 a 1", "1:a"}} {
		s := newSlotScript(t)
		s.submitLines("EXISTS b d", unrelated.line)
		s.expectSent("0:b?", "1:d?", unrelated.sent)
		s.submitLines("EXISTS {b}2 {d}2", "EXISTS {b}3 {a}3", scriptInChainSlot)
		s.expectSent("0:{b}2?", "1:{d}2?", "0:{b}3?", "1:{a}3?", "[0:b]", "[1:d]", "[0:{b}2]", "[1:{d}2]", "1:{d}x=1")
	}
}

// submitChainAndScript is submitMergedChain with a script that shares a slot with the reads, but no key.
func submitChainAndScript(t *testing.T) *slotScript {
	s := newSlotScript(t)
	s.submitLines(slices.Repeat([]string{chainRead}, chainLength)...)
	s.submitLines(scriptInChainSlot)
	s.expectSent(append(slices.Repeat([]string{"0:b?", "1:d?"}, chainLength), "[0:b]", "[1:d]")...)
	for _, watch := range s.sent[:firstMergedPiece] {
		watch.done(replyOK)
	}
	return s
}

func TestScriptWaitsForTheRepliesOfALongChainInItsSlot(t *testing.T) {
	s := submitChainAndScript(t)
	s.submitLines("SET a 1")
	s.expectSent("1:a=1")
	s.answerMergedRead(formatChainReply())
	s.expectSent("1:{d}x=1")
	for index := firstMergedPiece + 2; index < len(s.sent); index++ {
		s.answerSent(index, "+OK\r\n")
	}
	if s.expectIdle(); len(s.slotReadIndexes) > 0 {
		t.Errorf("%d sessions have a slotReadIndex; expected none", len(s.slotReadIndexes))
	}
}

func TestOperationInTheSlotOfADeferredScriptFollowsIt(t *testing.T) {
	for line, sent := range map[string]string{"GET {d}y": "1:{d}y", "SET {d}y 2": "1:{d}y=2", "EVAL return 1 {d}y 3": "1:{d}y=3"} {
		s := submitChainAndScript(t)
		s.submitLines(line)
		s.expectSent(listSeparateTransactions("1:{d}x=1", sent)...)
	}
}
