package commandtest

import (
	"bytes"

	"github.com/vurelia/onetrip/internal/command"
)

// SplitArguments returns the space-separated words of line as a command's arguments.
func SplitArguments(line string) [][]byte { return bytes.Fields([]byte(line)) }

// CompileTransaction adds commands to a new Transaction, and compiles it.
func CompileTransaction(watches []command.Watch, commands [][][]byte, options command.Options) (command.Operation, error) {
	t := command.NewTransaction(options)
	for _, arguments := range commands {
		spec, err := command.FindSpec(arguments)
		if err == nil {
			err = t.AddCommand(spec, arguments)
		}
		if err != nil {
			return command.Operation{}, err
		}
	}
	return t.Compile(watches)
}
