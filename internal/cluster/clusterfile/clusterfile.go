// Package clusterfile reads and writes cluster.json, which tells client tools where a cluster's nodes are.
package clusterfile

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/vurelia/onetrip/internal/platform/diskfile"
)

// Name is the name of the file in a local cluster's directory.
const Name = "cluster.json"

// File is the content of cluster.json.
type File struct {
	Sites []string `json:"sites"`
	Nodes []Node   `json:"nodes"`
}

// Node describes one node.
type Node struct {
	Name          string `json:"name"`
	Site          string `json:"site"`
	ClientAddress string `json:"client_address"`
	AdminAddress  string `json:"admin_address"`
	DataDirectory string `json:"data_dir"`
	// ShardAddress is optional. CLUSTER SLOTS may name the node by it.
	ShardAddress string `json:"shard_address,omitempty"`
}

// Load reads and validates a cluster file.
func Load(path string) (*File, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read cluster file: %w", err)
	}
	file, err := parseFile(content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return file, nil
}

func parseFile(content []byte) (*File, error) {
	content, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	if err != nil {
		return nil, err
	}
	var file File
	if err := json.Unmarshal(content, &file); err != nil {
		return nil, err
	}
	if len(file.Sites) == 0 {
		return nil, errors.New(`"sites" is missing or empty`)
	}
	for _, node := range file.Nodes {
		if !slices.Contains(file.Sites, node.Site) {
			return nil, fmt.Errorf(`site %q of node %q is not in "sites"`, node.Site, node.Name)
		}
		if _, _, err := net.SplitHostPort(node.ClientAddress); err != nil {
			return nil, fmt.Errorf("client_address of node %q: %w", node.Name, err)
		}
	}
	for index, site := range file.Sites {
		if slices.Index(file.Sites, site) != index {
			return nil, fmt.Errorf("duplicate site %q", site)
		}
		if len(file.GetSiteNodes(site)) == 0 {
			return nil, fmt.Errorf("site %q has no nodes", site)
		}
	}
	return &file, nil
}

// Save replaces the file at path atomically.
func Save(path string, file *File) error {
	content, err := json.MarshalIndent(file, "", "  ")
	if err != nil {
		return fmt.Errorf("encode cluster file: %w", err)
	}
	return diskfile.Replace(vfs.Default, path, append(content, '\n'))
}

// GetSiteNodes returns the nodes of a site in file order.
func (f *File) GetSiteNodes(site string) []Node {
	return slices.DeleteFunc(slices.Clone(f.Nodes), func(node Node) bool { return node.Site != site })
}
