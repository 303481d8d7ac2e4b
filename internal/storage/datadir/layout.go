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
	description      string
	isEarlierRelease bool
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
		d.layout.isEarlierRelease = c.ClusterVersion == 0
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
	d.layout = layout{description: expected}
	return d.FenceEarlierReleases()
}

// IsFromEarlierRelease reports whether Open found the directory of a release without cluster versions.
func (d *Directory) IsFromEarlierRelease() bool { return d.layout.isEarlierRelease }

// FenceEarlierReleases writes the layout file in a version that the releases without cluster versions refuse.
func (d *Directory) FenceEarlierReleases() error {
	return diskfile.Write(d.GetFileSystem(), d.getLayoutPath(), formats.LayoutFile, func(c *codec.Coder) { codec.String(c, &d.layout.description) })
}
