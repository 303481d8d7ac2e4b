package command

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/command/script"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// The limits on all scripts of one program together. Results depend on them, so they are part of the log's format.
const (
	// maxScriptArguments bounds the arguments of calls, each of which can cost a command far more than a step.
	maxScriptArguments    = 500_000
	maxScriptMemoryBytes  = 16 << 20
	maxScriptWrittenBytes = 4 << 20
	maxScriptCallDepth    = 200
)

// scriptLimits are the limits that depend on the cluster version.
type scriptLimits struct{ stepCount, keyCount, argumentCount, exactRehashBytes int }

func (x *executor) getScriptLimits() scriptLimits {
	if x.GetClusterVersion() < 2 {
		return scriptLimits{stepCount: 1_000_000, keyCount: 8192, argumentCount: math.MaxInt}
	}
	return scriptLimits{stepCount: 5_000_000, keyCount: 32_768, argumentCount: maxScriptArguments, exactRehashBytes: maxScriptMemoryBytes / 4}
}

var (
	errScriptArguments   = registry.NewLimitError("script", maxScriptArguments, "arguments of calls")
	errScriptMemory      = registry.NewLimitError("script", maxScriptMemoryBytes, "bytes (16 MiB) of allocations")
	errScriptWrittenSize = registry.NewLimitError("script", maxScriptWrittenBytes, "bytes (4 MiB) in the arguments of writes")
	errScriptCommand     = errors.New("ERR Unknown Redis command called from script")
	errScriptWriteFlag   = errors.New("ERR Can not execute a script with write flag using *_ro command.") //nolint:revive,staticcheck // the text of Redis
	errScriptArity       = errors.New("ERR Wrong number of args calling Redis command from script")

	oversizedCallReply = registry.EncodeError(errReplySize)
)

// executedScripts saves the executor a compilation, and holds the costs of scripts. No result depends on its content.
var executedScripts ScriptCache

// scriptTotals is the state of all scripts of one program.
type scriptTotals struct {
	usage         script.Usage
	writtenBytes  int
	argumentCount int
	needsRerun    bool // see prepareRerun
	// matcher is nil unless the user is restricted.
	matcher *scriptKeyMatcher
	// abortError, unless nil, is the reply of the program, which then has no effect.
	abortError error
}

// scriptHost implements script.Host for one run at a time.
type scriptHost struct {
	runner     *script.Runner
	executor   *executor
	limits     scriptLimits
	sortedKeys [][]byte
	// sortedSlots is empty until the script accesses a key outside KEYS. It then has the slots of sortedKeys.
	sortedSlots []uint16
	permissions KeyPermissions
	isReadOnly  bool
	needsSlot   bool
	callCount   int
}

var scriptHostPool = sync.Pool{New: func() any { return &scriptHost{runner: script.NewRunner()} }}

func runEval(tx registry.Transaction, arguments [][]byte) error {
	x := tx.(*executor)
	if x.scripts.abortError != nil {
		return x.scripts.abortError
	}
	cached, compiled, err := executedScripts.loadEntry(arguments[1])
	if err != nil {
		return err
	}
	keys, scriptArguments, err := splitCallKeys(arguments)
	if err != nil {
		return err
	}
	if compiled.HasShebang && compiled.Flags&script.FlagNoWrites == 0 && hasTrait(x.caller, registry.TraitReadOnly) {
		return errScriptWriteFlag
	}
	reply, err := x.runScript(cached, compiled, keys, scriptArguments)
	switch {
	case err == nil:
		x.reply.BulkBytes += len(reply)
		x.reply.WriteEncoded(reply)
	case errors.Is(err, script.ErrStepLimit):
		err = registry.NewLimitError("script", x.getScriptLimits().stepCount, "steps")
	case errors.Is(err, script.ErrMemoryLimit):
		err = errScriptMemory
	case errors.Is(err, script.ErrDepthLimit):
		err = fmt.Errorf("ERR %w", err)
	case errors.Is(err, script.ErrInternal): // A token may record the reply, and the text of a panic depends on the binary.
		err = fmt.Errorf("ERR %w", script.ErrInternal)
	}
	x.scripts.abortError = err
	return err
}

