package command

import (
	"bytes"
	"errors"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/command/script"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// A proposal must declare its token. So the client's node runs a script on empty keys up to its TOKEN call, and compiles
// it as if it followed ONCE. At a replica, the call only verifies that token.

// maxProbeSteps bounds that run, which delays the node's other connections.
const maxProbeSteps = 100_000

var (
	errProbeFinished = errors.New("the probe has reached TOKEN or a write")
	errScriptToken   = errors.New("ERR a script must call 'TOKEN' before its writes, whatever its keys contain, with a token from its arguments; " +
		"after ONCE or in a transaction, that must be their token")
)

// emptyState is a State without rows, for reads of keys.
type emptyState struct{ State }

func (emptyState) Get([]byte) ([]byte, bool) { return nil, false }

// tokenProbe is the script.Host of probeScript.
type tokenProbe struct {
	*scriptHost
	token    registry.Token
	hasToken bool
}

// findScriptToken returns the token that the script of a valid EVAL names if all keys are absent. It runs the script up
// to its TOKEN call or its first write. Execution reports any error.
func findScriptToken(arguments [][]byte, options Options) (token registry.Token, hasToken bool) {
	compiled, err := options.Scripts.LoadScript(arguments[1])
	if err != nil {
		return token, false
	}
	probe := tokenProbe{scriptHost: scriptHostPool.Get().(*scriptHost)}
	defer probe.returnToPool()
	probe.isReadOnly = false
	keys, scriptArguments, _ := splitCallKeys(arguments)
	probe.setKeys(keys)
	probe.setPermissions(options.Permissions, new(scriptTotals), true)
	_, _ = probe.runner.RunScript(nil, compiled, &script.Invocation{
		Keys: keys, Arguments: scriptArguments, Host: &probe,
		Limits: script.Limits{Steps: maxProbeSteps, MemoryBytes: maxScriptMemoryBytes, CallDepth: maxScriptCallDepth},
	})
	return probe.token, probe.hasToken
}

// CallCommand implements script.Host.
func (p *tokenProbe) CallCommand(arguments [][]byte) (reply []byte, err error) {
	spec, err := FindSpec(arguments)
	switch {
	case err != nil:
		return registry.EncodeError(err), nil
	case spec.Name == "token":
		p.token, err = spec.ParseToken(spec, copyArguments(arguments))
		p.hasToken = err == nil
		return nil, errProbeFinished
	case spec.Name == "check":
		return []byte(resp.OK), nil
	case spec.IsWrite() || !spec.IsQueueable() || isScriptCommand(spec):
		return nil, errProbeFinished
	}
	parsed, err := parseCommand(spec, arguments)
	if err != nil {
		return registry.EncodeError(err), nil
	}
	read := program{instructions: []registry.Instruction{parsed}}
	if reply, ok := Read(emptyState{}, formats.MaxCluster, order.NewInstant(order.Timestamp(time.Hour)), read.encodePayload()); ok {
		return reply, nil
	}
	return nil, errProbeFinished
}

// CheckPermission implements script.Host without an executor.
func (p *tokenProbe) CheckPermission(arguments [][]byte) (isKnownCommand, isAllowed bool) {
	return p.checkPermissionOf(Lookup(arguments[0]), arguments)
}

// verifyToken aborts the run unless a TOKEN call names the program's token, and precedes every write of a script.
func (h *scriptHost) verifyToken(spec *registry.Spec, arguments [][]byte) (reply []byte, err error) {
	x := h.executor
	token, err := spec.ParseToken(spec, arguments)
	if err == nil {
		err = h.admitKeys(spec, arguments)
	}
	if err == nil && (x.scripts.writtenBytes > 0 || !bytes.Equal(x.program.tokenKey, rowformat.BuildTokenKey(slotmap.GetSlot(token.Key), token.Name))) {
		err = errScriptToken
	}
	return []byte(resp.OK), err
}
