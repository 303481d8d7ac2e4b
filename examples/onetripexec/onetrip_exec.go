// Package onetripexec sends a transaction as one FCALL onetrip_exec through go-redis. Copy it into your program.
// The same directory has the helpers for Node.js and Python.
package onetripexec

import (
	"context"

	"github.com/redis/go-redis/v9"
)

// Key marks an argument of a Command as a key.
type Key string

// Command is a command's name and arguments.
type Command []any

// RunCommands runs commands as one transaction, and returns their replies.
func RunCommands(ctx context.Context, client redis.Cmdable, commands ...Command) ([]any, error) {
	var keys []string
	var arguments []any
	keyIndexes := map[Key]int{}
	for _, command := range commands {
		arguments = append(arguments, len(command))
		for _, argument := range command {
			if key, isKey := argument.(Key); isKey {
				if keyIndexes[key] == 0 {
					keys = append(keys, string(key))
					keyIndexes[key] = len(keys)
				}
				argument = keyIndexes[key]
			}
			arguments = append(arguments, argument)
		}
	}
	return client.FCall(ctx, "onetrip_exec", keys, arguments...).Slice()
}
