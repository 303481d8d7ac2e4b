//go:build linux

package nodesim

import (
	"context"
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vurelia/onetrip/internal/knownissue"
	"github.com/vurelia/onetrip/internal/synthesis"
	"github.com/vurelia/onetrip/internal/testutil"
)

func TestConcurrentSchemeChangesReturn(t *testing.T) {
	runFoundedProcedure(t, siteCount, 1, func(t *testing.T, p procedure) {
		const timeout = 20 * time.Second
		setScheme := func(ctx context.Context, site int) error {
			return p.Sites[site][0].GetAdminClient().SetScheme(ctx, synthesis.Names[site])
		}
		sequentialContext, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		for site := range siteCount {
			testutil.RequireNoError(t, setScheme(sequentialContext, site))
		}
		knownissue.ExpectIntermittentFailure(t, func() error {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			var group errgroup.Group
			for site := range siteCount {
				group.Go(func() error {
					// A request that another one supersedes may fail before the timeout.
					if err := setScheme(ctx, site); err != nil && ctx.Err() != nil {
						return fmt.Errorf("SetScheme(%q) at site %d has not returned after %v", synthesis.Names[site], site, timeout)
					}
					return nil
				})
			}
			return group.Wait()
		})
	})
}
