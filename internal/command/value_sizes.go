package command

import "github.com/vurelia/onetrip/internal/consensus/order"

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
