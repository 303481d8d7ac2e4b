package script

import (
	"math"
	"strings"

	"github.com/vurelia/onetrip/internal/command/script/lua"
	"github.com/vurelia/onetrip/internal/command/script/number"
	"github.com/vurelia/onetrip/internal/frontend/resp"
)

// The charges of this package. Like those of package lua, they are part of the log format.
const (
	hostCallSteps      = 100
	doubleTextSteps    = 16
	digestSteps        = 20
	digestBytesPerStep = 4
)

func (r *Runner) defineRedisLibrary() {
	m := r.machine
	table := m.DefineLibrary("redis", lua.Functions{
		"acl_check_cmd":      r.checkPermission,
		"breakpoint":         func(m *lua.Machine, _ lua.Arguments) { m.PushValue(lua.False) },
		"call":               r.callCommand,
		"debug":              func(*lua.Machine, lua.Arguments) {},
		"error_reply":        createErrorReply,
		"log":                r.logMessage,
		"pcall":              r.callCommandProtected,
		"replicate_commands": func(m *lua.Machine, _ lua.Arguments) { m.PushValue(lua.True) },
		"set_repl":           checkReplicationFlags,
		"setresp":            r.setProtocol,
		"sha1hex":            computeDigest,
		"status_reply":       createStatusReply,
	})
	for level, name := range []string{"LOG_DEBUG", "LOG_VERBOSE", "LOG_NOTICE", "LOG_WARNING"} {
		m.DefineField(table, name, lua.MakeInteger(level))
	}
	for flags, name := range []string{"REPL_NONE", "REPL_AOF", "REPL_REPLICA", "REPL_ALL"} {
		m.DefineField(table, name, lua.MakeInteger(flags))
	}
	m.DefineField(table, "REPL_SLAVE", lua.MakeInteger(2))
	m.DefineField(table, "REDIS_VERSION", lua.MakeString("8.8.0"))
	m.DefineField(table, "REDIS_VERSION_NUM", lua.MakeInteger(0x080800))
}

// wrapValue returns the table {[field] = value}.
func wrapValue(m *lua.Machine, field string, value lua.Value) lua.Value {
	table := m.NewTable(0, 1)
	m.DefineField(table, field, value)
	return lua.MakeTable(table)
}

// newErrorTable returns {err = message}, with the code "ERR" added to a message of one word.
func newErrorTable(m *lua.Machine, message string) lua.Value {
	code, detail, hasCode := strings.Cut(message, " ")
	if !hasCode {
		code, detail = "ERR", message
	}
	m.ChargeSteps(len(message) / escapedBytesPerStep)
	return wrapValue(m, "err", m.CopyString(code+" "+strings.Trim(detail, "\r\n")))
}

func raiseRedisError(m *lua.Machine, message string) { m.RaiseValue(newErrorTable(m, "ERR "+message)) }

// convertArguments returns the arguments of a command, or an error table.
func (r *Runner) convertArguments(values lua.Arguments) (arguments [][]byte, failure lua.Value) {
	m := r.machine
	if len(values) == 0 {
		return nil, newErrorTable(m, "ERR Please specify at least one argument for this redis lib call")
	}
	arguments = r.arguments[:0]
	byteCount := 0
	for _, value := range values {
		if value.IsNumber() {
			value = formatArgument(m, value.AsNumber())
		} else if !value.IsString() {
			return nil, newErrorTable(m, "ERR Lua redis lib command arguments must be strings or integers")
		}
		argument := value.AsBytes()
		arguments, byteCount = append(arguments, argument), byteCount+len(argument)
	}
	m.ChargeSteps(hostCallSteps)
	m.ChargeMemory(byteCount) // the host may store a copy
	return arguments, lua.Nil
}

func formatArgument(m *lua.Machine, value float64) lua.Value {
	if math.IsNaN(value) {
		return lua.MakeString("-nan")
	}
	if value == 0 {
		return lua.MakeString("0")
	}
	return formatDouble(m, value)
}

func formatDouble(m *lua.Machine, value float64) lua.Value {
	m.ChargeSteps(doubleTextSteps)
	return m.CopyBytes(resp.AppendDoubleText(make([]byte, 0, 32), value))
}

func (r *Runner) executeCommand(values lua.Arguments) (result lua.Value, isError bool) {
	arguments, failure := r.convertArguments(values)
	if !failure.IsNil() {
		return failure, true
	}
	var reply []byte
	var err error
	r.callHost(func() { reply, err = r.host.CallCommand(arguments) })
	if err != nil {
		r.machine.AbortRun(err)
	}
	if result = decodeShortReply(r.machine, reply); !result.IsNil() {
		return result, false
	}
	decoder := replyDecoder{machine: r.machine, isRESP3: r.protocol == resp.RESP3, rest: reply}
	result = decoder.decodeValue()
	return result, resp.Type(reply[0]) == resp.TypeError
}

