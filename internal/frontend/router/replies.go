package router

import (
	"slices"
	"sync"

	"github.com/vurelia/onetrip/internal/platform/cacheline"
	"github.com/vurelia/onetrip/internal/platform/fiber"
)

// replyBatchSize bounds the replies that are delivered under one lock.
const replyBatchSize = 16

type localReply struct {
	request *request
	reply   Reply
}

// replyQueue passes the replies of local replicas, in order, to a fiber. So a partition's loop, which bounds the
// throughput, neither delivers them nor waits for the router's lock.
type replyQueue struct {
	fiber *fiber.Fiber
	spare []localReply // owned by fiber

	mutex  sync.Mutex
	queued []localReply
}

func (r *Router) newLocalCallback(pending *request) func(reply Reply) {
	queue := &r.replies
	return func(reply Reply) {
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
	queue := &r.replies
	queue.mutex.Lock()
	replies := queue.queued
	queue.queued = queue.spare
	queue.mutex.Unlock()
	for batch := range slices.Chunk(replies, replyBatchSize) {
		for index := range batch {
			cacheline.Prefetch(batch[index].request)
			cacheline.Prefetch(&batch[index].request.isHeldByLocal)
		}
		c := r.lockCore()
		for index := range batch {
			cacheline.Prefetch(batch[index].request.flow)
			cacheline.Prefetch(batch[index].request.next)
		}
		for _, received := range batch {
			c.receiveLocalReply(received.request, received.reply)
		}
		r.unlockCore()
	}
	clear(replies)
	queue.spare = replies[:0]
	queue.fiber.RestartAtResume()
}
