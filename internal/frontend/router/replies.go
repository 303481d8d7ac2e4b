package router

import (
	"sync"

	"github.com/vurelia/onetrip/internal/operation"
	"github.com/vurelia/onetrip/internal/platform/cacheline"
	"github.com/vurelia/onetrip/internal/platform/fiber"
)

// replyBatchSize bounds the replies that are delivered under one lock.
const replyBatchSize = 16

type localReply struct {
	request *request
	reply   operation.Reply
}

// replyQueue passes the replies of local replicas, in order, to a fiber. So a partition's loop, which bounds the
// throughput, neither delivers them nor waits for the router's lock.
type replyQueue struct {
	fiber *fiber.Fiber
	// The router's lock guards these two. The first deliveredCount replies of taken are delivered.
	taken          []localReply
	deliveredCount int

	mutex  sync.Mutex
	queued []localReply
}

func (r *Router) newLocalCallback(pending *request) func(reply operation.Reply) {
	queue := &r.replies
	return func(reply operation.Reply) {
		queue.mutex.Lock()
		queue.queued = append(queue.queued, localReply{pending, reply})
		isFirst := len(queue.queued) == 1
		queue.mutex.Unlock()
		if isFirst {
			queue.fiber.Resume()
		}
	}
}

// deliverLocalReplies is the function of replies.fiber.
func (r *Router) deliverLocalReplies() {
	queue, c := &r.replies, r.lockCore()
	for queue.takeReplies(); queue.deliverBatch(c); r.lockCore() {
		r.unlockCore()
	}
	r.unlockCore()
	queue.fiber.RestartAtResume()
}

// runTick first delivers the queued replies if one of them may be for a request that the tick would answer with ReplyUnknown.
// On starved processors, replies.fiber can be seconds behind.
func (r *Router) runTick() {
	queue, c := &r.replies, r.lockCore()
	if c.mayExpireLocalRequest() {
		for queue.takeReplies(); len(queue.taken) > 0; {
			queue.deliverBatch(c)
		}
		c.runDeferredSteps()
	}
	c.runTick()
	r.unlockCore()
}

func (c *core) mayExpireLocalRequest() bool {
	for _, f := range c.flows {
		if f.route.link == nil && c.now >= f.minDeadline {
			return true
		}
	}
	return false
}

// takeReplies moves the queued replies to the end of taken. It needs the router's lock.
func (q *replyQueue) takeReplies() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.taken) == 0 {
		q.taken, q.queued = q.queued, q.taken
		return
	}
	q.taken, q.queued = append(q.taken, q.queued...), nil
}

// deliverBatch passes the next batch of taken to c, and reports whether further replies are taken. It needs the router's lock.
func (q *replyQueue) deliverBatch(c *core) (hasMore bool) {
	remaining := q.taken[q.deliveredCount:]
	batch := remaining[:min(len(remaining), replyBatchSize)]
	for index := range min(len(remaining), 2*replyBatchSize) {
		cacheline.Prefetch(remaining[index].request)
		cacheline.Prefetch(&remaining[index].request.isHeldByLocal)
	}
	for index := range batch {
		cacheline.Prefetch(batch[index].request.flow)
		cacheline.Prefetch(batch[index].request.next)
	}
	for _, received := range batch {
		c.receiveLocalReply(received.request, received.reply)
	}
	clear(batch)
	if q.deliveredCount += len(batch); q.deliveredCount == len(q.taken) {
		q.taken, q.deliveredCount = q.taken[:0], 0
	}
	return len(q.taken) > 0
}
