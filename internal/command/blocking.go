package command

import (
	"math"
	"strconv"
	"time"

	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// multiPopArgumentCount counts the name, timeout, key count and end of BLMPOP and BZMPOP.
const multiPopArgumentCount = 4

var countCommandsByType = map[rowformat.ValueType]string{rowformat.TypeList: "llen", rowformat.TypeSortedSet: "zcard"}

// Wait describes what a blocking command waits for after a null reply.
type Wait struct {
	// QueueName is short, and equal only for waits whose probes of one key are equal.
	QueueName string
	// Timeout is 0 if there is none.
	Timeout time.Duration
	// Probes has a KindStaleRead for each awaited key.
	Probes []Operation
	// CountMembers returns the number of members that attempts could take, from the reply to a probe.
	CountMembers func(reply []byte) int
	// MaxTakenCount is the number of members that one attempt may remove.
	MaxTakenCount int
}

// CompileWait takes a command with a Spec.Blocking.
func CompileWait(spec *registry.Spec, arguments [][]byte) (wait Wait, err error) {
	if spec.Blocking.Type == rowformat.TypeStream {
		return compileStreamWait(arguments)
	}
	timeout := arguments[len(arguments)-1]
	if spec.Blocking.HasLeadingTimeout {
		timeout = arguments[1]
	}
	if wait.Timeout, err = registry.ParseTimeout(timeout); err != nil {
		return Wait{}, err
	}
	keys, err := listAwaitedKeys(spec, arguments)
	if err != nil {
		return Wait{}, err
	}
	wait.QueueName, wait.CountMembers, wait.MaxTakenCount = spec.Blocking.Type.String(), decodeMemberCount, 1
	if spec.Blocking.HasLeadingTimeout && len(arguments) > len(keys)+multiPopArgumentCount {
		count, _ := strconv.Atoi(string(arguments[len(arguments)-1])) // The first attempt has checked COUNT.
		wait.MaxTakenCount = min(count, math.MaxInt32)
	}
	name := []byte(countCommandsByType[spec.Blocking.Type])
	for _, key := range keys {
		probe, err := compileRead(Lookup(name), [][]byte{name, key}, KindStaleRead, Options{})
		if err != nil {
			return Wait{}, err
		}
		wait.Probes = append(wait.Probes, probe)
	}
	return wait, nil
}

func listAwaitedKeys(spec *registry.Spec, arguments [][]byte) ([][]byte, error) {
	keys, err := appendKeys(nil, spec, arguments)
	if err == nil && spec.Blocking.HasDestination {
		keys = keys[:len(keys)-1]
	}
	return keys, err
}

// CompileEmptinessRead takes a blocking pop of lists or sorted sets. The read returns 0 exactly if the pop would return null.
func CompileEmptinessRead(spec *registry.Spec, arguments [][]byte, options Options) (Operation, error) {
	keys, err := listAwaitedKeys(spec, arguments)
	if err != nil {
		return Operation{}, err
	}
	name := []byte("exists")
	return CompileWithSpec(Lookup(name), append([][]byte{name}, keys...), options)
}

// decodeMemberCount returns 0 for an error, so the wait outlasts an outage, and a value of another type.
func decodeMemberCount(reply []byte) int {
	count, _, _ := resp.CutToken(reply)
	return int(count.Integer)
}
