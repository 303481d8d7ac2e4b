package command

import (
	"errors"
	"fmt"
	"slices"

	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/platform/formats"
)

// errUnknownClusterVersion replaces a final error that a later cluster version would not give, unless version.Active.IsKnown.
var errUnknownClusterVersion = errors.New("NOQUORUM this node has not confirmed its cluster version, which decides whether this command is valid" + resp.RefusalSuffix)

// hashName ignores the letter case of name, which must not be empty.
func hashName(name []byte) uint8 {
	const caseBit = 'a' - 'A'
	return (name[0]|caseBit)*31 + (name[len(name)-1]|caseBit)*7 + uint8(len(name))
}

// Lookup returns the Spec of the command with this name in any letter case, or nil if no cluster version has one.
func Lookup(name []byte) *registry.Spec { return lookupInVersion(name, formats.MaxCluster) }

func lookupInVersion(name []byte, clusterVersion formats.Cluster) *registry.Spec {
	if len(name) == 0 {
		return nil
	}
	for _, spec := range specsByHash[hashName(name)] {
		if registry.IsKeyword(name, spec.Name) && spec.MinClusterVersion <= clusterVersion {
			return spec
		}
	}
	return nil
}

// ListSpecs returns every command of every cluster version. The caller must not modify a Spec.
func ListSpecs() []*registry.Spec { return slices.Clone(specs) }

// CountSpecs returns the number of commands of all cluster versions.
func CountSpecs() int { return len(specs) }

// FindSpec returns the Spec of arguments[0], or Redis's error for an unknown command or a wrong
// argument count. It finds the commands of every cluster version.
func FindSpec(arguments [][]byte) (*registry.Spec, error) {
	return findSpecInVersion(arguments, formats.MaxCluster)
}

// FindSpec is the function of that name for the commands of o.ClusterVersion.
func (o Options) FindSpec(arguments [][]byte) (*registry.Spec, error) {
	isVersionKnown := o.ClusterVersion.IsKnown()
	spec, err := findSpecInVersion(arguments, o.ClusterVersion.Get())
	if err != nil && !isVersionKnown {
		if spec, err = FindSpec(arguments); err == nil {
			return nil, errUnknownClusterVersion
		}
	}
	return spec, err
}

func findSpecInVersion(arguments [][]byte, clusterVersion formats.Cluster) (*registry.Spec, error) {
	if len(arguments) == 0 {
		return nil, errors.New("ERR empty command")
	}
	spec := lookupInVersion(arguments[0], clusterVersion)
	if spec == nil {
		return nil, newUnknownCommandError(arguments)
	}
	if !registry.MatchArity(spec.Arity, len(arguments)) {
		return nil, registry.NewArityError(spec.Name)
	}
	return spec, nil
}

func newUnknownCommandError(arguments [][]byte) error {
	message := fmt.Sprintf("ERR unknown command '%s'", registry.QuoteText(arguments[0], registry.MaxQuotedBytes))
	listed := ""
	for _, argument := range arguments[1:] {
		if len(listed) >= registry.MaxQuotedBytes {
			break
		}
		listed += fmt.Sprintf("'%s' ", registry.QuoteText(argument, registry.MaxQuotedBytes-len(listed)))
	}
	if listed != "" {
		message += ", with args beginning with: " + listed
	}
	return errors.New(message)
}

// GetKeys returns the keys among arguments, for COMMAND GETKEYS. For a command that takes no keys it returns nil, and checks no arguments.
func GetKeys(arguments [][]byte) ([][]byte, error) {
	var spec *registry.Spec
	if len(arguments) > 0 {
		spec = Lookup(arguments[0])
	}
	switch {
	case spec == nil:
		return nil, errors.New("ERR Invalid command specified")
	case spec.KeyStep == 0 && spec.FindKeys == nil:
		return nil, nil
	case !registry.MatchArity(spec.Arity, len(arguments)):
		return nil, errors.New("ERR Invalid number of arguments specified for command")
	}
	if spec.ParseToken != nil {
		if token, _ := spec.ParseToken(spec, arguments); token.Command != nil {
			if _, err := findOnceTarget(token.Command, Options{}); err != nil {
				return nil, err
			}
			return GetKeys(token.Command)
		}
	}
	keys, err := appendKeys([][]byte{}, spec, arguments)
	if err != nil {
		return nil, errors.New("ERR Invalid arguments specified for command")
	}
	return keys, nil
}

// FindKeys is GetKeys for a command whose spec is known. It returns no key if the arguments are invalid. The result may alias
// arguments, so that the most frequent commands need no allocation.
func FindKeys(spec *registry.Spec, arguments [][]byte) (keys [][]byte) {
	switch {
	case !registry.MatchArity(spec.Arity, len(arguments)):
	case spec.Class == registry.ClassCall:
		keys, _, _ = splitCallKeys(arguments)
	case spec.FindKeys == nil && spec.ParseToken == nil && spec.KeyStep != 0 && spec.LastKey == spec.FirstKey && spec.FirstKey < len(arguments):
		keys = arguments[spec.FirstKey : spec.FirstKey+1]
	default:
		keys, _ = GetKeys(arguments)
	}
	return keys
}

// typicalKeyCount is the number of keys of one command whose indexes need no allocation.
const typicalKeyCount = 8

// appendKeys appends the keys among arguments, whose count satisfies the arity of spec.
func appendKeys(keys [][]byte, spec *registry.Spec, arguments [][]byte) ([][]byte, error) {
	indexes, err := spec.AppendKeyIndexes(make([]int, 0, typicalKeyCount), arguments)
	for _, index := range indexes {
		keys = append(keys, arguments[index])
	}
	return keys, err
}
