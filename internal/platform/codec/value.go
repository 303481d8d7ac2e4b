package codec

import "time"

// AppendEncoded appends the encoding of value to buffer.
func AppendEncoded[T any](buffer []byte, value *T, serialize func(*Coder, *T)) []byte {
	encoder := NewEncoder(buffer)
	serialize(encoder, value)
	return encoder.GetBytes()
}

// DecodeInto decodes all of encoded into value.
func DecodeInto[T any](encoded []byte, value *T, serialize func(*Coder, *T)) error {
	decoder := NewDecoder(encoded)
	serialize(decoder, value)
	return decoder.Finish()
}

// Bounded codes a value that must be below limit. name appears in the error.
func Bounded[T ~uint8](c *Coder, value *T, limit int, name string) {
	Unsigned(c, value)
	if int(*value) >= limit {
		c.Fail("%s %d is not below %d", name, *value, limit)
		*value = 0
	}
}

// CoarseDuration codes a duration in units of about 131 microseconds.
func CoarseDuration(c *Coder, duration *time.Duration) {
	const unitBits = 17
	units := *duration >> unitBits
	Signed(c, &units, 0)
	if c.IsDecoding() {
		*duration = units << unitBits
	}
}
