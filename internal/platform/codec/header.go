package codec

// SelectFlag returns flag if isSet, and zero otherwise.
func SelectFlag[T ~uint8 | ~uint32 | ~uint64](isSet bool, flag T) T {
	if isSet {
		return flag
	}
	return 0
}

// VersionAndFlags serializes the byte that starts every payload and row: the format version above four flags.
func VersionAndFlags(c *Coder, formatName string, formatVersion, flags uint8) uint8 {
	header := formatVersion<<4 | flags
	Byte(c, &header)
	if header>>4 != formatVersion {
		c.Fail("%s has format version %d; this binary reads version %d", formatName, header>>4, formatVersion)
	}
	return header & 0xf
}

// HasVersion reports whether payload starts with a header of this version from VersionAndFlags.
func HasVersion(payload []byte, version uint8) bool {
	return len(payload) > 0 && payload[0]>>4 == version
}
