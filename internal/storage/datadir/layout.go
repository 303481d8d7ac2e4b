package datadir

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/platform/diskfile"
	"github.com/vurelia/onetrip/internal/platform/formats"
)

// layout is the content of the file that every release reads first.
type layout struct {
	description string
	// clusterVersion is that of the file's format, and zero for the releases without one.
	clusterVersion formats.Cluster
}

// describeLayout returns the part of the configuration that cannot change for a data directory.
func describeLayout(cluster *config.Cluster, self config.NodeID) string {
	own := cluster.Nodes[self]
	return fmt.Sprintf("cluster %q, site %q with index %d of %d, node %q", cluster.Name, own.Site, cluster.GetSite(self), len(cluster.Sites), own.Name)
}

func (d *Directory) getLayoutPath() string { return filepath.Join(d.Path, "layout") }

// checkLayout refuses a directory that was written for another layout, and records the layout otherwise.
func (d *Directory) checkLayout(expected string) error {
	exists, err := diskfile.Read(d.GetFileSystem(), d.getLayoutPath(), formats.LayoutFile, func(c *codec.Coder) {
		codec.String(c, &d.layout.description)
		d.layout.clusterVersion = formats.Cluster(c.ClusterVersion)
	})
	switch {
	case errors.Is(err, diskfile.ErrDamaged):
		d.Logger.Warn("rewriting a damaged layout file", "error", err)
	case err != nil:
		return err
	case exists && d.layout.description != expected:
		return fmt.Errorf("%s holds the data of [%s], but the configuration describes [%s]", d.Path, d.layout.description, expected)
	case exists:
		return nil
	}
	d.layout = layout{expected, formats.FirstCluster}
	return d.writeLayout(formats.FirstCluster)
}

// GetLayoutVersion returns the lowest cluster version at which a release could run on the directory as Open found it.
// It is zero for the directory of a release without cluster versions.
func (d *Directory) GetLayoutVersion() formats.Cluster { return d.layout.clusterVersion }

// FenceEarlierReleases writes the layout file in a version that every release refuses which supports less than formats.MinCluster.
func (d *Directory) FenceEarlierReleases() error { return d.writeLayout(formats.MinCluster) }

func (d *Directory) writeLayout(clusterVersion formats.Cluster) error {
	return diskfile.WriteVersion(d.GetFileSystem(), d.getLayoutPath(), formats.LayoutFile, clusterVersion, func(c *codec.Coder) { codec.String(c, &d.layout.description) })
}
