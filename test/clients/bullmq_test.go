package clients

import (
	"testing"

	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/localcluster/clustertest"
)

func TestBullMQ(t *testing.T) {
	address, remoteAddress := startCluster(t)
	for _, library := range []string{"ioredis", "ioredis-cluster"} {
		t.Run(library, func(t *testing.T) {
			t.Parallel()
			runNodeScript(t, "bullmq.js", library, address, remoteAddress)
		})
	}
}

func TestBullMQCompletesAJobWhoseResultWasRefused(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{})
	requireNoOutput(t, runNodeScript(t, "bullmq_outage.js", "ioredis", cluster.GetFile().Nodes[0].ClientAddress,
		clustertest.BuildExecutable(t), cluster.GetDataDirectory()))
}
