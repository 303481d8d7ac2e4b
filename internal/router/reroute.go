package router

import "github.com/vurelia/onetrip/internal/replica"

// A replica that stops serving returns the requests of which no proposal can take effect. The node that they started at
// waits until nothing else of their flow is outstanding, and then sends them to a replica that serves; see requeueRequests.

// NewReturnedReply returns the reply of a Local to an operation that had no effect, and that another replica may run.
// The client gets refusal if none does.
func NewReturnedReply(refusal Reply) Reply { return Reply{replica.OutcomeReturned, refusal.Data} }

func (c *core) receiveReturnedRequest(r *request, reply Reply) {
	r.flow.removeFromRoute(r)
	r.state, r.refusalData = stateReturned, string(reply.Data)
	r.flow.returnedCount++
	c.advanceFlow(r.flow)
}

func (r *request) wasReturned() bool { return r.refusalData != "" }

// getReturnRefusal returns the reply to a returned request that cannot run elsewhere.
func (r *request) getReturnRefusal() Reply {
	return Reply{replica.OutcomeNoQuorum, []byte(r.refusalData)}
}
