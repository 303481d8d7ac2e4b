package server

import (
	"bytes"
	"slices"

	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/frontend/resp"
)

// This file rewrites the refusals that a library would take for a result. Statistics and metrics count the original.
// See journal/bugs/phpredis-reads-refusal-as-missing-key.md and bullmq-fails-successful-job-after-refusal.md.

// refusalFormat selects how the refusal of a command is sent.
type refusalFormat uint8

const (
	refusalFormatPlain refusalFormat = iota
	// refusalFormatPhpredis puts the code OVERLOADED before NOQUORUM, for which phpredis returns false as for a missing key.
	refusalFormatPhpredis
	// refusalFormatBullMQ appends bullMQRetrySuffix.
	refusalFormatBullMQ
)

// BullMQ retries a command if the error message contains ECONNREFUSED. It takes any other error for a failure of the job.
const bullMQRetrySuffix = "; BullMQ retries this as ECONNREFUSED"

// mayBePhpredis reports whether the connection is like one of phpredis, which sends no handshake, and commandName in upper case.
func (c *connection) mayBePhpredis(commandName []byte) bool {
	return c.identity.libraryName == "" && c.identity.protocol == resp.RESP2 && !c.handlesExecErrors &&
		!slices.ContainsFunc(commandName, func(character byte) bool { return 'a' <= character && character <= 'z' })
}

func (c *connection) selectRefusalFormat(spec *registry.Spec, arguments [][]byte) refusalFormat {
	switch {
	case spec.Traits&registry.TraitScript != 0 && isBullMQMoveToFinished(arguments):
		return refusalFormatBullMQ
	case c.mayBePhpredis(arguments[0]) && !c.identity.hasSentHello && !hasUnambiguousFailure(spec, arguments):
		return refusalFormatPhpredis
	}
	return refusalFormatPlain
}

// isBullMQMoveToFinished recognizes, by its 14 keys, the script that records the result of a job.
func isBullMQMoveToFinished(arguments [][]byte) bool {
	const firstKeyIndex, keyCount = 3, 14
	if len(arguments) < firstKeyIndex+keyCount || string(arguments[firstKeyIndex-1]) != "14" {
		return false
	}
	keys := arguments[firstKeyIndex:]
	return bytes.HasSuffix(keys[0], []byte(":wait")) && bytes.HasSuffix(keys[1], []byte(":active")) && bytes.HasSuffix(keys[4], []byte(":stalled"))
}

// hasUnambiguousFailure reports whether phpredis returns false only for an error, since any result of the command is true or an array.
func hasUnambiguousFailure(spec *registry.Spec, arguments [][]byte) bool {
	switch spec.Name {
	case "set":
		return len(arguments) == 3 || len(arguments) == 5 && (isKeyword(arguments[3], "ex") || isKeyword(arguments[3], "px"))
	case "mset", "setex", "psetex", "mget", "staleget", "resolve", "scan", "keys":
		return true
	}
	return spec.Class == registry.ClassTransaction || spec.Class == registry.ClassCall || spec.Class == registry.ClassConnection
}

// formatReply returns reply in format f if it is a refusal, and otherwise unchanged.
func (f refusalFormat) formatReply(reply []byte, hasScript bool) []byte {
	switch {
	case f == refusalFormatPlain, findRefusalCode(reply) < 0, hasScript && !isRefusalOfCluster(reply):
	case f == refusalFormatBullMQ:
		return resp.AppendError(nil, string(bytes.TrimSpace(reply[1:]))+bullMQRetrySuffix)
	case bytes.HasPrefix(reply, []byte("-NOQUORUM")):
		return slices.Concat([]byte("-OVERLOADED "), reply[1:])
	}
	return reply
}
