package config

import (
	"fmt"

	"github.com/pelletier/go-toml/v2"
)

// document is the schema of the file. Encode writes the comment tags above their keys.
// Durations have type any so that a number without a unit gets the error of an invalid duration.
type document struct {
	Name                 string      `toml:"name" comment:"Name of the cluster. Every node reads an identical copy of this file."`
	Scheme               string      `toml:"scheme" comment:"Initial commit scheme: auto, leader, fast-quorum, fixed-quorum, leaderless, witness or advance-close."`
	PartitionCount       *int        `toml:"partition_count,omitempty" comment:"Number of independently replicated slot ranges. Default: the node count of the largest site. 'onetrip reconfigure' applies a change."`
	StatusInterval       any         `toml:"status_interval" comment:"Time between a replica's log flushes under load. A longer interval saves CPU and adds latency."`
	TokenRetention       any         `toml:"token_retention" comment:"How long the result of a write with a ONCE or TOKEN token is kept."`
	ChangeRetention      any         `toml:"change_retention,omitempty" comment:"How long changes stay on disk for 'onetrip changes'. Unset by default."`
	StaleReadLimit       any         `toml:"stale_read_limit" comment:"How long a site without a quorum keeps answering STALEGET."`
	MaxClockError        any         `toml:"max_clock_error,omitempty" comment:"Turns on local reads. Every node's wall clock must be within this of the true time."`
	DrainDelay           any         `toml:"drain_delay" comment:"How long a stopping node keeps serving after /readyz fails, so that a load balancer can notice."`
	ShardTopology        string      `toml:"shard_topology,omitempty" comment:"With owners, each shard_address is the master of its node's slots, as in Redis Cluster. Default: handshake."`
	CacheBytes           int64       `toml:"cache_bytes,omitempty" comment:"Memory for each node's cached data, used as data arrives."`
	FaultFile            string      `toml:"fault_file,omitempty" comment:"Turns on delay and fault injection from this file. For tests only."`
	CertificateDirectory string      `toml:"certificate_directory,omitempty" comment:"Turns on TLS for every address. 'onetrip certificates' writes the files."`
	CertificateHosts     []string    `toml:"certificate_hosts,omitempty" comment:"Further host names and IP addresses for every node's certificate."`
	IsInsecure           bool        `toml:"insecure,omitempty" comment:"Permits listening beyond loopback without TLS or users."`
	Users                []userTable `toml:"user,omitempty" comment:"Logins for clients and the admin API. role is monitor, read-only, read-write or admin. 'onetrip user' prints a table."`
	Sites                []siteTable `toml:"site" comment:"An odd number of sites, from 3 to 9, in a fixed order. weight is the relative share of client traffic."`
	Nodes                []nodeTable `toml:"node" comment:"At least one node for each site, in a fixed order. An address without a host is on 127.0.0.1.\nA relative path is relative to this file."`
}

type userTable struct {
	Name         string   `toml:"name"`
	Role         string   `toml:"role"`
	PasswordHash string   `toml:"password_hash"`
	KeyPatterns  []string `toml:"key_patterns,omitempty"`
}

type siteTable struct {
	Name   string   `toml:"name"`
	Weight *float64 `toml:"weight"`
}

type nodeTable struct {
	Name          string `toml:"name"`
	Site          string `toml:"site"`
	ClientAddress string `toml:"client_address"`
	PeerAddress   string `toml:"peer_address"`
	AdminAddress  string `toml:"admin_address"`
	ShardAddress  string `toml:"shard_address,omitempty"`
	DataDirectory string `toml:"data_directory"`

	ClientListenAddress string `toml:"client_listen_address,omitempty"`
	PeerListenAddress   string `toml:"peer_listen_address,omitempty"`
	AdminListenAddress  string `toml:"admin_listen_address,omitempty"`
	ShardListenAddress  string `toml:"shard_listen_address,omitempty"`
}

// Encode validates the cluster and returns it as a commented file that Load accepts.
func (c *Cluster) Encode() ([]byte, error) {
	if err := c.Validate(); err != nil {
		return nil, err
	}
	file := document{
		Name:           c.Name,
		Scheme:         c.Scheme,
		StatusInterval: c.StatusInterval.String(),
		TokenRetention: c.TokenRetention.String(),
		StaleReadLimit: c.StaleReadLimit.String(),
		DrainDelay:     c.DrainDelay.String(),
		ShardTopology:  string(c.ShardTopology),
		CacheBytes:     c.CacheBytes,
		FaultFile:      c.FaultFile,

		CertificateDirectory: c.CertificateDirectory,
		CertificateHosts:     c.CertificateHosts,
		IsInsecure:           c.IsInsecure,
	}
	if c.ChangeRetention != 0 {
		file.ChangeRetention = c.ChangeRetention.String()
	}
	if c.MaxClockError != 0 {
		file.MaxClockError = c.MaxClockError.String()
	}
	if c.PartitionCount != c.getLargestSiteSize() {
		file.PartitionCount = &c.PartitionCount
	}
	for _, user := range c.Users {
		file.Users = append(file.Users, user.buildTable())
	}
	for _, site := range c.Sites {
		file.Sites = append(file.Sites, siteTable{Name: site.Name, Weight: &site.Weight})
	}
	for _, node := range c.Nodes {
		file.Nodes = append(file.Nodes, nodeTable(node))
	}
	content, err := toml.Marshal(file)
	if err != nil {
		return nil, fmt.Errorf("encode configuration: %w", err)
	}
	return content, nil
}
