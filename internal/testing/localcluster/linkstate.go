package localcluster

import (
	"context"
	"fmt"
	"path/filepath"
	"strconv"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/network/linkfault"
)

// updateLinkState changes the fault file and makes the running nodes reload it.
// An invalid result leaves the file unchanged.
func (c *Cluster) updateLinkState(ctx context.Context, update func(*linkfault.State)) error {
	path := filepath.Join(c.directory, faultFileName)
	state, err := linkfault.Load(path)
	if err != nil {
		return err
	}
	update(&state)
	if err := linkfault.Save(path, state); err != nil {
		return err
	}
	return reloadFaultFile(ctx, c.nodes)
}

func partitionSites(ctx context.Context, c *Cluster, arguments []string) error {
	sites, err := c.findSites(arguments)
	if err != nil {
		return err
	}
	if knowledge.NewSiteSet(sites...) == knowledge.NewFullSiteSet(len(c.manifest.Sites)) {
		return fmt.Errorf("all %d sites are on one side; list the sites to separate from the rest", len(c.manifest.Sites))
	}
	return c.updateLinkState(ctx, func(state *linkfault.State) { state.PartitionSites(sites...) })
}

func cutLink(ctx context.Context, c *Cluster, arguments []string) error {
	sites, err := c.findSites(arguments)
	if err != nil {
		return err
	}
	return c.updateLinkState(ctx, func(state *linkfault.State) { state.CutLink(sites[0], sites[1]) })
}

func healCuts(ctx context.Context, c *Cluster, _ []string) error {
	return c.updateLinkState(ctx, (*linkfault.State).HealCuts)
}

// newSiteFault returns a fault whose arguments are a number and sites.
func newSiteFault(set func(*linkfault.State, float64, ...knowledge.Site)) faultFunc {
	return func(ctx context.Context, c *Cluster, arguments []string) error {
		value, err := parseNumber(arguments[0])
		if err != nil {
			return err
		}
		sites, err := c.findSites(arguments[1:])
		if err != nil {
			return err
		}
		return c.updateLinkState(ctx, func(state *linkfault.State) { set(state, value, sites...) })
	}
}

func skewClocks(ctx context.Context, c *Cluster, arguments []string) error {
	milliseconds, err := parseNumber(arguments[0])
	if err != nil {
		return err
	}
	nodes, err := c.findNodes(arguments[1:])
	if err != nil {
		return err
	}
	return c.updateLinkState(ctx, func(state *linkfault.State) {
		for _, n := range nodes {
			state.SkewClocks(milliseconds, n.Name)
		}
	})
}

func parseNumber(text string) (float64, error) {
	value, err := strconv.ParseFloat(text, 64)
	if err != nil {
		return 0, fmt.Errorf("the first argument %q is not a number", text)
	}
	return value, nil
}
