package command

// RemoveKeyTable returns a compiled payload in the format of release 358d835.
func RemoveKeyTable(payload []byte) ([]byte, error) {
	var decoded program
	err := decoded.decodePayload(payload)
	decoded.hasTable = false
	return decoded.encodePayload(), err
}
