package slowlog

import "fmt"

// excerptBytes holds EVALSHA with its digest and a key of 70 bytes.
const excerptBytes = 128

// Arguments is the start of a command. Every command is copied to one, before its duration is known, so its size is fixed.
type Arguments struct {
	// QueuedCount is not zero for an EXEC of so many commands. The other fields then describe the first of those.
	QueuedCount int32
	// omittedBytes are missing from the last stored argument, and omittedCount arguments follow that.
	omittedBytes, omittedCount int32
	excerptLength              uint8
	// excerpt has a byte with the length before each argument.
	excerpt [excerptBytes]byte
}

// CopyCommand replaces the content with the first maxCount arguments, as far as they fit.
func (a *Arguments) CopyCommand(arguments [][]byte, maxCount int) {
	offset, count, omittedBytes := 0, 0, 0
	for ; count < maxCount && offset < excerptBytes-1; count++ {
		length := copy(a.excerpt[offset+1:], arguments[count])
		a.excerpt[offset], omittedBytes = byte(length), len(arguments[count])-length
		offset += 1 + length
	}
	a.QueuedCount, a.omittedBytes, a.omittedCount, a.excerptLength = 0, int32(omittedBytes), int32(len(arguments)-count), uint8(offset)
}

// listWords marks omissions as Redis does.
func (a *Arguments) listWords() (words []string) {
	if a.QueuedCount > 0 {
		words = []string{"EXEC", fmt.Sprintf("(command 1 of %d)", a.QueuedCount)}
	}
	for rest := a.excerpt[:a.excerptLength]; len(rest) > 0; rest = rest[1+rest[0]:] {
		words = append(words, string(rest[1:1+rest[0]]))
	}
	if a.omittedBytes > 0 {
		words[len(words)-1] += fmt.Sprintf("... (%d more bytes)", a.omittedBytes)
	}
	if a.omittedCount > 0 {
		words = append(words, fmt.Sprintf("... (%d more arguments)", a.omittedCount))
	}
	return words
}
