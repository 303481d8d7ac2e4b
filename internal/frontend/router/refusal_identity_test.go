package router

import (
	"testing"

	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/operation"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/platform/formats"
)

func TestOnlyOutcomeMakesForwardedReplyRefusal(t *testing.T) {
	for _, refusal := range []operation.Reply{operation.ReplyNoQuorum, operation.ReplyOverloaded, operation.ReplyRestoring, operation.ReplyUnknown} {
		for _, outcome := range []replica.Outcome{refusal.Outcome, replica.OutcomeExecuted} {
			var c core
			encoder := codec.NewEncoder(nil)
			serializeHeader(encoder, formats.MaxCluster, &header{entryCount: 1})
			serializeEntry(encoder, &entry{isReply: true, reply: operation.Reply{Outcome: outcome, Data: refusal.Data}})
			_, entries, err := decodeMessage(encoder.GetBytes(), nil)
			if err != nil {
				t.Fatal(err)
			}
			c.sendReply(requester{}, entries[0].reply)
			if isRefusal := operation.IsRefusalReply(c.completions[0].reply); isRefusal != (outcome == refusal.Outcome) {
				t.Errorf("IsRefusalReply is %t for %q with the outcome %v", isRefusal, refusal.Data, outcome)
			}
		}
	}
}
