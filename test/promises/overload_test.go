package promises

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

const (
	// A pipeline writes about 24,000 keys, and a node stops reading a connection while 16,384 are in flight.
	overloadConnectionCount = 8
	overloadPipelineDepth   = 48
	// overloadKeyCount is the number of absent keys that an expensive transaction deletes.
	overloadKeyCount = 1000
)

// startOverload sends more transactions of keyCount keys to the nodes of sites than they admit, until stop is called.
func (r *run) startOverload(keyCount int, sites ...string) (stop func()) {
	r.logEvent("overload %v", sites)
	ctx, cancel := context.WithCancel(r.loadContext)
	var group sync.WaitGroup
	for _, n := range r.getNodes(sites...) {
		for range overloadConnectionCount {
			s := &session{r.workload, r.newClient(n), rand.New(rand.NewPCG(r.random.Uint64(), 0)), nil}
			group.Go(func() { s.runOverloadSession(ctx, keyCount) })
		}
	}
	return func() {
		cancel()
		group.Wait()
	}
}

// runOverloadSession pipelines expensive appends, cheap appends and reads on one list, so shedding affects their order.
func (s *session) runOverloadSession(ctx context.Context, keyCount int) {
	defer s.closeConnection()
	tag := "{" + s.createID() + "}"
	keys, deletion := []string{tag + "single"}, []string{"DEL"}
	for index := range keyCount {
		deletion = append(deletion, fmt.Sprint(tag, index))
	}
	for ctx.Err() == nil {
		batch := make([]*operation, overloadPipelineDepth)
		for index := range batch {
			switch s.random.IntN(4) {
			case 0:
				batch[index] = newRead(kindListRead, keys)
			case 1:
				batch[index] = s.newAppend(keys, s.random.IntN(2) == 0)
			default:
				o := s.newAppend(keys, false)
				o.commands = wrapTransaction(deletion, o.commands[0])
				batch[index] = o
			}
		}
		if s.sendBatch(batch...); s.connection == nil || !slices.ContainsFunc(batch, (*operation).isSuccess) {
			time.Sleep(100 * time.Millisecond)
		}
	}
}