func (x *executor) runScript(cached *cachedScript, compiled *script.Script, keys, arguments [][]byte) (reply []byte, err error) {
	h := scriptHostPool.Get().(*scriptHost)
	h.executor, h.limits, h.callCount, h.needsSlot = x, x.getScriptLimits(), 0, false
	h.isReadOnly = compiled.Flags&script.FlagNoWrites != 0 || hasTrait(x.caller, registry.TraitReadOnly)
	h.setKeys(keys)
	h.setPermissions(&x.program.permissions, &x.scripts, x.GetClusterVersion() >= 2)

	total := &x.scripts.usage
	seed := uint64(x.position.Timestamp)
	if x.isReading {
		seed = x.GetRandomSeed()
	}
	reply, err = h.runner.RunScript(nil, compiled, &script.Invocation{
		Keys: keys, Arguments: arguments, Host: h, Seed: seed + uint64(total.Steps),
		Limits: script.Limits{
			Steps: h.limits.stepCount - total.Steps, MemoryBytes: maxScriptMemoryBytes - total.MemoryBytes, CallDepth: maxScriptCallDepth, ExactRehashBytes: h.limits.exactRehashBytes,
		},
	})
	usage := h.runner.GetUsage()
	total.Steps += usage.Steps
	total.MemoryBytes += usage.MemoryBytes

	if h.needsSlot {
		cached.needsSlot.Store(true)
	}
	if x.scripts.matcher.isExhausted() {
		err = errScriptMatchSteps
	}
	h.returnToPool()
	return reply, err
}

func (h *scriptHost) setKeys(keys [][]byte) {
	h.sortedKeys, h.sortedSlots = append(h.sortedKeys[:0], keys...), h.sortedSlots[:0]
	slices.SortFunc(h.sortedKeys, bytes.Compare)
}

func (h *scriptHost) returnToPool() {
	h.executor, h.permissions = nil, KeyPermissions{}
	clear(h.sortedKeys)
	scriptHostPool.Put(h)
}

// CallCommand implements script.Host.
func (h *scriptHost) CallCommand(arguments [][]byte) (reply []byte, err error) {
	x, spec := h.executor, h.executor.lookupCommand(arguments[0])
	h.callCount++
	switch x.scripts.argumentCount += len(arguments); {
	case x.scripts.argumentCount > h.limits.argumentCount:
		return nil, errScriptArguments
	case spec == nil:
		return registry.EncodeError(errScriptCommand), nil
	case !registry.MatchArity(spec.Arity, len(arguments)):
		return registry.EncodeError(errScriptArity), nil
	case spec.Name == "token" && !h.isReadOnly:
		return h.verifyToken(spec, arguments)
	case spec.Name == "check":
		return h.runCheck(spec, arguments)
	case !spec.IsQueueable() || isScriptCommand(spec):
		return registry.EncodeError(errNotCallable), nil
	case spec.IsWrite() && h.isReadOnly:
		return registry.EncodeError(errWriteFromRead), nil
	case spec.IsWrite():
		if x.scripts.writtenBytes += countBytes(arguments); x.scripts.writtenBytes > maxScriptWrittenBytes {
			return nil, errScriptWrittenSize
		}
	}
	if err := h.admitKeys(spec, arguments); err != nil {
		return nil, err
	}
	reply, limitError := x.runCall(arguments)
	switch {
	case x.copiedBytes > maxCopiedBytes:
		return nil, errCopiedSize
	case bytes.Equal(reply, oversizedCallReply): // The runner cannot charge for the discarded reply.
		return nil, errReplySize
	case limitError != nil && x.GetClusterVersion() >= 2:
		return nil, limitError
	}
	return reply, nil
}

// runCheck evaluates a CHECK on the script's current state, and aborts the run unless it holds.
func (h *scriptHost) runCheck(spec *registry.Spec, arguments [][]byte) (reply []byte, err error) {
	check, err := parseCommand(spec, arguments)
	if err == nil {
		err = h.admitKeys(spec, arguments)
	}
	if err == nil && !h.executor.loadEntry(bytes.Clone(check.Words[0])).MeetsConditions(&check) {
		err = fmt.Errorf("CHECKFAILED %d %s", h.callCount-1, registry.QuoteText(check.Words[0], rowformat.MaxKeyBytes))
	}
	return []byte(resp.OK), err
}

// CheckPermission implements script.Host. A user who may only read can run only the read-only forms.
func (h *scriptHost) CheckPermission(arguments [][]byte) (isKnownCommand, isAllowed bool) {
	return h.checkPermissionOf(h.executor.lookupCommand(arguments[0]), arguments)
}

func (h *scriptHost) checkPermissionOf(spec *registry.Spec, arguments [][]byte) (isKnownCommand, isAllowed bool) {
	if spec == nil {
		return false, false
	}
	hasRefusedKey := registry.MatchArity(spec.Arity, len(arguments)) && h.permissions.CheckCommand(spec, arguments) != nil
	return true, !hasRefusedKey && (!spec.IsWrite() || !h.isReadOnly)
}

// LogMessage implements script.Host. It discards message, which every replica and every replay would repeat.
func (*scriptHost) LogMessage(int, []byte) {}
