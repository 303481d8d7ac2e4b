package router

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/operation"
)

const (
	chainLength = maxChainLength + 1
	chainRead   = "EXISTS b d"
)

// submitMergedChain submits chainLength reads and a write behind them. The last two sent operations are the pieces of the merged read.
func submitMergedChain(t *testing.T) *slotScript {
	s := newSlotScript(t)
	s.submitLines(slices.Repeat([]string{chainRead}, chainLength-1)...)
	s.submitLines("EXISTS d b", "SET d 1")
	s.expectSent(append(slices.Repeat([]string{"0:b?", "1:d?"}, chainLength), "[0:b]", "[1:d]")...)
	for _, watch := range s.sent[:firstMergedPiece] {
		watch.done(replyOK)
	}
	return s
}

const firstMergedPiece = 2 * chainLength

func (s *slotScript) answerMergedRead(reply string) {
	s.answerSent(firstMergedPiece, reply)
	s.answerSent(firstMergedPiece+1, reply)
}

func formatChainReply() string {
	return fmt.Sprintf("*%d\r\n%s:1\r\n", chainLength, strings.Repeat(":2\r\n", chainLength-1))
}

func listSeparateTransactions(later ...string) []string {
	return append(slices.Repeat([]string{"[0:b]", "[1:d]"}, chainLength), later...)
}

func TestChangedChainIsRepeatedAsOneTransaction(t *testing.T) {
	s := newSlotScript(t)
	s.submitLines(append(slices.Repeat([]string{chainRead}, chainLength-1), "EXISTS d b")...)
	s.expectSent(slices.Repeat([]string{"0:b?", "1:d?"}, chainLength)...)
	s.sent[0].done(operation.ReplyChanged)
	s.expectSent("[0:b]", "[1:d]")
	for _, watch := range s.sent[1:firstMergedPiece] {
		watch.done(operation.ReplyChanged)
	}
	s.expectSent()
	s.answerMergedRead(formatChainReply())
	s.expectReply("EXISTS d b", ":1")
	s.expectIdle()
}

func TestWriteWaitsForAReadBehindALongChainOfTransactions(t *testing.T) {
	s := newSlotScript(t)
	for range maxChainLength {
		s.submitLines(chainRead, "SET d 1")
	}
	s.runDeferredSteps()
	s.submissions = nil
	s.submitLines(chainRead, "SET d 2")
	s.expectSent("0:b?", "1:d?", "[0:b]", "[1:d]")
}

func TestWriteWaitsForTheRepliesOfALongChain(t *testing.T) {
	s := submitMergedChain(t)
	s.expectSent()
	s.answerMergedRead(formatChainReply())
	s.expectSent("1:d=1")
	s.answerSent(len(s.sent)-1, "+OK\r\n")
	s.expectReply(chainRead, ":2")
	s.expectReply("EXISTS d b", ":1")
	s.expectIdle()
}

func TestOperationBehindADeferredWriteStartsTheChainInOrder(t *testing.T) {
	s := submitMergedChain(t)
	s.submitLines("GET d")
	s.expectSent(listSeparateTransactions("1:d=1", "1:d")...)
}

func TestReplyToAMergedReadIsIgnoredOnceItsMembersAreRepeated(t *testing.T) {
	s := submitMergedChain(t)
	s.submitLines("GET d")
	s.answerMergedRead(formatChainReply())
	if s.runDeferredSteps(); len(s.completions) > 0 {
		t.Errorf("%d replies are due; expected none", len(s.completions))
	}
}

func TestMergedReadBeyondALimitIsRepeatedOneByOne(t *testing.T) {
	s := submitMergedChain(t)
	s.answerMergedRead(string(replyTooLarge))
	s.expectSent(listSeparateTransactions("1:d=1")...)
}

func TestRefusalOfAMergedReadReachesEachMember(t *testing.T) {
	s := submitMergedChain(t)
	s.sent[firstMergedPiece].done(operation.ReplyOverloaded)
	s.expectSent("1:d=1")
	s.expectReply(chainRead, "-OVERLOADED")
	s.expectReply("EXISTS d b", "-OVERLOADED")
}

func TestChangedReadWaitsForAnEarlierMergedRead(t *testing.T) {
	s := submitMergedChain(t)
	s.submitLines("EXISTS b a")
	s.expectSent("0:b?", "1:a?")
	s.sent[len(s.sent)-1].done(operation.ReplyChanged)
	s.expectSent()
	s.answerMergedRead(formatChainReply())
	s.expectSent("[0:b]", "[1:a]", "1:d=1")
}

