package resp

// Protocol is the RESP version that a connection negotiated with HELLO.
type Protocol uint8

// The supported protocol versions.
const (
	RESP2 Protocol = 2
	RESP3 Protocol = 3
)

// AppendMapHeader starts a map of pairCount pairs, which is a flat array in RESP2.
func (p Protocol) AppendMapHeader(buffer []byte, pairCount int) []byte {
	if p == RESP3 {
		return appendHeader(buffer, TypeMap, int64(pairCount))
	}
	return AppendArrayHeader(buffer, 2*pairCount)
}

// AppendSetHeader starts a set, which is an array in RESP2.
func (p Protocol) AppendSetHeader(buffer []byte, elementCount int) []byte {
	if p == RESP3 {
		return appendHeader(buffer, TypeSet, int64(elementCount))
	}
	return AppendArrayHeader(buffer, elementCount)
}

// AppendVerbatim appends plain text: a verbatim string in RESP3, a bulk string in RESP2.
func (p Protocol) AppendVerbatim(buffer []byte, text string) []byte {
	if p != RESP3 {
		return AppendBulk(buffer, text)
	}
	const format = "txt:"
	buffer = appendHeader(buffer, TypeVerbatim, int64(len(format)+len(text)))
	return append(append(append(buffer, format...), text...), lineEnd...)
}
