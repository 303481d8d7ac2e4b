package script

import (
	"errors"
	"fmt"

	"github.com/vurelia/onetrip/internal/command/script/library"
	"github.com/vurelia/onetrip/internal/command/script/lua"
	"github.com/vurelia/onetrip/internal/frontend/resp"
)

// Limits bounds a run. It decides results, so it must be the same at every replica and at every replay.
type Limits = lua.Limits

// Usage is the resource consumption of a run.
type Usage = lua.Usage

// The errors of a run that exceeds a limit.
var (
	ErrStepLimit   = lua.ErrStepLimit
	ErrMemoryLimit = lua.ErrMemoryLimit
	ErrDepthLimit  = lua.ErrDepthLimit
)

// ErrInternal wraps a Go panic of the runtime itself. Stopping the process instead would stop every replica, and
// again at each replay of the log.
var ErrInternal = errors.New("internal error of the script runtime")

// Host executes the commands of a script. It must neither modify nor retain arguments or message.
type Host interface {
	// CallCommand returns the typed reply (see package resp) of a command, which the runner copies before the next
	// call. An error aborts the run, and pcall cannot catch it. The runner charges for the sizes of the arguments and
	// the reply; the host must bound any other work.
	CallCommand(arguments [][]byte) (reply []byte, err error)
	// CheckPermission implements redis.acl_check_cmd.
	CheckPermission(arguments [][]byte) (isKnownCommand, isAllowed bool)
	// LogMessage implements redis.log. level is from 0 (debug) to 3 (warning).
	LogMessage(level int, message []byte)
}

// Invocation is the input of a run. Keys and Arguments must not change during the run.
type Invocation struct {
	Keys, Arguments [][]byte
	Seed            uint64 // of math.random
	Limits          Limits
	Host            Host
}

// Runner runs one script at a time, and keeps no script-visible state between runs. It holds about 80 KB of buffers
// and library tables, so it should be reused.
type Runner struct {
	machine   *lua.Machine
	random    library.Random
	host      Host
	isInHost  bool
	protocol  resp.Protocol // set by redis.setresp
	arguments [16][]byte    // reused for short commands
}

// NewRunner returns a Runner with the libraries that Redis provides.
func NewRunner() *Runner {
	r := &Runner{machine: lua.NewMachine()}
	library.DefineAll(r.machine, &r.random)
	r.defineRedisLibrary()
	r.defineStringArray("KEYS", nil)
	r.defineStringArray("ARGV", nil)
	return r
}

// RunScript runs compiled, and appends its typed reply to buffer. A Lua error that the script does not catch
// becomes an error reply, as in Redis. If the run exceeds a limit or the host aborts it, RunScript appends nothing,
// and returns the limit's or the host's error; the caller must then discard the effects of the script's commands.
func (r *Runner) RunScript(buffer []byte, compiled *Script, invocation *Invocation) (extended []byte, err error) {
	defer r.finishRun(&err)
	m, extended := r.machine, buffer
	r.host, r.protocol, r.isInHost = invocation.Host, resp.RESP2, false
	r.random.SetSeed(invocation.Seed)
	err = m.Run(invocation.Limits, func() {
		r.defineStringArray("KEYS", invocation.Keys)
		r.defineStringArray("ARGV", invocation.Arguments)
		var result lua.Value
		if failure := m.CatchError(func() { result = m.CallFunction(m.NewClosure(compiled.prototype)) }); failure != nil {
			extended = resp.AppendError(buffer, r.formatFailure(failure, compiled.Digest))
		} else {
			extended = r.appendReply(buffer, result, 0)
		}
	})
	return extended, err
}

// finishRun, when deferred, turns a panic into ErrInternal. A panic of the host continues.
func (r *Runner) finishRun(err *error) {
	r.host = nil
	clear(r.arguments[:])
	if r.isInHost {
		return
	}
	if failure := recover(); failure != nil {
		*err = fmt.Errorf("%w: %v", ErrInternal, failure)
	}
}

// callHost runs call, which calls a method of the host.
func (r *Runner) callHost(call func()) {
	r.isInHost = true
	call()
	r.isInHost = false
}

// GetUsage returns the consumption of the current or last run.
func (r *Runner) GetUsage() Usage { return r.machine.GetUsage() }

func (r *Runner) defineStringArray(name string, elements [][]byte) {
	m := r.machine
	table := m.NewTable(len(elements), 0)
	for index, element := range elements {
		m.SetElement(table, index+1, lua.BorrowBytes(element))
	}
	m.DefineField(m.GetGlobals(), name, lua.MakeTable(table))
}

// formatFailure returns the text of the error reply for an uncaught error.
func (r *Runner) formatFailure(failure *lua.Error, digest string) string {
	message := "ERR unknown error"
	if table := failure.Value.AsTable(); table == nil {
		message = "ERR " + r.machine.ConvertToString(failure.Value).AsString()
	} else if text, ok := r.machine.CoerceString(r.machine.GetField(table, errorName)); ok {
		message = text
	}
	r.machine.ChargeMemory(len(message) + len(failure.ChunkName))
	return fmt.Sprintf("%s script: %s, on %s:%d.", lua.TruncateAtZero(message), digest, failure.ChunkName, failure.Line)
}
