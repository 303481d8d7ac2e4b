package router

import (
	"bytes"
	"testing"

	"github.com/vurelia/onetrip/internal/consensus/replica"
)

func TestOnlyOutcomeMakesForwardedReplyRefusal(t *testing.T) {
	for _, refusal := range []Reply{ReplyNoQuorum, ReplyOverloaded, ReplyRestoring, ReplyUnknown} {
		for _, outcome := range []replica.Outcome{refusal.Outcome, replica.OutcomeExecuted} {
			var c core
			c.sendReply(requester{}, Reply{Outcome: outcome, Data: bytes.Clone(refusal.Data)})
			if isRefusal := IsRefusalReply(c.completions[0].reply); isRefusal != (outcome == refusal.Outcome) {
				t.Errorf("IsRefusalReply is %t for %q with the outcome %v", isRefusal, refusal.Data, outcome)
			}
		}
	}
}
