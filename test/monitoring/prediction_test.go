package monitoring

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/admin/telemetry"
	"github.com/vurelia/onetrip/internal/cluster/topology"
	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// Under a leader in Ireland, Singapore's vote completes Mumbai's majority. Canada's arrives 25 ms later.
func TestPredictionFollowsCutLink(t *testing.T) {
	const mumbai, singapore, toleranceInMilliseconds = 1, 2, 12
	ring, err := topology.Load("../../topologies/ring7.json")
	testutil.RequireNoError(t, err)
	c := startCluster(t, localcluster.Options{Topology: ring, Scheme: "leader"})
	client, adminClient := c.newClient(mumbai), admin.Client{Address: c.GetFile().Nodes[mumbai].AdminAddress, Credentials: c.credentials}
	for _, isCut := range []bool{false, true} {
		if isCut {
			c.ApplyFault("cut", "singapore", "mumbai")
		}
		lowestLatency := math.Inf(1)
		for index := range 30 { // These outlast the 3 s after which a link counts as silent.
			startTime := time.Now()
			testutil.RequireNoError(t, client.Set(t.Context(), fmt.Sprint("key", index), "value", 0).Err())
			lowestLatency = min(lowestLatency, telemetry.ConvertToMilliseconds(time.Since(startTime)))
		}
		status, err := adminClient.GetStatus(t.Context())
		testutil.RequireNoError(t, err)
		if predicted := status.Partitions[0].PredictedLatency; math.Abs(predicted-lowestLatency) > toleranceInMilliseconds {
			t.Errorf("with isCut=%v and a round trip of %v ms to singapore, the prediction is %v ms; expected about %.1f",
				isCut, status.RoundTrips[mumbai][singapore], predicted, lowestLatency)
		}
	}
}
