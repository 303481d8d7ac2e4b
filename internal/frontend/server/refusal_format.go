package server

import (
	"bytes"
	"slices"

	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/frontend/resp"
)

// This file rewrites the refusals that BullMQ would take for the failure of a job. Statistics and metrics count the original.
// See journal/bugs/bullmq-fails-successful-job-after-refusal.md.

// refusalFormat selects how the refusal of a command is sent.
type refusalFormat uint8

const (
	refusalFormatPlain refusalFormat = iota
	// refusalFormatBullMQ appends bullMQRetrySuffix.
	refusalFormatBullMQ
)

// BullMQ retries a command if the error message contains ECONNREFUSED. It takes any other error for a failure of the job.
const bullMQRetrySuffix = "; BullMQ retries this as ECONNREFUSED"

func selectRefusalFormat(spec *registry.Spec, arguments [][]byte) refusalFormat {
	if spec.Traits&registry.TraitScript != 0 && isBullMQMoveToFinished(arguments) {
		return refusalFormatBullMQ
	}
	return refusalFormatPlain
}

// isBullMQMoveToFinished recognizes the script that records the result of a job. It has 12 to 14 keys, by release.
func isBullMQMoveToFinished(arguments [][]byte) bool {
	const firstKeyIndex, minKeyCount = 3, 12
	if len(arguments) < firstKeyIndex+minKeyCount || !slices.Contains([]string{"12", "13", "14"}, string(arguments[firstKeyIndex-1])) {
		return false
	}
	keys := arguments[firstKeyIndex:]
	return bytes.HasSuffix(keys[0], []byte(":wait")) && bytes.HasSuffix(keys[1], []byte(":active")) && bytes.HasSuffix(keys[4], []byte(":stalled"))
}

// formatReply returns reply in format f if it is a refusal, and otherwise unchanged.
func (f refusalFormat) formatReply(reply []byte, hasScript bool) []byte {
	if f == refusalFormatPlain || findRefusalCode(reply) < 0 || hasScript && !isRefusalOfCluster(reply) {
		return reply
	}
	return resp.AppendError(nil, string(bytes.TrimSpace(reply[1:]))+bullMQRetrySuffix)
}
