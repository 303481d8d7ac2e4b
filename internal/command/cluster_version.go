package command

import (
	"fmt"

	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/platform/formats"
)

// GetClusterVersion returns the cluster version whose commands, rules and row formats apply. That of a proposal is in
// its payload, so that every replica and every replay has the same.
func (x *executor) GetClusterVersion() formats.Cluster { return x.rules.clusterVersion }

// lookupCommand is Lookup for a command that another one calls.
func (x *executor) lookupCommand(name []byte) *registry.Spec {
	return lookupInVersion(name, x.GetClusterVersion())
}

// checkMinClusterVersion returns an error unless a payload shows whether its cluster version has the command of spec.
func checkMinClusterVersion(spec *registry.Spec) error {
	if required := spec.MinClusterVersion; required != 0 && formats.Payload.FindClusterVersion(formats.Payload.SelectVersion(required)) != required {
		return fmt.Errorf("command %q has the MinClusterVersion %d, which needs a new version of formats.Payload", spec.Name, required)
	}
	return nil
}
