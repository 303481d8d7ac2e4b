package localcluster

import (
	"fmt"
	"maps"
	"slices"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
)

// memberList lists a cluster's sites and nodes.
type memberList struct {
	Sites []string `json:"sites"`
	// Nodes are in the order of their sites.
	Nodes []memberListNode `json:"nodes"`
	// CreatedCounts has the number of nodes ever created under each site name, so that no name is reused.
	CreatedCounts map[string]int `json:"created_counts"`
}

type memberListNode struct {
	Name string         `json:"name"`
	Site knowledge.Site `json:"site"`
	// PortIndex selects the node's three ports.
	PortIndex int `json:"port_index"`
}

func (r *memberList) clone() *memberList {
	return &memberList{slices.Clone(r.Sites), slices.Clone(r.Nodes), maps.Clone(r.CreatedCounts)}
}

func (r *memberList) hasNode(name string) bool {
	return slices.ContainsFunc(r.Nodes, func(node memberListNode) bool { return node.Name == name })
}

func (r *memberList) getSiteNodes(site knowledge.Site) []memberListNode {
	return slices.DeleteFunc(slices.Clone(r.Nodes), func(node memberListNode) bool { return node.Site != site })
}

// getNodesPerSite returns the node count of the largest site.
func (r *memberList) getNodesPerSite() (count int) {
	for site := range knowledge.Site(len(r.Sites)) {
		count = max(count, len(r.getSiteNodes(site)))
	}
	return count
}

// addNode adds the last node of site, on the lowest ports that no node has.
func (r *memberList) addNode(site knowledge.Site) {
	isUsed := make([]bool, len(r.Nodes)+1)
	insertionIndex := 0
	for index, node := range r.Nodes {
		if node.PortIndex < len(isUsed) {
			isUsed[node.PortIndex] = true
		}
		if node.Site <= site {
			insertionIndex = index + 1
		}
	}
	siteName := r.Sites[site]
	r.Nodes = slices.Insert(r.Nodes, insertionIndex, memberListNode{fmt.Sprintf("%s-%d", siteName, r.CreatedCounts[siteName]), site, slices.Index(isUsed, false)})
	r.CreatedCounts[siteName]++
}

func (r *memberList) removeNode(name string) {
	r.Nodes = slices.DeleteFunc(r.Nodes, func(node memberListNode) bool { return node.Name == name })
}

// replaceNodes adds a node for each of replaced before it removes them, so the new ones get other ports.
func (r *memberList) replaceNodes(replaced []memberListNode) {
	for _, node := range replaced {
		r.addNode(node.Site)
	}
	for _, node := range replaced {
		r.removeNode(node.Name)
	}
}
