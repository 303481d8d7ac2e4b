package command

import (
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/execution/verdict"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/platform/codec"
)

// participantResult follows the verdict in the input of a separable transaction. Its encoding is never empty.
type participantResult struct {
	// failure, unless empty, is the whole reply if no other has a lower failureRank. The ranks follow the order of execution: the token, the
	// checks, and the other instructions.
	failure     []byte
	failureRank uint32
	// replies has the index and the reply of each own instruction whose reply is not OK, in ascending order.
	replies []byte
	// keys has the participant's key table. Only a salvage reads it.
	keys []byte
}

func serializeParticipantResult(c *codec.Coder, r *participantResult) {
	codec.Bytes(c, &r.failure)
	codec.Unsigned(c, &r.failureRank)
	codec.Bytes(c, &r.replies)
	if c.IsDecoding() { // encodeInput appends them.
		codec.RawBytes(c, &r.keys, len(c.GetBytes()))
	}
}

// encodeInput returns the input of a subtransaction that has led its queues.
func (x *executor) encodeInput(own *verdict.Verdict, result *participantResult) []byte {
	encoder := codec.NewEncoder(own.AppendTo(x.encoded[:0]))
	serializeParticipantResult(encoder, result)
	x.program.table.serializeKeys(encoder)
	x.encoded = encoder.GetBytes()
	return append(make([]byte, 0, len(x.encoded)), x.encoded...)
}

func decodeParticipantResult(input []byte) (decoded participantResult, err error) {
	_, encoded, err := verdict.SplitInput(input)
	if err != nil {
		return decoded, err
	}
	decoder := codec.NewDecoder(encoded)
	serializeParticipantResult(decoder, &decoded)
	return decoded, decoder.Finish()
}

// visitResultKeys is VisitInputKeys for an input with a verdict and a result.
func visitResultKeys(input []byte, visit func(name []byte)) error {
	decoded, err := decodeParticipantResult(input)
	if err != nil {
		return err
	}
	var table keyTable
	decoder := codec.NewDecoder(decoded.keys)
	table.serializeKeys(decoder)
	for index := range table.keys {
		visit(table.getKey(index))
	}
	return decoder.Finish()
}

func appendInstructionReply(replies []byte, instructionIndex int, reply []byte) []byte {
	encoder := codec.NewEncoder(replies)
	serializeInstructionReply(encoder, new(uint32(instructionIndex)), &reply)
	return encoder.GetBytes()
}

func serializeInstructionReply(c *codec.Coder, instructionIndex *uint32, reply *[]byte) {
	codec.Unsigned(c, instructionIndex)
	codec.Bytes(c, reply)
}

// mergeResults writes the reply of a transaction with instructionCount instructions. It consumes the replies of results.
func mergeResults(reply *registry.Reply, results []participantResult, instructionCount int) {
	var firstFailed *participantResult
	for index := range results {
		if r := &results[index]; len(r.failure) > 0 && (firstFailed == nil || r.failureRank < firstFailed.failureRank) {
			firstFailed = r
		}
	}
	if firstFailed != nil {
		reply.WriteEncoded(firstFailed.failure)
		return
	}
	reply.WriteArrayHeader(instructionCount)
	for index := range instructionCount {
		if encoded := takeInstructionReply(results, index); encoded != nil {
			reply.WriteEncoded(encoded)
		} else {
			reply.WriteConstant(resp.OK)
		}
	}
}

// takeInstructionReply returns nil unless the next reply of one of results belongs to instructionIndex.
func takeInstructionReply(results []participantResult, instructionIndex int) []byte {
	for index := range results {
		if r := &results[index]; len(r.replies) > 0 {
			var nextIndex uint32
			var reply []byte
			decoder := codec.NewDecoder(r.replies)
			if serializeInstructionReply(decoder, &nextIndex, &reply); int(nextIndex) == instructionIndex {
				r.replies = decoder.GetBytes()
				return reply
			}
		}
	}
	return nil
}
