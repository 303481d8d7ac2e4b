//go:build linux

package nodesim

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/consensus/synthesis"
	"github.com/vurelia/onetrip/internal/partition"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestConcurrentSchemeChangesReturn(t *testing.T) {
	runBootstrappedProcedure(t, siteCount, 1, func(t *testing.T, p procedure) {
		const timeout = 20 * time.Second
		setScheme := func(ctx context.Context, site int) error {
			return p.Sites[site][0].GetAdminClient().SetScheme(ctx, synthesis.Names[site])
		}
		sequentialContext, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		for site := range siteCount {
			testutil.RequireNoError(t, setScheme(sequentialContext, site))
		}
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		var group errgroup.Group
		var successCount atomic.Int32
		for site := range siteCount {
			group.Go(func() error {
				if err := setScheme(ctx, site); err == nil {
					successCount.Add(1)
				} else if !strings.Contains(err.Error(), partition.ErrSuperseded.Error()) {
					return fmt.Errorf("SetScheme(%q) at site %d, with a timeout of %v: %w", synthesis.Names[site], site, timeout, err)
				}
				return nil
			})
		}
		testutil.RequireNoError(t, group.Wait())
		if successCount.Load() == 0 {
			t.Error("every request was superseded, expected the last one to succeed")
		}
	})
}

func TestAdminRequestsIgnoreDeletedPartition(t *testing.T) {
	t.Parallel()
	for name, sendRequest := range map[string]func(context.Context, admin.Client, int) error{
		"scheme set": func(ctx context.Context, client admin.Client, index int) error {
			return client.SetScheme(ctx, []string{"leader", "leaderless"}[index%2])
		},
		"verify": func(ctx context.Context, client admin.Client, _ int) error {
			verification, err := client.Verify(ctx)
			return errors.Join(err, verification.Check())
		},
	} {
		t.Run(name, func(t *testing.T) {
			runBootstrappedProcedure(t, 3, 2, func(t *testing.T, p procedure) {
				var group errgroup.Group
				var isFinished atomic.Bool
				group.Go(func() (err error) {
					for index := 0; err == nil && !isFinished.Load(); index++ {
						err = sendRequest(t.Context(), p.Sites[1][0].GetAdminClient(), index)
					}
					return err
				})
				_, err := p.buildChange(p.Sites[0][1], p.Sites[1][1], p.Sites[2][1]).Run(t.Context())
				isFinished.Store(true)
				testutil.RequireNoError(t, errors.Join(err, group.Wait()))
			})
		})
	}
}
