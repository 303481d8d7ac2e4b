package clients

import "testing"

func TestBullMQ(t *testing.T) {
	address, remoteAddress := startCluster(t)
	for _, library := range []string{"ioredis", "ioredis-cluster"} {
		t.Run(library, func(t *testing.T) {
			t.Parallel()
			runNodeScript(t, "bullmq.js", library, address, remoteAddress)
		})
	}
}
