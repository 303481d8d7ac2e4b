package comparison

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/config/configtest"
	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/cluster/view"
	"github.com/vurelia/onetrip/internal/network/rpc"
	"github.com/vurelia/onetrip/internal/partition"
)

func TestLocalDigestTimesOutOnlyWithoutProgress(t *testing.T) {
	cluster := configtest.NewCluster(t)
	for isBlocked, expectedError := range map[bool]string{false: "", true: fmt.Sprintf("node %s sent nothing for 15s", cluster.Nodes[0].Name)} {
		synctest.Test(t, func(t *testing.T) {
			c := &Comparator{Dependencies: Dependencies{Views: &view.Holder{}, Logger: slog.New(slog.DiscardHandler)}}
			c.Calls = rpc.New(rpc.Dependencies{Views: c.Views, Logger: c.Logger})
			c.Views.Store(&view.View{Membership: membership.New(cluster, 1), Cluster: cluster})
			rpc.AddStreamMethod(c.Calls, methodComputeDigest, func(ctx context.Context, _ digestQuery, stream io.ReadWriter) error {
				for range 600 {
					time.Sleep(time.Second)
					fmt.Fprintln(stream)
				}
				if isBlocked {
					<-ctx.Done()
				}
				_, err := fmt.Fprintln(stream, `{"digest": "aa"}`)
				return err
			})
			progressCount := 0
			ctx := partition.WithProgressCallback(t.Context(), func() { progressCount++ })
			if answer := c.requestDigest(ctx, c.Calls.Self, digestQuery{}); answer.Error != expectedError || (answer.Digest == "") != isBlocked {
				t.Errorf("the answer is %+v, expected the error %q", answer, expectedError)
			}
			if progressCount < 600 {
				t.Errorf("progress was reported %d times, expected once for each of 600 keep-alives", progressCount)
			}
		})
	}
}
