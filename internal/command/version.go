package command

import "github.com/vurelia/onetrip/internal/codec"

// CheckPayloadVersion returns an error for a payload in a format version that this binary does not read.
func CheckPayloadVersion(payload []byte) error {
	if len(payload) == 0 || payload[0]>>4 == payloadVersion || hasStamp(payload) || hasKeyTable(payload) {
		return nil
	}
	decoder := codec.NewDecoder(payload)
	codeVersionAndFlags(decoder, "payload", tablePayloadVersion, 0)
	return decoder.Finish()
}
