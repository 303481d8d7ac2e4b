package promises

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vurelia/onetrip/internal/testing/localcluster"
)

const (
	// starvationDuration allows a replica to lag by much more than staleReadLimit.
	starvationDuration = 16 * time.Second
	// A starved node alternates between these. The pause is shorter than the failure timeout of 200 ms.
	starvedPauseDuration, starvedRunDuration = 140 * time.Millisecond, 10 * time.Millisecond
	// The bursts exceed the 100 commands in 100 ms that a node always passes to a partition.
	burstConnectionCount = 8
	burstPipelineDepth   = 256
	burstInterval        = 200 * time.Millisecond
	// maxBurstPipelineDepth bounds the doubling of a burst on a machine that serves burstPipelineDepth.
	maxBurstPipelineDepth = 16 * burstPipelineDepth
)

// runStarvedOverload overloads starvedSite and otherSites while one node of starvedSite gets little processor time.
// It then waits until that node's replicas vote again, and compares all digests.
func (r *run) runStarvedOverload(starvedSite string, otherSites ...string) {
	r.waitUntilReady(r.sites)
	target := fmt.Sprint(starvedSite, "/", r.random.IntN(len(r.getNodes(starvedSite))))
	starved := r.getNodes(target)[0]
	previousLearnerCount := r.countLearners(starved)

	stopOverload := r.startOverload(overloadKeyCount, append(otherSites, starvedSite)...)
	ctx, cancel := context.WithCancel(r.loadContext)
	defer cancel()
	var group sync.WaitGroup
	var firstRefusalDepth atomic.Int64
	for _, n := range r.getNodes(starvedSite) {
		for range burstConnectionCount {
			s := &session{r.workload, r.newClient(n), rand.New(rand.NewPCG(r.random.Uint64(), 0)), nil}
			group.Go(func() { s.runBurstSession(ctx, &firstRefusalDepth) })
		}
	}
	r.stallTarget(target, starvationDuration, starvedPauseDuration, starvedRunDuration)
	cancel()
	stopOverload()
	group.Wait()
	r.logEvent("first refusal before compilation at a pipeline depth of %d", firstRefusalDepth.Load())

	start, learnerCount := r.getTime(), r.countLearners(starved)-previousLearnerCount
	r.learnerCount += learnerCount
	r.checkProgress(r.sites)
	r.waitUntilReady(r.sites)
	r.logEvent("%s stood by %d times, and was ready %v after the overload", target, learnerCount, (r.getTime() - start).Round(time.Millisecond))
	if _, err := r.runAdminCommand(starved.AdminAddress, "verify"); err != nil {
		r.t.Error(err)
	}
}

// countLearners returns the number of times that n has logged the start of a learner period or a redirection.
func (r *run) countLearners(n *node) int {
	content, err := os.ReadFile(localcluster.GetLogPath(r.cluster.GetDataDirectory(), n.Name))
	if err != nil {
		r.t.Fatal(err)
	}
	return bytes.Count(content, []byte("is_standing_by=true")) + bytes.Count(content, []byte("is_redirecting=true"))
}

// runBurstSession pipelines cheap appends, reads and malformed writes on a new list in each generation.
// Only a node that refuses a command before it compiles it answers a malformed write with -OVERLOADED.
// The first session to get that reply stores its pipeline depth in firstRefusalDepth. The load that a cluster refuses depends on
// the machine, so from half of starvationDuration on the depth doubles until then.
func (s *session) runBurstSession(ctx context.Context, firstRefusalDepth *atomic.Int64) {
	defer s.closeConnection()
	id, start, depth := s.createID(), time.Now(), burstPipelineDepth
	for ctx.Err() == nil {
		keys := []string{fmt.Sprintf("{%s:%d}single", id, s.recorder.getTime()/generationPeriod)}
		batch := make([]*operation, depth)
		for index := range batch {
			switch choice := s.random.IntN(32); choice {
			case 0:
				batch[index] = newRead(kindListRead, keys)
			case 1:
				batch[index] = newOperation(kindStaleRead, "STALEGET", keys...)
			case 2:
				batch[index] = &operation{kind: kindMalformedWrite, commands: [][]string{{"SET", keys[0], "malformed", "NX", "XX"}}}
			default:
				batch[index] = s.newAppend(keys, choice%2 == 0)
			}
		}
		s.sendBatch(batch...)
		if slices.ContainsFunc(batch, func(o *operation) bool { return o.kind == kindMalformedWrite && o.getErrorCode() == "OVERLOADED" }) {
			firstRefusalDepth.CompareAndSwap(0, int64(depth))
		}
		if firstRefusalDepth.Load() != 0 {
			depth = burstPipelineDepth
		} else if time.Since(start) > starvationDuration/2 {
			depth = min(2*depth, maxBurstPipelineDepth)
		}
		time.Sleep(burstInterval)
	}
}
