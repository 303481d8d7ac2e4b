package datadir

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/platform/diskfile"
	"github.com/vurelia/onetrip/internal/platform/formats"
)

// This file keeps a node's [[node]] entry in its data directory. The file of a reconfiguration lacks the nodes that it
// removes, and those must be able to restart while they hold replicas.

const entryFileName = "entry"

// storedEntry is the entry with which a node last started.
type storedEntry struct {
	config.Node
	clusterName string
	siteIndex   knowledge.Site
}

func (e *storedEntry) serializeFields(c *codec.Coder) {
	for _, field := range []*string{
		&e.clusterName, &e.Name, &e.Site, &e.DataDirectory, &e.ClientAddress, &e.PeerAddress, &e.AdminAddress, &e.ShardAddress,
		&e.ClientListenAddress, &e.PeerListenAddress, &e.AdminListenAddress, &e.ShardListenAddress,
	} {
		codec.String(c, field)
	}
	codec.Unsigned(c, &e.siteIndex)
}

// loadEntry returns the zero entry if directory has none.
func loadEntry(fileSystem vfs.FS, directory string) (entry storedEntry, err error) {
	_, err = diskfile.Read(fileSystem, filepath.Join(directory, entryFileName), formats.EntryFile, entry.serializeFields)
	return entry, err
}

// saveEntry writes only a changed or damaged entry, so an ordinary restart needs no free disk space for it.
func saveEntry(fileSystem vfs.FS, cluster *config.Cluster, self config.NodeID) (previousPath string, _ error) {
	entry := storedEntry{cluster.Nodes[self], cluster.Name, cluster.GetSite(self)}
	stored, err := loadEntry(fileSystem, entry.DataDirectory)
	if errors.Is(err, diskfile.ErrVersion) || err == nil && stored == entry {
		return stored.DataDirectory, err
	}
	return stored.DataDirectory, diskfile.Write(fileSystem, filepath.Join(entry.DataDirectory, entryFileName), formats.EntryFile, entry.serializeFields)
}

// FindEntry returns file and the ID of the named node in it. If file does not list that node, the result is a copy with its stored entry.
func FindEntry(fileSystem vfs.FS, file *config.Cluster, name string) (*config.Cluster, config.NodeID, error) {
	self, lookupError := file.FindNode(name)
	if lookupError == nil {
		return file, self, nil
	}
	var matches []storedEntry
	for _, directory := range listCandidateDirectories(fileSystem, file, name) {
		// A copy of a data directory has the path of the original.
		entry, err := loadEntry(fileSystem, directory)
		if err == nil && entry.clusterName == file.Name && entry.Name == name && filepath.Clean(entry.DataDirectory) == directory && int(entry.siteIndex) < len(file.Sites) {
			matches = append(matches, entry)
		}
	}
	if len(matches) != 1 {
		return nil, 0, fmt.Errorf("%w, and %d of its data directories are beside the listed ones; if 'onetrip reconfigure' has yet to remove it, start it with the earlier file",
			lookupError, len(matches))
	}
	cluster := matches[0].extendCluster(file)
	if err := cluster.Validate(); err != nil {
		return nil, 0, fmt.Errorf("%w, and its entry in %s conflicts with the file: %w", lookupError, matches[0].DataDirectory, err)
	}
	return cluster, config.NodeID(len(file.Nodes)), nil
}

// listCandidateDirectories returns each data directory of file with name in place of its node's, those directories' siblings,
// and the result of listPointedDirectories.
func listCandidateDirectories(fileSystem vfs.FS, file *config.Cluster, name string) (directories []string) {
	var parents []string
	directories = listPointedDirectories(fileSystem, name)
	for _, listed := range file.Nodes {
		parent := filepath.Dir(filepath.Clean(listed.DataDirectory))
		parents = append(parents, parent, strings.ReplaceAll(parent, listed.Name, name))
		directories = append(directories, filepath.Clean(strings.ReplaceAll(listed.DataDirectory, listed.Name, name))) // A name may contain a slash.
	}
	slices.Sort(parents)
	for _, parent := range slices.Compact(parents) {
		children, _ := fileSystem.List(parent) // A parent may exist only on another machine.
		for _, child := range children {
			directories = append(directories, filepath.Join(parent, child))
		}
	}
	slices.Sort(directories)
	return slices.Compact(directories)
}

// extendCluster returns a copy of file with e as its last node. A site that file renames keeps the name in e.
func (e *storedEntry) extendCluster(file *config.Cluster) *config.Cluster {
	cluster := *file
	cluster.Sites, cluster.Nodes = slices.Clone(file.Sites), append(slices.Clone(file.Nodes), e.Node)
	cluster.Sites[e.siteIndex].Name = e.Site
	for _, id := range file.GetSiteNodes(e.siteIndex) {
		cluster.Nodes[id].Site = e.Site
	}
	return &cluster
}
