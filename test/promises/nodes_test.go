package promises

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/testing/localcluster"
)

// node is a node that is or was in the cluster's configuration.
type node struct {
	config.Node
	// index identifies the node in the history.
	index, siteIndex int
	// isJoining and isLeaving last as long as the change that adds or removes the node.
	isJoining, isLeaving, isRemoved bool
	stopSessions                    context.CancelFunc
}

func (n *node) isChanging() bool { return n.isJoining || n.isLeaving }

// loadNodes reads the configuration, sets isLeaving on the nodes that it lacks, and returns the new ones.
func (r *run) loadNodes() (added []*node) {
	cluster, err := config.Load(filepath.Join(r.cluster.GetDataDirectory(), "cluster.toml"))
	if err != nil {
		r.t.Fatal(err)
	}
	r.sites = nil
	for _, site := range cluster.Sites {
		r.sites = append(r.sites, site.Name)
	}
	for _, known := range r.nodes {
		known.isLeaving = !known.isRemoved && !slices.ContainsFunc(cluster.Nodes, func(n config.Node) bool { return n.Name == known.Name })
	}
	for _, listed := range cluster.Nodes {
		if !slices.ContainsFunc(r.nodes, func(n *node) bool { return n.Name == listed.Name && !n.isRemoved }) {
			n := &node{Node: listed, index: len(r.nodes), siteIndex: slices.Index(r.sites, listed.Site)}
			r.nodes, added = append(r.nodes, n), append(added, n)
			r.logEvent("node %d is %s", n.index, n.Name)
		}
	}
	return added
}

// getNodes returns the nodes of targets, which are sites or nodes. A replaced site's nodes count for its successor.
func (r *run) getNodes(targets ...string) (nodes []*node) {
	counts := map[string]int{}
	for _, n := range r.nodes {
		if n.isRemoved {
			continue
		}
		site := r.sites[n.siteIndex]
		if slices.Contains(targets, site) || slices.Contains(targets, fmt.Sprint(site, "/", counts[site])) {
			nodes = append(nodes, n)
		}
		counts[site]++
	}
	return nodes
}

func (r *run) getStableNodes(targets ...string) []*node {
	return slices.DeleteFunc(r.getNodes(targets...), (*node).isChanging)
}

func (r *run) loadLogin() {
	credentials, err := localcluster.LoadCredentials(r.cluster.GetDataDirectory())
	if err != nil {
		r.t.Fatal(err)
	}
	if r.isSecure {
		r.login = login{credentials.TLS.Clone(), credentials.User, string(credentials.Password)}
		r.login.tls.ServerName = "127.0.0.1"
	}
}

func (r *run) newClient(n *node) *client {
	return &client{recorder: r.recorder, node: n.index, address: n.ClientAddress, login: r.login}
}

// runAtEachNode calls use concurrently, with a client at each stable node of sites.
func (r *run) runAtEachNode(sites []string, use func(*client)) {
	var group sync.WaitGroup
	for _, n := range r.getStableNodes(sites...) {
		group.Go(func() {
			c := r.newClient(n)
			defer c.closeConnection()
			use(c)
		})
	}
	group.Wait()
}

func (r *run) startSessions(nodes []*node) {
	for _, n := range nodes {
		var ctx context.Context
		ctx, n.stopSessions = context.WithCancel(r.loadContext)
		r.startNodeSessions(ctx, n)
	}
}

func (r *run) startKeySessions(ctx context.Context, n *node) {
	for index, depth := range r.pipelineDepths {
		random := rand.New(rand.NewPCG(*seed, uint64(1+n.index*len(r.pipelineDepths)+index)))
		s := &session{r.workload, r.newClient(n), random, map[string]string{}}
		r.loadGroup.Go(func() { s.runSession(ctx, depth, r.meanDelay) })
	}
	probeClient := r.newClient(n)
	r.loadGroup.Go(func() { r.runClusterClientProbes(ctx, probeClient) })
	if *isLongMode {
		s := &session{workload: r.workload, client: r.newClient(n)}
		r.loadGroup.Go(func() { s.runStaleReadSession(ctx, staleReadInterval) })
	}
}

// waitUntilReady waits for the nodes of targets. A leaving node may instead have been removed.
func (r *run) waitUntilReady(targets []string) {
	web, scheme := &http.Client{Transport: &http.Transport{TLSClientConfig: r.login.tls, DisableKeepAlives: true}}, "http://"
	if r.isSecure {
		scheme = "https://"
	}
	for _, n := range r.getNodes(targets...) {
		r.waitUntil("readiness of "+n.Name, recoveryTimeout, func() bool {
			response, err := web.Get(scheme + n.AdminAddress + "/readyz")
			return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK || n.isLeaving && r.hasChangeEnded.Load()
		})
	}
}

// runAdminCommand logs in at address, a node of the cluster under test, and returns the standard output.
func (r *run) runAdminCommand(address string, arguments ...string) ([]byte, error) {
	arguments = append(arguments, "--address", address)
	if directory := r.cluster.GetDataDirectory(); r.isSecure {
		arguments = append(arguments, "--ca-file", directory+"/certificates/ca.crt", "--user", r.login.user, "--password-file", directory+"/admin.password")
	}
	return r.runCommand(arguments...)
}

func (r *run) runCommand(arguments ...string) ([]byte, error) {
	var errorOutput bytes.Buffer
	command := exec.CommandContext(r.t.Context(), r.executable, arguments...)
	command.Stderr = &errorOutput
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("onetrip %v: %w\n%.2000s\n%s", arguments, err, output, &errorOutput)
	}
	return output, nil
}
