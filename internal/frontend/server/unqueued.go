package server

import (
	"fmt"
	"slices"
	"strings"

	"github.com/vurelia/onetrip/internal/command/registry"
)

// unqueuedGuards lists which of CHECK and TOKEN a connection has sent outside MULTI. The writes pipelined behind
// one would run unguarded, and RESP does not mark the end of a pipeline. So the connection's writes are refused until
// it sends RESET, or DISCARD outside MULTI. See journal/design/unqueued-guards.md.
type unqueuedGuards []*registry.Spec

func (g *unqueuedGuards) addGuard(spec *registry.Spec) {
	if !slices.Contains(*g, spec) {
		*g = append(*g, spec)
	}
}

// checkCommands returns an error if commands, which are one command or one transaction, have a write and lack any of g.
func (g unqueuedGuards) checkCommands(commands ...*registry.Spec) error {
	isWrite := func(spec *registry.Spec) bool { return spec.Class == registry.ClassWrite }
	for _, guard := range g {
		if slices.ContainsFunc(commands, isWrite) && !slices.Contains(commands, guard) {
			return fmt.Errorf("ERR write refused: this connection sent %[1]s without MULTI; queue %[1]s and its writes between MULTI "+
				"and EXEC, and send DISCARD to allow other writes again", strings.ToUpper(guard.Name))
		}
	}
	return nil
}
