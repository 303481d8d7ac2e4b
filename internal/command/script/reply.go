package script

import (
	"fmt"
	"strings"

	"github.com/vurelia/onetrip/internal/command/script/lua"
	"github.com/vurelia/onetrip/internal/command/script/number"
	"github.com/vurelia/onetrip/internal/frontend/resp"
)

const (
	// maxReplyDepth is the nesting at which an error replaces a table of the script's result.
	maxReplyDepth = 1000

	// The charges for one value of a reply, in addition to its text.
	replyValueSteps  = 4
	replyValueMemory = 32
	// escapedBytesPerStep applies to text that is searched for CR and LF.
	escapedBytesPerStep = 4
)

var (
	errorName     = lua.NewName("err")
	statusName    = lua.NewName("ok")
	doubleName    = lua.NewName("double")
	bigNumberName = lua.NewName("big_number")
	verbatimName  = lua.NewName("verbatim_string")
	formatName    = lua.NewName("format")
	stringName    = lua.NewName("string")
	mapName       = lua.NewName("map")
	setName       = lua.NewName("set")

	newlineReplacer = strings.NewReplacer("\r", " ", "\n", " ")
)

// replyDecoder converts a typed reply of the host to Lua values.
type replyDecoder struct {
	machine *lua.Machine
	isRESP3 bool
	rest    []byte
}

// decodeShortReply is decodeValue, with the same charges, for OK and one-digit integers. It returns nil for other replies.
func decodeShortReply(m *lua.Machine, reply []byte) lua.Value {
	switch {
	case string(reply) == resp.OK:
		m.ChargeSteps(replyValueSteps)
		m.ChargeMemory(len("OK"))
		return wrapValue(m, "ok", lua.MakeString("OK"))
	case len(reply) == len(":0\r\n") && resp.Type(reply[0]) == resp.TypeInteger:
		m.ChargeSteps(replyValueSteps)
		return lua.MakeInteger(int(reply[1] - '0'))
	}
	return lua.Nil
}

func (d *replyDecoder) decodeValue() lua.Value {
	m := d.machine
	m.ChargeSteps(replyValueSteps)
	token, rest, err := resp.CutToken(d.rest)
	if err != nil {
		m.AbortRun(fmt.Errorf("invalid reply from the script's host: %w", err))
	}
	if d.rest = rest; !d.isRESP3 {
		token.Annotation = 0
	}
	switch token.Type {
	case resp.TypeNull:
		if d.isRESP3 {
			return lua.Nil
		}
		return lua.False
	case resp.TypeInteger:
		if token.Annotation == resp.AnnotationBoolean {
			return lua.MakeBoolean(token.Integer != 0)
		}
		return lua.MakeNumber(float64(token.Integer))
	case resp.TypeSimpleString:
		return wrapValue(m, "ok", m.CopyBytes(token.Text))
	case resp.TypeError:
		failure := newErrorTable(m, string(token.Text))
		m.DefineField(failure.AsTable(), "ignore_error_stats_update", lua.True)
		return failure
	case resp.TypeArray:
		return d.decodeAggregate(token.Annotation, token.ElementCount)
	default:
		return convertBulk(m, token.Annotation, m.CopyBytes(token.Text))
	}
}

func convertBulk(m *lua.Machine, annotation resp.Annotation, text lua.Value) lua.Value {
	switch annotation {
	case resp.AnnotationDouble:
		value, _ := m.CoerceNumber(text)
		return wrapValue(m, "double", lua.MakeNumber(value))
	case resp.AnnotationBigNumber:
		return wrapValue(m, "big_number", text)
	case resp.AnnotationVerbatim:
		content := wrapValue(m, "string", text)
		m.DefineField(content.AsTable(), "format", lua.MakeString("txt"))
		return wrapValue(m, "verbatim_string", content)
	default:
		return text
	}
}

func (d *replyDecoder) decodeAggregate(annotation resp.Annotation, elementCount int) lua.Value {
	m := d.machine
	switch annotation {
	case resp.AnnotationMap:
		table := m.NewTable(0, elementCount/2)
		for range elementCount / 2 {
			m.SetRaw(table, d.decodeValue(), d.decodeValue())
		}
		return wrapValue(m, "map", lua.MakeTable(table))
	case resp.AnnotationNestedMap:
		return d.decodeAggregate(resp.AnnotationMap, 2*elementCount)
	case resp.AnnotationNestedPair: // The enclosing map decodes the value after this key.
		return d.decodeValue()
	case resp.AnnotationSet:
		table := m.NewTable(0, elementCount)
		for range elementCount {
			m.SetRaw(table, d.decodeValue(), lua.True)
		}
		return wrapValue(m, "set", lua.MakeTable(table))
	case resp.AnnotationPairs:
		table := m.NewTable(elementCount/2, 0)
		for index := range elementCount / 2 {
			m.SetElement(table, index+1, d.decodeAggregate(0, 2))
		}
		return lua.MakeTable(table)
	default:
		table := m.NewTable(elementCount, 0)
		for index := range elementCount {
			m.SetElement(table, index+1, d.decodeValue())
		}
		return lua.MakeTable(table)
	}
}

