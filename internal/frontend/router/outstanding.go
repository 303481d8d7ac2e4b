package router

import "fmt"

// outstandingRequests has the unanswered requests of a link by number. Unlike a map, it keeps the requests of one
// message in adjacent memory. The zero value is empty.
//
// Invariant: requests is empty, or starts with a request whose number is firstNumber.
type outstandingRequests struct {
	firstNumber requestNumber
	requests    []*request // nil for an answered request
}

func (o *outstandingRequests) isEmpty() bool { return len(o.requests) == 0 }

// addRequest takes requests in the order of their numbers, without gaps.
func (o *outstandingRequests) addRequest(r *request) {
	if o.isEmpty() {
		o.firstNumber = r.number
	} else if expected := o.firstNumber + requestNumber(len(o.requests)); r.number != expected {
		panic(fmt.Sprintf("request number is %d; expected %d", r.number, expected))
	}
	o.requests = append(o.requests, r)
}

// findRequest returns nil unless the request with number is outstanding.
func (o *outstandingRequests) findRequest(number requestNumber) *request {
	if index := number - o.firstNumber; index < requestNumber(len(o.requests)) {
		return o.requests[index]
	}
	return nil
}

func (o *outstandingRequests) removeRequest(r *request) {
	o.requests[r.number-o.firstNumber] = nil
	for !o.isEmpty() && o.requests[0] == nil {
		o.firstNumber, o.requests = o.firstNumber+1, o.requests[1:]
	}
}
