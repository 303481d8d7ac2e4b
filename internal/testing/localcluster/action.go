package localcluster

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/network/linkfault"
)

// faultFunc injects one kind of fault. The caller holds the cluster's mutex.
type faultFunc func(ctx context.Context, c *Cluster, arguments []string) error

type action struct {
	name string
	// parameters names the arguments; a last name that ends in "..." stands for one or more.
	parameters string
	summary    string
	run        func(c *Cluster, arguments []string) error
}

func newFault(name, parameters, summary string, apply faultFunc) action {
	return action{name, parameters, summary, func(c *Cluster, arguments []string) error {
		return c.runLocked(func(ctx context.Context) error { return apply(ctx, c, arguments) })
	}}
}

func newChange(name, parameters, summary string, edit editFunc) action {
	return action{name, parameters, summary, func(c *Cluster, arguments []string) error { return c.applyChange(edit, arguments) }}
}

var actions = []action{
	newFault("kill", "TARGET...", "Send SIGKILL", newNodeFault((*Cluster).killNodes)),
	newFault("stop", "TARGET...", "Send SIGTERM, which drains, and wait for the exit", newNodeFault((*Cluster).stopNodes)),
	newFault("start", "TARGET...", "Start on the same directory, without waiting for catch-up", newNodeFault((*Cluster).restartNodes)),
	newFault("pause", "TARGET...", "Send SIGSTOP", newNodeFault((*Cluster).pauseNodes)),
	newFault("resume", "TARGET...", "Send SIGCONT", newNodeFault((*Cluster).resumeNodes)),
	newFault("power-off", "TARGET...", "Kill, and discard what a reboot discards", newNodeFault((*Cluster).powerOffNodes)),
	newFault("wipe", "TARGET...", "Kill and empty the data directory; run start afterwards", newNodeFault((*Cluster).wipeNodes)),
	newFault("partition", "SITE...", "Drop traffic between these sites and the rest", partitionSites),
	newFault("cut", "SITE SITE", "Drop traffic from the first site to the second", cutLink),
	newFault("heal", "", "End every partition and cut", healCuts),
	newFault("scale-rtt", "FACTOR SITE...", "Set delays to FACTOR times the topology's; 1 undoes it", newSiteFault((*linkfault.State).ScaleRoundTrips)),
	newFault("jitter", "MAX_MS SITE...", "Add a random delay of up to MAX_MS; 0 undoes it", newSiteFault((*linkfault.State).SetJitter)),
	newFault("loss", "PERCENT SITE...", "Lose packets, which TCP retransmits; 0 undoes it", newSiteFault((*linkfault.State).SetLoss)),
	newFault("skew-clock", "MS TARGET...", "Offset wall clocks by MS, which may be negative; 0 undoes it", skewClocks),
	{upgradeAction, "BINARY TARGET...", "Drain each node, restart it with BINARY, and wait until it serves", upgradeNodes},
	newChange("resize", "COUNT", "Add or remove nodes until every site has COUNT", resizeSites),
	newChange("add-node", "SITE...", "Add a node for each SITE", addNodes),
	newChange("remove-node", "TARGET...", "Remove nodes, once their replicas have moved or retired", removeNodes),
	newChange("replace-node", "TARGET...", "Replace nodes, running or not, with new and empty ones", replaceNodes),
	newChange("replace-site", "SITE NAME", "Replace a site, running or not, with a new one called NAME", replaceSite),
	newChange("reconfigure", "", "Resume a change of the nodes that has failed", nil),
}

// DescribeActions returns one indented line of help for each action of ApplyFault.
func DescribeActions() string {
	var text strings.Builder
	for _, a := range actions {
		fmt.Fprintf(&text, "  %-26s%s\n", a.getUsage(), a.summary)
	}
	return text.String()
}

func (a action) getUsage() string { return strings.TrimSpace(a.name + " " + a.parameters) }

// findAction returns the named action if it accepts argumentCount arguments.
func findAction(name string, argumentCount int) (action, error) {
	index := slices.IndexFunc(actions, func(a action) bool { return a.name == name })
	if index < 0 {
		return action{}, fmt.Errorf("unknown action %q; the actions are:\n%s", name, strings.TrimRight(DescribeActions(), "\n"))
	}
	a := actions[index]
	parameterCount := len(strings.Fields(a.parameters))
	if argumentCount < parameterCount || argumentCount > parameterCount && !strings.HasSuffix(a.parameters, "...") {
		return action{}, fmt.Errorf("wrong argument count %d; usage: %s", argumentCount, a.getUsage())
	}
	return a, nil
}

// applyFault runs an action to completion, even if the requesting client disconnects.
func (c *Cluster) applyFault(name string, arguments []string) error {
	a, err := findAction(name, len(arguments))
	if err != nil {
		return err
	}
	return a.run(c, arguments)
}

// runLocked runs operation with the cluster's mutex, for at most faultTimeout.
func (c *Cluster) runLocked(operation func(context.Context) error) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.lifetime.Err() != nil {
		return fmt.Errorf("the cluster in %s is stopping", c.directory)
	}
	ctx, cancel := context.WithTimeout(c.lifetime, faultTimeout)
	defer cancel()
	return operation(ctx)
}

func (c *Cluster) findSites(names []string) ([]knowledge.Site, error) {
	var sites []knowledge.Site
	for _, name := range names {
		index := slices.Index(c.manifest.Sites, name)
		if index < 0 {
			return nil, fmt.Errorf("unknown site %q; the sites are %s", name, strings.Join(c.manifest.Sites, ", "))
		}
		sites = append(sites, knowledge.Site(index))
	}
	return sites, nil
}

// findNodes returns the distinct nodes of targets, each of the form SITE or SITE/INDEX.
func (c *Cluster) findNodes(targets []string) ([]*node, error) {
	var nodes []*node
	for _, target := range targets {
		siteName, indexText, hasIndex := strings.Cut(target, "/")
		sites, err := c.findSites([]string{siteName})
		if err != nil {
			return nil, fmt.Errorf("a target is SITE or SITE/INDEX: %w", err)
		}
		matches := slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n.site != sites[0] })
		if hasIndex {
			index, err := strconv.Atoi(indexText)
			if err != nil || index < 0 || index >= len(matches) {
				return nil, fmt.Errorf("the node index of target %q is not a number from 0 to %d", target, len(matches)-1)
			}
			matches = matches[index : index+1]
		}
		for _, match := range matches {
			if !slices.Contains(nodes, match) {
				nodes = append(nodes, match)
			}
		}
	}
	return nodes, nil
}
