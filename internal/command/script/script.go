package script

import (
	"crypto/sha1"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/vurelia/onetrip/internal/command/script/lua"
)

// Flags is the set of flags in a script's shebang line.
type Flags uint8

// The flags, in the order of flagNames.
const (
	FlagNoWrites Flags = 1 << iota
	FlagAllowOOM
	FlagAllowStale
	FlagNoCluster
	FlagAllowCrossSlotKeys
)

var flagNames = []string{"no-writes", "allow-oom", "allow-stale", "no-cluster", "allow-cross-slot-keys"}

// CompileStepLimit admits about 200,000 tokens. It may never be lowered, because logged scripts must compile.
const CompileStepLimit = 10_000_000

// Script is a compiled script. It is immutable, and safe for concurrent use.
type Script struct {
	// Digest is the SHA-1 of the source in hexadecimal, by which EVALSHA names the script.
	Digest string
	// HasShebang is false for a script without a "#!lua" line, to which Redis applies its older, laxer rules.
	HasShebang bool
	// Flags are for the host to enforce.
	Flags Flags
	// CompileSteps is the cost of the compilation.
	CompileSteps int

	prototype *lua.Prototype
}

// EstimateBytes returns about the most memory that a script with this cost of compilation retains.
func (s *Script) EstimateBytes() int {
	const bytesPerStep, overheadBytes = 3, 512
	return overheadBytes + bytesPerStep*s.CompileSteps
}

// CompileSource compiles a script. The text of an error is that of Redis's error reply, without the code "ERR".
//
//nolint:staticcheck // Redis capitalizes its error texts
func CompileSource(source string) (*Script, error) {
	compiled := &Script{Digest: string(appendDigest(nil, []byte(source))), HasShebang: strings.HasPrefix(source, "#!")}
	var err error
	if compiled.HasShebang {
		line, _, hasNewline := strings.Cut(source, "\n")
		if !hasNewline {
			return nil, errors.New("Invalid script shebang")
		}
		if compiled.Flags, err = parseShebang(line); err != nil {
			return nil, err
		}
		source = source[len(line):]
	}
	if compiled.prototype, compiled.CompileSteps, err = lua.CompileChunk(source, "@user_script", CompileStepLimit); err != nil {
		return nil, fmt.Errorf("Error compiling script (new function): %w", err)
	}
	return compiled, nil
}

//nolint:staticcheck // Redis capitalizes its error texts
func parseShebang(line string) (flags Flags, err error) {
	words := strings.Fields(line)
	if words[0] != "#!lua" {
		return 0, fmt.Errorf("Unexpected engine in script shebang: %s", words[0])
	}
	for _, option := range words[1:] {
		names, ok := strings.CutPrefix(option, "flags=")
		if !ok {
			return 0, fmt.Errorf("Unknown lua shebang option: %s", option)
		}
		if names == "" {
			continue
		}
		for name := range strings.SplitSeq(names, ",") {
			index := slices.Index(flagNames, name)
			if index < 0 {
				return 0, fmt.Errorf("Unexpected flag in script shebang: %s", name)
			}
			flags |= 1 << index
		}
	}
	return flags, nil
}

func appendDigest(buffer, data []byte) []byte {
	digest := sha1.Sum(data)
	return hex.AppendEncode(buffer, digest[:])
}
