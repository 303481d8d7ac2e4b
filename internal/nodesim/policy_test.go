//go:build linux

package nodesim

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vurelia/onetrip/internal/partition"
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
