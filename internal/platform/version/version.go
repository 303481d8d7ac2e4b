// Package version identifies the running binary and its active cluster version.
package version

import (
	"fmt"
	"runtime/debug"

	"github.com/vurelia/onetrip/internal/platform/formats"
)

// Release is the semantic version of this source tree.
const Release = "0.6.0"

// Build describes a binary.
type Build struct {
	Release string `json:"release"`
	// Commit ends in "-modified" if the work tree had changes, and is "unknown" for a build outside a repository.
	Commit string `json:"commit"`
	Range
}

// Current describes the running binary.
var Current = Build{Release, readCommit(), Range{formats.MinCluster, formats.MaxCluster}}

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
	return fmt.Sprintf("onetrip %s, commit %s, %v", b.Release, b.Commit, b.Range)
}