// appendReply appends the typed reply for a script's result. It calls no metamethod.
func (r *Runner) appendReply(buffer []byte, value lua.Value, depth int) []byte {
	r.machine.ChargeSteps(replyValueSteps)
	r.machine.ChargeMemory(replyValueMemory + len(value.AsString()))
	if value.GetKind() == lua.KindBoolean && r.protocol == resp.RESP3 {
		buffer = resp.AppendAnnotation(buffer, resp.AnnotationBoolean)
		if value == lua.False {
			return resp.AppendInteger(buffer, 0)
		}
	}
	switch {
	case value == lua.True:
		return resp.AppendInteger(buffer, 1)
	case value.IsNumber():
		return resp.AppendInteger(buffer, number.ToInt64(value.AsNumber()))
	case value.IsString():
		return resp.AppendBulk(buffer, value.AsString())
	case value.AsTable() == nil:
		return resp.AppendNull(buffer)
	case depth >= maxReplyDepth:
		return resp.AppendError(buffer, "ERR reached lua stack limit")
	}
	if extended := r.appendWrappedScalar(buffer, value.AsTable()); len(extended) > len(buffer) {
		return extended
	}
	return r.appendAggregate(buffer, value.AsTable(), depth+1)
}

// getLineField returns a string field whose text will be sent without a length, and charges for it.
func (r *Runner) getLineField(table *lua.Table, name lua.Name) (text string, ok bool) {
	value := r.machine.GetField(table, name)
	r.machine.ChargeSteps(1 + len(value.AsString())/escapedBytesPerStep)
	r.machine.ChargeMemory(len(value.AsString()))
	return value.AsString(), value.IsString()
}

// appendWrappedScalar appends the reply for a table such as {ok = "OK"}, or nothing for any other table.
func (r *Runner) appendWrappedScalar(buffer []byte, table *lua.Table) []byte {
	if text, ok := r.getLineField(table, errorName); ok {
		return resp.AppendError(buffer, strings.TrimRight(lua.TruncateAtZero(text), "\r\n"))
	}
	if text, ok := r.getLineField(table, statusName); ok {
		return resp.AppendSimpleString(buffer, lua.TruncateAtZero(text))
	}
	annotation, text := resp.AnnotationVerbatim, lua.Nil
	if double := r.machine.GetField(table, doubleName); double.IsNumber() {
		annotation, text = resp.AnnotationDouble, formatDouble(r.machine, double.AsNumber())
	} else if digits, ok := r.getLineField(table, bigNumberName); ok {
		annotation, text = resp.AnnotationBigNumber, lua.MakeString(newlineReplacer.Replace(digits))
	} else if content := r.machine.GetField(table, verbatimName).AsTable(); r.machine.GetField(content, formatName).IsString() {
		text = r.machine.GetField(content, stringName)
	}
	if !text.IsString() {
		return buffer
	}
	return r.appendReply(resp.AppendAnnotation(buffer, annotation), text, 0)
}

func (r *Runner) appendAggregate(buffer []byte, table *lua.Table, depth int) []byte {
	if pairs := r.machine.GetField(table, mapName).AsTable(); pairs != nil {
		return r.appendPairs(resp.AppendAnnotation(buffer, resp.AnnotationMap), pairs, true, depth)
	}
	if members := r.machine.GetField(table, setName).AsTable(); members != nil {
		return r.appendPairs(resp.AppendAnnotation(buffer, resp.AnnotationSet), members, false, depth)
	}
	length := r.machine.CountLeadingElements(table)
	buffer = resp.AppendArrayHeader(buffer, length)
	for index := range length {
		buffer = r.appendReply(buffer, r.machine.GetElement(table, index+1), depth)
	}
	return buffer
}

func (r *Runner) appendPairs(buffer []byte, table *lua.Table, includesValues bool, depth int) []byte {
	elementCount := 0
	for cursor := (lua.Cursor{}); r.machine.AdvanceCursor(table, &cursor); {
		elementCount++
	}
	if includesValues {
		elementCount *= 2
	}
	buffer = resp.AppendArrayHeader(buffer, elementCount)
	for cursor := (lua.Cursor{}); r.machine.AdvanceCursor(table, &cursor); {
		if buffer = r.appendReply(buffer, cursor.Key, depth); includesValues {
			buffer = r.appendReply(buffer, cursor.Value, depth)
		}
	}
	return buffer
}
