package router

import (
	"testing"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

func TestReadIsRepeatedOnlyIfATombstoneExpiresAKeyOfAnotherPart(t *testing.T) {
	for deadline, isRepeated := range map[order.Milliseconds]bool{0: false, 99: true, 100: true, 101: false} {
		replies := [][]byte{
			command.AddExpiryBounds([]byte(":0\r\n"), command.ExpiryBounds{LatestTombstone: 100, EarliestDeadline: 200}),
			command.AddExpiryBounds([]byte(":1\r\n"), command.ExpiryBounds{EarliestDeadline: deadline}),
		}
		for firstIndex := range replies {
			s := newSlotScript(t)
			s.submitLines("EXISTS a b")
			s.answerWatches("0:b?", "1:a?")
			s.expectSent("0:b", "1:a")
			s.answerSent(2, string(replies[firstIndex]))
			s.answerSent(3, string(replies[1-firstIndex]))
			expected := ":1\r\n"
			if isRepeated {
				expected = ":0\r\n"
				s.expectSent("[0:b]", "[1:a]")
				s.answerSent(4, expected)
				s.answerSent(5, expected)
			}
			s.expectSent()
			s.expectReply("EXISTS a b", expected)
			s.expectIdle()
		}
	}
}

func TestPartsRequestExpiryBounds(t *testing.T) {
	s := newSlotScript(t)
	s.submitLines("EXISTS a b")
	if s.expectSent("0:b?", "1:a?"); s.sent[0].operation.Watch&command.WatchWithExpiryBounds == 0 {
		t.Error("the watch lacks WatchWithExpiryBounds")
	}
}
