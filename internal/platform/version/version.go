// Package version identifies the running binary.
package version

import (
	"fmt"
	"runtime/debug"
)

// Release is the semantic version of this source tree.
const Release = "0.4.0"

// A cluster version names the wire formats, disk formats and commands that the nodes of a cluster share.
const (
	minClusterVersion = 1
	maxClusterVersion = 1
)

// Build describes a binary.
type Build struct {
	Release string `json:"release"`
	// Commit ends in "-modified" if the work tree had changes, and is "unknown" for a build outside a repository.
	Commit            string `json:"commit"`
	MinClusterVersion int    `json:"min_cluster_version"`
	MaxClusterVersion int    `json:"max_cluster_version"`
}

// Current describes the running binary.
var Current = Build{Release, readCommit(), minClusterVersion, maxClusterVersion}

func readCommit() string {
	commit, suffix := "unknown", ""
	if info, isEmbedded := debug.ReadBuildInfo(); isEmbedded {
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				commit = fmt.Sprintf("%.12s", setting.Value)
			} else if setting.Key == "vcs.modified" && setting.Value == "true" {
				suffix = "-modified"
			}
		}
	}
	return commit + suffix
}

func (b Build) String() string {
	return fmt.Sprintf("onetrip %s, commit %s, cluster versions %d to %d", b.Release, b.Commit, b.MinClusterVersion, b.MaxClusterVersion)
}
