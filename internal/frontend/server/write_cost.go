package server

import "github.com/vurelia/onetrip/internal/command"

const (
	// A proposal is not divided among messages, so one of minLargePayloadBytes can exceed a link's send budget. Writes at
	// every site wait for a backlog of them. See journal/design/front-end.md.
	minLargePayloadBytes = 64 << 10
	// largePayloadCostFactor reduces their share of maxWriteCost to 2 MiB.
	largePayloadCostFactor = 8
)

// computeWriteCost returns what a write counts towards maxWriteCost.
func computeWriteCost(operation *command.Operation) int {
	if len(operation.Payload) >= minLargePayloadBytes {
		return len(operation.Keys) + largePayloadCostFactor*len(operation.Payload)/command.BytesPerCostUnit
	}
	return operation.GetCost()
}
