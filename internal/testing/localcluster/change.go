package localcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
)

// This file changes a running cluster's nodes as an operator would: it rewrites the configuration,
// starts the new nodes, runs the reconfiguration and stops the removed nodes.

// changeTimeout bounds the time in which a change makes no progress.
const changeTimeout = 5 * time.Minute

// editFunc applies a change to next, a copy of the cluster's member list.
type editFunc func(c *Cluster, next *memberList, arguments []string) error

func resizeSites(_ *Cluster, next *memberList, arguments []string) error {
	count, err := strconv.Atoi(arguments[0])
	if err != nil || count < 1 || count > maxNodesPerSite {
		return fmt.Errorf("the node count %q is not a number from 1 to %d", arguments[0], maxNodesPerSite)
	}
	var removed []memberListNode
	for site := range knowledge.Site(len(next.Sites)) {
		nodes := next.getSiteNodes(site)
		for range count - len(nodes) {
			next.addNode(site)
		}
		removed = append(removed, nodes[min(count, len(nodes)):]...)
	}
	for _, node := range removed {
		next.removeNode(node.Name)
	}
	return nil
}

func addNodes(c *Cluster, next *memberList, arguments []string) error {
	sites, err := c.findSites(arguments)
	for _, site := range sites {
		next.addNode(site)
	}
	return err
}

func removeNodes(c *Cluster, next *memberList, targets []string) error {
	nodes, err := c.findNodes(targets)
	for _, n := range nodes {
		next.removeNode(n.Name)
	}
	return err
}

func replaceNodes(c *Cluster, next *memberList, targets []string) error {
	nodes, err := c.findNodes(targets)
	var replaced []memberListNode
	for _, n := range nodes {
		replaced = append(replaced, memberListNode{Name: n.Name, Site: n.site})
	}
	next.replaceNodes(replaced)
	return err
}

func replaceSite(c *Cluster, next *memberList, arguments []string) error {
	sites, err := c.findSites(arguments[:1])
	if err != nil {
		return err
	}
	next.Sites[sites[0]] = arguments[1]
	next.replaceNodes(next.getSiteNodes(sites[0]))
	return nil
}

// applyChange runs a change, or resumes the unfinished one if edit is nil. Faults may be injected meanwhile.
func (c *Cluster) applyChange(edit editFunc, arguments []string) error {
	if !c.changeMutex.TryLock() {
		return errors.New("another change of the nodes is running")
	}
	defer c.changeMutex.Unlock()
	var change *admin.Reconfiguration
	err := c.runLocked(func(ctx context.Context) (err error) {
		if edit != nil {
			err = c.beginChange(ctx, edit, arguments)
		}
		if err == nil {
			change, err = c.buildReconfiguration()
		}
		return err
	})
	if err == nil {
		_, err = change.Run(c.lifetime)
	}
	if err != nil {
		return err
	}
	return c.runLocked(c.finishChange)
}

// beginChange saves the edited member list and starts its new nodes.
func (c *Cluster) beginChange(ctx context.Context, edit editFunc, arguments []string) error {
	if c.manifest.Previous != nil {
		return errors.New("the last change of the nodes is unfinished; run the action reconfigure first")
	}
	edited, next := *c.manifest, c.manifest.clone()
	if err := edit(c, next, arguments); err != nil {
		return err
	}
	edited.memberList, edited.Previous = *next, c.manifest.clone()
	if err := edited.validateSettings(); err != nil {
		return err
	}
	if !slices.ContainsFunc(next.Nodes, func(node memberListNode) bool { return edited.Previous.hasNode(node.Name) }) {
		return errors.New("at least one node must stay, to run the change")
	}
	added := slices.DeleteFunc(slices.Clone(next.Nodes), func(node memberListNode) bool { return edited.Previous.hasNode(node.Name) })
	if err := checkPorts(ctx, &edited, edited.listPortOffsets(added)); err != nil {
		return err
	}
	if err := edited.writeConfigs(c.directory); err != nil {
		return err
	}
	c.manifest = &edited
	started, err := c.startMissingNodes()
	if err != nil {
		return err
	}
	return c.waitForNodes(ctx, started, healthRequest)
}

// startMissingNodes starts the nodes of the manifest, removed ones included, that the supervisor lacks.
func (c *Cluster) startMissingNodes() (started []*node, err error) {
	defer func() { slices.SortStableFunc(c.nodes, func(a, b *node) int { return cmp.Compare(a.site, b.site) }) }()
	for _, listed := range c.manifest.listMemberLists() {
		for index, description := range c.manifest.buildClusterFile(listed, c.directory).Nodes {
			if slices.ContainsFunc(c.nodes, func(n *node) bool { return n.Name == description.Name }) {
				continue
			}
			n := &node{Node: description, site: listed.Nodes[index].Site, logPath: GetLogPath(c.directory, description.Name)}
			if err := c.startNode(n); err != nil {
				return nil, err
			}
			c.nodes, started = append(c.nodes, n), append(started, n)
		}
	}
	return started, nil
}

func (c *Cluster) buildReconfiguration() (*admin.Reconfiguration, error) {
	credentials, err := LoadCredentials(c.directory)
	return &admin.Reconfiguration{
		ReconfigurationRequest: admin.ReconfigurationRequest{Target: *membership.NewTarget(c.manifest.buildConfig(&c.manifest.memberList)), AreDisksTrusted: true},
		Client:                 admin.Client{Credentials: credentials},
		Timeout:                changeTimeout,
		OnProgress:             admin.NewProgressPrinter(c.progress.Writer()),
	}, err
}

// finishChange stops the removed nodes and deletes their data.
func (c *Cluster) finishChange(ctx context.Context) error {
	isRemoved := func(n *node) bool { return !c.manifest.hasNode(n.Name) }
	removed := slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return !isRemoved(n) })
	if err := terminateNodes(ctx, removed, syscall.SIGTERM); err != nil {
		return err
	}
	c.nodes, c.manifest.Previous = slices.DeleteFunc(c.nodes, isRemoved), nil
	err := errors.Join(c.manifest.saveToDirectory(c.directory), c.publishClusterFile(), os.RemoveAll(filepath.Join(c.directory, previousConfigName)))
	for _, n := range removed {
		err = errors.Join(err, os.RemoveAll(n.DataDirectory))
	}
	return err
}
