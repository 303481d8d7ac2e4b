package command

import "github.com/vurelia/onetrip/internal/platform/codec"

// CheckPayloadVersion returns an error for a payload in a format version that this binary does not read.
func CheckPayloadVersion(payload []byte) error {
	decoder := codec.NewDecoder(payload)
	if hasTimeBounds(payload) {
		serializeTimeBounds(decoder, &interval{})
	}
	if compiled := decoder.GetBytes(); len(compiled) == 0 || compiled[0]>>4 == payloadVersion || hasKeyTable(compiled) {
		return nil
	}
	serializeVersionAndFlags(decoder, "payload", tablePayloadVersion, 0)
	return decoder.Finish()
}
