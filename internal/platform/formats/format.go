// Package formats has the table through which a cluster version selects the version of each wire and disk format.
package formats

import (
	"fmt"

	"github.com/vurelia/onetrip/internal/platform/codec"
)

// Cluster is a cluster version. It selects the wire formats, disk formats and commands that the nodes of a cluster
// share. Zero stands for the releases up to 482090b, which had none.
type Cluster uint8

// FirstCluster is the version at which a cluster of an earlier release continues.
const FirstCluster Cluster = 1

// Format is one encoding on the wire or on disk.
type Format struct {
	name   string
	oldest uint8
	// written has the format version of each cluster version from FirstCluster on, in ascending order.
	written []uint8
}

// New returns a row of the table of formats.
func New(name string, oldest uint8, written ...uint8) *Format {
	return &Format{name, oldest, written}
}

// SelectVersion returns the format version that clusterVersion writes. clusterVersion must not be zero.
func (f *Format) SelectVersion(clusterVersion Cluster) uint8 {
	return f.written[min(int(clusterVersion), len(f.written))-1]
}

// FindClusterVersion returns the first cluster version that writes formatVersion, or zero if none does.
func (f *Format) FindClusterVersion(formatVersion uint8) Cluster {
	for index, written := range f.written {
		if written == formatVersion {
			return FirstCluster + Cluster(index)
		}
	}
	return 0
}

// IsReadable reports whether this binary decodes formatVersion.
func (f *Format) IsReadable(formatVersion uint8) bool {
	return f.oldest <= formatVersion && formatVersion <= f.SelectVersion(MaxCluster)
}

// DescribeReadable returns the end of an error message for a version that fails IsReadable.
func (f *Format) DescribeReadable() string {
	if newest := f.SelectVersion(MaxCluster); newest != f.oldest {
		return fmt.Sprintf("this binary reads versions %d to %d", f.oldest, newest)
	}
	return fmt.Sprintf("this binary reads version %d", f.oldest)
}

// Serialize encodes the format version of clusterVersion, or decodes a readable one. It sets c.ClusterVersion.
func (f *Format) Serialize(c *codec.Coder, clusterVersion Cluster) {
	formatVersion := f.SelectVersion(clusterVersion)
	f.SerializeVersion(c, &formatVersion)
}

// SerializeVersion is Serialize for a structure that keeps its format version.
func (f *Format) SerializeVersion(c *codec.Coder, formatVersion *uint8) {
	if codec.Unsigned(c, formatVersion); !f.IsReadable(*formatVersion) {
		c.Fail("%s has format version %d; %s", f.name, *formatVersion, f.DescribeReadable())
	}
	c.ClusterVersion = uint8(f.FindClusterVersion(*formatVersion))
}
