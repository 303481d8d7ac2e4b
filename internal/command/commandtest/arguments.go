package commandtest

import "bytes"

// SplitArguments returns the space-separated words of line as a command's arguments.
func SplitArguments(line string) [][]byte { return bytes.Fields([]byte(line)) }
