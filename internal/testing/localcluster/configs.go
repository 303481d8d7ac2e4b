package localcluster

import (
	"cmp"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vurelia/onetrip/internal/cluster/clusterfile"
	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/platform/diskfile"
)

// This file derives the configuration files and cluster.json from the manifest.

// buildConfig returns the nodes' configuration, with paths relative to the data directory.
func (m *manifest) buildConfig(listed *memberList) *config.Cluster {
	cluster := &config.Cluster{
		Name:            "local",
		Scheme:          m.Scheme,
		PartitionCount:  m.getPartitionCount(listed),
		StatusInterval:  m.StatusInterval,
		TokenRetention:  cmp.Or(m.TokenRetention, config.DefaultTokenRetention),
		StaleReadLimit:  config.DefaultStaleReadLimit,
		ChangeRetention: m.ChangeRetention,
		MaxClockError:   m.MaxClockError,
		DrainDelay:      m.DrainDelay,
		ShardTopology:   m.ShardTopology,
		CacheBytes:      m.CacheBytes,
		FaultFile:       faultFileName,
	}
	for index, site := range listed.Sites {
		cluster.Sites = append(cluster.Sites, config.Site{Name: site, Weight: m.SiteWeights[index]})
	}
	for _, node := range listed.Nodes {
		offsets := m.listPortOffsets([]memberListNode{node})
		cluster.Nodes = append(cluster.Nodes, config.Node{
			Name:          node.Name,
			Site:          listed.Sites[node.Site],
			ClientAddress: m.getAddress(offsets[0]),
			PeerAddress:   m.getAddress(offsets[1]),
			AdminAddress:  m.getAddress(offsets[2]),
			ShardAddress:  m.getAddress(offsets[3]),
			DataDirectory: filepath.Join(nodesDirectoryName, node.Name),
		})
	}
	return cluster
}

// buildClusterFile returns the content of cluster.json for the given absolute data directory.
func (m *manifest) buildClusterFile(listed *memberList, directory string) *clusterfile.File {
	file := &clusterfile.File{Sites: listed.Sites}
	for _, node := range m.buildConfig(listed).Nodes {
		file.Nodes = append(file.Nodes, clusterfile.Node{
			Name:          node.Name,
			Site:          node.Site,
			ClientAddress: node.ClientAddress,
			AdminAddress:  node.AdminAddress,
			ShardAddress:  node.ShardAddress,
			DataDirectory: filepath.Join(directory, node.DataDirectory),
		})
	}
	return file
}

// writeConfigs writes the manifest and the nodes' configuration. Removed nodes keep the previous one.
func (m *manifest) writeConfigs(directory string) error {
	if err := m.saveToDirectory(directory); err != nil {
		return err
	}
	const header = "# 'onetrip local' overwrites this file at every start. Copy it to describe a cluster of your own.\n\n"
	for _, listed := range m.listMemberLists() {
		name := configName
		if listed == m.Previous {
			name = previousConfigName
		}
		content, err := m.encodeConfig(listed, directory)
		if err == nil {
			err = diskfile.Replace(vfs.Default, filepath.Join(directory, name), append([]byte(header), content...))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
