package promises

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"
)

const (
	staleReadInterval = 50 * time.Millisecond
	// longPauseDuration makes the messages in a paused node's sockets older than maxStaleness.
	longPauseDuration = 10 * time.Second
)

// runLongPause pauses sites, and sends them frequent STALEGETs from just before they resume until 2 s later.
func (r *run) runLongPause(sites []string) {
	resume := r.stopTargets("pause", sites...)
	time.Sleep(longPauseDuration)
	ctx, cancel := context.WithTimeout(r.loadContext, 2*time.Second)
	defer cancel()
	var group sync.WaitGroup
	defer group.Wait()
	for _, n := range r.getNodes(sites...) {
		s := &session{workload: r.workload, client: r.newClient(n)}
		group.Go(func() { s.runStaleReadSession(ctx, time.Millisecond) })
	}
	resume()
}

// runStaleReadSession reads the lists whose writes have just become older than maxStaleness.
func (s *session) runStaleReadSession(ctx context.Context, interval time.Duration) {
	defer s.closeConnection()
	for ctx.Err() == nil {
		generation := max(s.recorder.getTime()-maxStaleness, 0) / generationPeriod
		var batch []*operation
		for index := range listTagCount {
			batch = append(batch, newOperation(kindStaleRead, "STALEGET", fmt.Sprintf("{list:%d:%d}single", generation, index)))
		}
		s.idleMutex.RLock()
		s.sendBatch(batch...)
		s.idleMutex.RUnlock()
		time.Sleep(interval)
	}
}

// checkStaleness checks that each STALEGET of a list includes the appends acknowledged maxStaleness before it was sent.
func checkStaleness(h *history, v violations) {
	appends := map[string][]*operation{}
	for _, o := range h.selectOperations(kindAppend) {
		if o.isSuccess() {
			for _, key := range o.keys {
				appends[key] = append(appends[key], o)
			}
		}
	}
	for _, read := range h.selectOperations(kindStaleRead) {
		if !read.isSuccess() {
			continue
		}
		for index, key := range read.keys {
			length := len(read.getValue(index))
			isMissed := func(o *operation) bool {
				return o.received+maxStaleness < read.sent && getAppendedLength(o.reply) > length
			}
			if missed := slices.IndexFunc(appends[key], isMissed); missed >= 0 {
				write := appends[key][missed]
				v.addViolation("STALEGET staleness", "stale by at least %v: %v lacks %v", read.sent-write.received, read, write)
			}
		}
	}
}
