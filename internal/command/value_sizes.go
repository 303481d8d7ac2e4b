package command

import (
	"bytes"

	"github.com/vurelia/onetrip/internal/order"
)

// VisitWrittenValues visits each value or suffix of at least minLength bytes that a client's write may store. It decodes the payload.
func (o *Operation) VisitWrittenValues(minLength int, visit func(key order.KeyHash, length int)) {
	var decoded program
	if decoded.decodePayload(o.Payload) != nil {
		return
	}
	for _, i := range decoded.instructions {
		if i.opcode != opcodeSet && i.opcode != opcodeSetMany && i.opcode != opcodeAppend {
			continue
		}
		for index := 0; index < len(i.words); index += 2 {
			if length := len(i.words[index+1]); length >= minLength {
				visit(order.HashKey(i.words[index]), length)
			}
		}
	}
}

// LengthProbe identifies a command on Key, whose reply may bound the length of the value that the command leaves.
type LengthProbe struct {
	Key     order.KeyHash
	options option
	opcode  opcode
}

// ListLengthProbes returns a probe for each command's keys for which isSelected holds. It decodes the payload.
func (o *Operation) ListLengthProbes(isSelected func(key order.KeyHash) bool) (probes []LengthProbe) {
	var decoded program
	if decoded.decodePayload(o.Payload) != nil {
		return nil
	}
	for _, i := range decoded.instructions {
		for key := range i.iterateKeys() {
			if hash := order.HashKey(key); isSelected(hash) {
				probes = append(probes, LengthProbe{Key: hash, options: i.options, opcode: i.opcode})
			}
		}
	}
	return probes
}

// VisitShortValues visits the keys of probes that are absent or shorter than minLength, as far as reply, that of their
// operation, shows, unless VisitWrittenValues has them too. It is only a hint: a token's recorded reply describes an earlier execution.
func VisitShortValues(probes []LengthProbe, reply []byte, minLength int, visit func(key order.KeyHash)) {
	if len(probes) == 0 || reply[0] == '-' || string(reply) == replyNullArray || reply[0] == '*' && bytes.Contains(reply, []byte("\r\n-")) {
		return
	}
	for _, probe := range probes {
		if probe.isValueShort(reply, minLength) {
			visit(probe.Key)
		}
	}
}

// isValueShort needs a reply without an error. That of a transaction is an array, which matches none of the constants.
func (p LengthProbe) isValueShort(reply []byte, minLength int) bool {
	switch p.opcode {
	case opcodeGetDelete, opcodeIncrement, opcodeBoundedIncrement:
		return true
	case opcodeDelete, opcodeSet, opcodeSetMany:
		return p.options&conditionOptions == 0 || string(reply) == replyOK || string(reply) == ":1\r\n"
	case opcodeExists, opcodeExpire:
		return p.options&(optionIfNoDeadline|optionIfDeadline|optionIfLater|optionIfEarlier) == 0 && string(reply) == ":0\r\n"
	case opcodeGetDeadline:
		return string(reply) == ":-2\r\n"
	case opcodeType:
		return string(reply) == "+none\r\n"
	case opcodeLength, opcodeAppend:
		length, isInteger := parseInteger(bytes.TrimSuffix(reply[1:], []byte(lineEnd)))
		return reply[0] == ':' && isInteger && length < int64(minLength)
	default:
		return false
	}
}
