package admin

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/platform/version"
)

const (
	// VersionsPath is the path of the route that calls every node, and returns Versions.
	VersionsPath = "/upgrade"
	// FinalizePath is the path of the route that takes a FinalizeRequest and returns a Finalization.
	FinalizePath = "/upgrade/finalize"
)

// Versions describes the binaries of a cluster.
type Versions struct {
	ClusterVersion formats.Cluster `json:"cluster_version"`
	Nodes          []NodeVersion   `json:"nodes"`
}

// NodeVersion has either Error, or the description of a node's binary.
type NodeVersion struct {
	Node  string        `json:"node"`
	Build version.Build `json:"version,omitzero"`
	// HasPromise is set while an unfinished finalization keeps the node from returning to the earlier binary.
	HasPromise bool   `json:"promised,omitempty"`
	Error      string `json:"error,omitempty"`
}

// FinalizeRequest describes the operator's binary, whose cluster version may be one that no node has yet.
type FinalizeRequest struct {
	MaxClusterVersion formats.Cluster `json:"max_cluster_version"`
}

// Finalization has equal fields if there was no newer cluster version to enable.
type Finalization struct {
	PreviousVersion formats.Cluster `json:"previous_cluster_version"`
	ClusterVersion  formats.Cluster `json:"cluster_version"`
}

// GetVersions returns the cluster version, and the binary of each node.
func (c Client) GetVersions(ctx context.Context) (versions Versions, err error) {
	err = c.callWithTimeout(ctx, http.MethodGet, VersionsPath, nil, &versions)
	return versions, err
}

// FinalizeUpgrade enables the next cluster version if every node supports it. It can be repeated.
func (c Client) FinalizeUpgrade(ctx context.Context) (result Finalization, err error) {
	err = c.callWithTimeout(ctx, http.MethodPost, FinalizePath, FinalizeRequest{formats.MaxCluster}, &result)
	return result, err
}

// WriteTable writes the versions as aligned text.
func (v *Versions) WriteTable(output io.Writer) error {
	var text strings.Builder
	fmt.Fprintf(&text, "Cluster version %d\n\nNode\tBinary\n", v.ClusterVersion)
	for _, node := range v.Nodes {
		description := node.Build.String()
		if node.Error != "" {
			description = "no answer: " + node.Error
		} else if node.HasPromise {
			description += "; a finalization is unfinished, so repeat 'onetrip upgrade finalize'"
		}
		fmt.Fprintf(&text, "%s\t%s\n", node.Node, description)
	}
	return writeAligned(output, text.String())
}