func TestMergedReadIsNotAcceptedForAMemberBehindAnUnknownWrite(t *testing.T) {
	s := submitMergedChain(t)
	s.blockSessionKeys(operation.Session{Number: 1}, []order.KeyHash{order.HashKey([]byte("b"))}, chainLength-1)
	s.pruneUnknownWrites()
	s.answerMergedRead(formatChainReply())
	s.expectReply(chainRead, string(operation.ReplyBehindUnknown.Data))
}

func TestDeferredWriteIsRefusedOnceItIsTooLateToStart(t *testing.T) {
	s := submitMergedChain(t)
	s.now += operation.RequestTimeout - operation.MinExecutionTime
	s.answerMergedRead(formatChainReply())
	s.expectSent()
	s.expectReply("SET d 1", "-OVERLOADED")
	s.expectIdle()
}

func TestReadBehindAHeldOperationExtendsAChain(t *testing.T) {
	s := newSlotScript(t)
	s.submitLines("SET a 1")
	s.submitLines(slices.Repeat([]string{chainRead}, chainLength)...)
	s.runDeferredSteps()
	s.sent, s.submissions = s.submissions, nil
	s.mergeTable(moveKey("a", 0))
	s.submitLines("EXISTS d a")
	s.expectSent()
	s.refuseAsMoved(0)
	s.expectSent("0:a=1", "[0:ba]", "[1:d]")
}

func TestChainThatIsHeldFromItsFirstReadIsMerged(t *testing.T) {
	s := newSlotScript(t)
	s.submitLines("SET a 1")
	s.expectSent("1:a=1")
	s.mergeTable(moveKey("a", 0))
	s.submitLines(slices.Repeat([]string{"EXISTS a d"}, maxChainLength)...)
	s.submitLines("EXISTS d b", "SET d 2")
	s.submitLines(slices.Repeat([]string{"EXISTS b a"}, chainLength)...)
	s.submitLines("SET a 3")
	s.expectSent()
	s.refuseAsMoved(0)
	s.expectSent(slices.Concat([]string{"0:a=1"}, slices.Repeat([]string{"[0:a]", "[1:d]"}, maxChainLength), []string{"[0:b]", "[1:d]"})...)
	answerRange := func(first, end int, reply string) {
		for index := first; index < end; index++ {
			s.answerSent(index, reply)
		}
	}
	answerRange(1, len(s.sent)-2, ":1\r\n")
	s.expectSent()
	answerRange(len(s.sent)-2, len(s.sent), "*1\r\n:0\r\n")
	s.expectSent("1:d=2", "0:ba")
	s.answerSent(len(s.sent)-2, "+OK\r\n")
	s.answerSent(len(s.sent)-1, formatChainReply())
	s.expectSent("0:a=3")
	s.answerSent(len(s.sent)-1, "+OK\r\n")
	s.expectReply("EXISTS d b", ":0")
	s.expectReply("EXISTS b a", ":1")
	s.expectIdle()
}

// A search of the whole chain allocates in proportion to its length. One for each changed read would stall the router.
func TestChangedReadsBehindAMergedReadAllocateLinearMemory(t *testing.T) {
	const readCount, maxBytesPerRead = 2000, 4096
	s := submitMergedChain(t)
	firstWatch := len(s.sent)
	s.submitLines(slices.Repeat([]string{"EXISTS b a"}, readCount)...)
	s.expectSent(slices.Repeat([]string{"0:b?", "1:a?"}, readCount)...)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for _, watch := range slices.Backward(s.sent[firstWatch:]) {
		watch.done(operation.ReplyChanged)
	}
	s.expectSent()
	runtime.ReadMemStats(&after)
	if bytesPerRead := (after.TotalAlloc - before.TotalAlloc) / readCount; bytesPerRead > maxBytesPerRead {
		t.Errorf("each changed read allocates %d bytes; expected at most %d", bytesPerRead, maxBytesPerRead)
	}
}

func TestLatePieceOfAMergedReadRefusesNoMovedWriteBehindIt(t *testing.T) {
	s := submitMergedChain(t)
	s.submitLines("EXISTS b a", "SET a 1", "EXISTS b")
	s.answerMergedRead(formatChainReply())
	s.runDeferredSteps()
	s.sent, s.submissions = s.submissions, nil
	for _, sent := range s.sent {
		if sent.operation.Watch != 0 {
			sent.done(replyOK)
		}
	}
	findPiece := func(partition placement.PartitionID) int {
		return slices.IndexFunc(s.sent, func(sent submission) bool {
			return sent.operation.Participation != nil && sent.operation.Partition == partition
		})
	}
	const reply = "*2\r\n:2\r\n:1\r\n"
	s.answerSent(findPiece(0), reply)
	s.expectSent("1:a=1")
	s.refuseAsMoved(len(s.sent) - 1)
	s.answerSent(findPiece(1), reply)
	s.expectSent("0:a=1")
}
