package command

import (
	"bytes"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
)

// findPatternSlots returns the slots of the keys that pattern can match: one if a whole {tag} precedes its first wildcard, or else all.
func findPatternSlots(pattern []byte) slotmap.Run {
	var prefix []byte
	for ; len(pattern) > 0 && !bytes.ContainsAny(pattern[:1], "*?["); pattern = pattern[1:] {
		if pattern[0] == '\\' && len(pattern) > 1 {
			pattern = pattern[1:]
		}
		prefix = append(prefix, pattern[0])
	}
	if _, afterBrace, _ := bytes.Cut(prefix, []byte("{")); bytes.IndexByte(afterBrace, '}') <= 0 {
		return allSlots[0]
	}
	slot := slotmap.GetSlot(prefix)
	return slotmap.Run{First: slot, Last: slot, Version: 1}
}
