package commandtest

import (
	"bytes"
	"slices"
	"strconv"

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

// BuildCall returns the arguments of the FCALL onetrip_exec that runs commands. No key may be empty.
func BuildCall(commands [][][]byte) [][]byte {
	formatInteger := func(value int) []byte { return []byte(strconv.Itoa(value)) }
	var keys, body [][]byte
	for _, arguments := range commands {
		body = append(body, formatInteger(len(arguments)))
		commandKeys, _ := command.GetKeys(arguments) // An invalid command keeps its arguments.
		for _, argument := range arguments {
			// Addresses distinguish a key from an equal value.
			if len(commandKeys) > 0 && len(argument) > 0 && &commandKeys[0][0] == &argument[0] {
				keyIndex := slices.IndexFunc(keys, func(key []byte) bool { return bytes.Equal(key, argument) })
				if keyIndex < 0 {
					keyIndex, keys = len(keys), append(keys, argument)
				}
				commandKeys, argument = commandKeys[1:], formatInteger(keyIndex+1)
			}
			body = append(body, argument)
		}
	}
	return slices.Concat([][]byte{[]byte("FCALL"), []byte(command.ExecFunctionName), formatInteger(len(keys))}, keys, body)
}
