package stream

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"github.com/vurelia/onetrip/internal/command/collection"
	"github.com/vurelia/onetrip/internal/command/registry"
)

// subcommand is a form of XGROUP or XINFO. Its key is argument 2.
type subcommand struct {
	name  string
	arity int
	run   callFunction
}

type subcommandTable []subcommand

func (t subcommandTable) newSpec(name, flags string) *registry.Spec {
	spec := newSpec(name, -2, flags, func(c *call, arguments [][]byte) error {
		run, err := t.findFunction(name, arguments)
		if err != nil {
			return err
		}
		return run(c, arguments)
	})
	spec.KeyRange = registry.KeyRange{FirstKey: 2, LastKey: 2, KeyStep: 1}
	spec.FindKeys = func(arguments [][]byte) ([]int, error) {
		if _, err := t.findFunction(name, arguments); err != nil {
			return nil, err
		}
		return []int{spec.FirstKey}, nil
	}
	return spec
}

func (t subcommandTable) findFunction(name string, arguments [][]byte) (callFunction, error) {
	switch index := slices.IndexFunc(t, func(s subcommand) bool { return registry.IsKeyword(arguments[1], s.name) }); {
	case registry.IsKeyword(arguments[1], "help"):
		var names []string
		for _, s := range t {
			names = append(names, strings.ToUpper(s.name))
		}
		return nil, fmt.Errorf("ERR %s has no help text; its subcommands are %s", strings.ToUpper(name), strings.Join(names, ", "))
	case index < 0:
		return nil, fmt.Errorf("ERR unknown subcommand '%s'. Try %s HELP.", registry.QuoteText(arguments[1], registry.MaxQuotedBytes), strings.ToUpper(name)) //nolint:revive,staticcheck // the text of Redis
	case !registry.MatchArity(t[index].arity, len(arguments)):
		return nil, registry.NewArityError(name + "|" + t[index].name)
	default:
		return t[index].run, nil
	}
}

// requireGroup returns the group of the open stream with name, or the error of a subcommand for its absence.
func (c *call) requireGroup(name []byte) (*collection.Group, error) {
	if group := c.stream.FindGroup(name); group != nil {
		return group, nil
	}
	return nil, fmt.Errorf("NOGROUP No such consumer group '%s' for key name '%s'", quoteName(name), quoteName(c.key))
}

func newSubcommandSyntaxError(arguments [][]byte) error {
	return newRefusal(fmt.Sprintf("unknown subcommand or wrong number of arguments for '%s'. Try %s HELP.", arguments[1], bytes.ToUpper(arguments[0])))
}
