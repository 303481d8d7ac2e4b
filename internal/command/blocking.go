package command

import (
	"time"

	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

var countCommandsByType = map[rowformat.ValueType]string{rowformat.TypeList: "llen", rowformat.TypeSortedSet: "zcard"}

// Wait describes what a blocking command waits for after a null reply.
type Wait struct {
	Type rowformat.ValueType
	// Timeout is 0 if there is none.
	Timeout time.Duration
	// Probes has a KindStaleRead for each awaited key, which replies with the number of its members.
	Probes []Operation
}

// CompileWait takes a command with a Spec.Blocking.
func CompileWait(spec *registry.Spec, arguments [][]byte) (wait Wait, err error) {
	timeout := arguments[len(arguments)-1]
	if spec.Blocking.HasLeadingTimeout {
		timeout = arguments[1]
	}
	if wait.Timeout, err = registry.ParseTimeout(timeout); err != nil {
		return Wait{}, err
	}
	keys, err := appendKeys(nil, spec, arguments)
	if err != nil {
		return Wait{}, err
	}
	if spec.Blocking.HasDestination {
		keys = keys[:len(keys)-1]
	}
	wait.Type = spec.Blocking.Type
	name := []byte(countCommandsByType[wait.Type])
	for _, key := range keys {
		probe, err := compileRead(Lookup(name), [][]byte{name, key}, KindStaleRead, Options{})
		if err != nil {
			return Wait{}, err
		}
		wait.Probes = append(wait.Probes, probe)
	}
	return wait, nil
}
