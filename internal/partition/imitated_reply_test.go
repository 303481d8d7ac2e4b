package partition

import (
	"testing"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/operation"
)

func TestScriptReplyIsNoRefusal(t *testing.T) {
	var actual operation.Reply
	started := &startedOperation{done: func(reply operation.Reply) { actual = reply }}
	newUnstartedPartition(t).finishOperation(started, replica.Result{Reply: []byte(command.ReplyRefundBacklog)})
	if actual.Outcome != replica.OutcomeExecuted || string(actual.Data) != command.ReplyRefundBacklog {
		t.Errorf("the reply is %q with outcome %v, expected the script's own", actual.Data, actual.Outcome)
	}
}
