package feed

import "github.com/vurelia/onetrip/internal/platform/codec"

// Setting is the cluster's value of notify-keyspace-events.
type Setting struct {
	// Revision counts the changes.
	Revision uint64
	Flags    string
}

func serializeSetting(c *codec.Coder, s *Setting) {
	codec.Unsigned(c, &s.Revision)
	codec.String(c, &s.Flags)
}

// EncodeSetting returns the stored form of setting.
func EncodeSetting(setting Setting) []byte {
	encoder := codec.NewEncoder(nil)
	serializeSetting(encoder, &setting)
	return encoder.GetBytes()
}

// DecodeSetting decodes a result of EncodeSetting.
func DecodeSetting(encoded []byte) (setting Setting, err error) {
	decoder := codec.NewDecoder(encoded)
	serializeSetting(decoder, &setting)
	return setting, decoder.Finish()
}