func (r *Runner) callCommand(m *lua.Machine, arguments lua.Arguments) {
	result, isError := r.executeCommand(arguments)
	if isError {
		m.RaiseValue(result)
	}
	m.PushValue(result)
}

func (r *Runner) callCommandProtected(m *lua.Machine, arguments lua.Arguments) {
	result, _ := r.executeCommand(arguments)
	m.PushValue(result)
}

func (r *Runner) checkPermission(m *lua.Machine, values lua.Arguments) {
	arguments, failure := r.convertArguments(values)
	if !failure.IsNil() {
		m.RaiseValue(failure)
	}
	var isKnownCommand, isAllowed bool
	r.callHost(func() { isKnownCommand, isAllowed = r.host.CheckPermission(arguments) })
	if !isKnownCommand {
		raiseRedisError(m, "Invalid command passed to redis.acl_check_cmd()")
	}
	m.PushValue(lua.MakeBoolean(isAllowed))
}

// checkReplyArguments reports whether arguments is one string. If not, it pushes an error table.
func checkReplyArguments(m *lua.Machine, arguments lua.Arguments) bool {
	isValid := len(arguments) == 1 && arguments[0].IsString()
	if !isValid {
		m.PushValue(newErrorTable(m, "ERR wrong number or type of arguments"))
	}
	return isValid
}

func createErrorReply(m *lua.Machine, arguments lua.Arguments) {
	if checkReplyArguments(m, arguments) {
		m.PushValue(newErrorTable(m, strings.TrimPrefix(m.RequireCString(arguments, 0), "-")))
	}
}

func createStatusReply(m *lua.Machine, arguments lua.Arguments) {
	if checkReplyArguments(m, arguments) {
		m.PushValue(wrapValue(m, "ok", arguments[0]))
	}
}

// convertToInteger truncates a number or a numeric string. Any other value yields 0.
func convertToInteger(m *lua.Machine, value lua.Value) (result int, isNumeric bool) {
	converted, isNumeric := m.CoerceNumber(value)
	if !isNumeric {
		return 0, false
	}
	return int(number.ToInt64(converted)), true
}

func (r *Runner) logMessage(m *lua.Machine, arguments lua.Arguments) {
	if len(arguments) < 2 {
		raiseRedisError(m, "redis.log() requires two arguments or more.")
	}
	level, isNumeric := convertToInteger(m, arguments[0])
	if !isNumeric {
		raiseRedisError(m, "First argument must be a number (log level).")
	}
	if level < 0 || level > 3 {
		raiseRedisError(m, "Invalid log level.")
	}
	m.ChargeSteps(hostCallSteps)
	message := m.NewBuilder()
	for index, argument := range arguments[1:] {
		if text, ok := m.CoerceString(argument); ok {
			if index > 0 {
				message.AppendBytes(' ')
			}
			message.AppendString(text)
		}
	}
	text := message.FinishString().AsBytes()
	r.callHost(func() { r.host.LogMessage(level, text) })
}

// checkReplicationFlags implements redis.set_repl. The flags have no effect, because every replica runs the script.
func checkReplicationFlags(m *lua.Machine, arguments lua.Arguments) {
	if len(arguments) != 1 {
		raiseRedisError(m, "redis.set_repl() requires one argument.")
	}
	if flags, _ := convertToInteger(m, arguments[0]); flags < 0 || flags > 3 {
		raiseRedisError(m, "Invalid replication flags. Use REPL_AOF, REPL_REPLICA, REPL_ALL or REPL_NONE.")
	}
}

func (r *Runner) setProtocol(m *lua.Machine, arguments lua.Arguments) {
	if len(arguments) != 1 {
		raiseRedisError(m, "redis.setresp() requires one argument.")
	}
	version, _ := convertToInteger(m, arguments[0])
	if version != 2 && version != 3 {
		raiseRedisError(m, "RESP version must be 2 or 3.")
	}
	r.protocol = resp.Protocol(version)
}

func computeDigest(m *lua.Machine, arguments lua.Arguments) {
	if len(arguments) != 1 {
		raiseRedisError(m, "wrong number of arguments")
	}
	text, _ := m.CoerceString(arguments[0])
	m.ChargeSteps(digestSteps + len(text)/digestBytesPerStep)
	m.PushValue(m.CopyBytes(appendDigest(make([]byte, 0, 40), lua.MakeString(text).AsBytes())))
}
