package router

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func (o *outstandingRequests) listRequests() []*request {
	return slices.DeleteFunc(slices.Clone(o.requests), func(r *request) bool { return r == nil })
}

func TestOutstandingRequestsMatchAMap(t *testing.T) {
	random, expected := rand.New(rand.NewPCG(1, 2)), map[requestNumber]*request{}
	var outstanding outstandingRequests
	var nextNumber requestNumber
	for step := range 2000 {
		if listed := outstanding.listRequests(); len(listed) > 0 && random.IntN(2) == 0 {
			removed := listed[random.IntN(len(listed))]
			outstanding.removeRequest(removed)
			delete(expected, removed.number)
		} else {
			expected[nextNumber] = &request{number: nextNumber}
			outstanding.addRequest(expected[nextNumber])
			nextNumber++
		}
		for number := range nextNumber + 2 {
			if found := outstanding.findRequest(number); found != expected[number] || outstanding.isEmpty() != (len(expected) == 0) {
				t.Fatalf("at step %d, request %d is %p and isEmpty is %t; expected %p among %d requests", step, number, found, outstanding.isEmpty(), expected[number], len(expected))
			}
		}
	}
}
