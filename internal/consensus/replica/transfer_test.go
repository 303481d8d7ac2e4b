package replica

import (
	"bytes"
	"crypto/rand"
	"slices"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

const testChunkBytes, testChunkCount = 10_000, 4

func newLargeProposal() *proposal {
	p := &proposal{stream: &stream{epoch: &epoch{number: 1}}, sequence: 1, payload: make([]byte, testChunkCount*testChunkBytes)}
	rand.Read(p.payload)
	return p
}

// sendChunk returns the next message of sender for p, as its receiver decodes it.
func sendChunk(t *testing.T, sender *transferLink, p *proposal) *Message {
	t.Helper()
	var message Message
	if sent, _ := sender.splitProposal(p, testChunkBytes, 1, 0); sent != nil {
		message.proposalRuns = []proposalRun{{first: p.getID(), proposals: []*proposal{sent}}}
	}
	message.transfers = sender.finishSection(0)
	decoded, err := decodeTestMessage(codec.AppendEncoded(nil, &message, format{siteCount: 3}.serializeMessage))
	testutil.RequireNoError(t, err)
	return decoded
}

// deliverChunks requires that exactly count further messages complete p.
func deliverChunks(t *testing.T, sender, receiver *transferLink, p *proposal, count int) {
	t.Helper()
	var message *Message
	for range count {
		message = sendChunk(t, sender, p)
		receiver.completePayloads(message, false)
	}
	if received := message.findProposal(p.getID()); received == nil || !bytes.Equal(received.payload, p.payload) {
		t.Errorf("the proposal is missing or has another payload after %d messages", count)
	}
}

func TestPayloadIsWholeAfterLossOfAnyChunk(t *testing.T) {
	for lostIndex := range testChunkCount {
		var sender, receiver transferLink
		p := newLargeProposal()
		for index := range testChunkCount {
			if message := sendChunk(t, &sender, p); index != lostIndex {
				if receiver.completePayloads(message, false); len(message.proposalRuns) > 0 {
					t.Errorf("the proposal arrived without chunk %d", lostIndex)
				}
			}
		}
		sender.rewindTransfers(receiver.finishSection(0))
		deliverChunks(t, &sender, &receiver, p, testChunkCount-lostIndex)
	}
}

func TestChunksOfAnEarlierBootAreDiscarded(t *testing.T) {
	var earlierSender, sender, receiver transferLink
	receiver.completePayloads(sendChunk(t, &earlierSender, newLargeProposal()), true)
	p := newLargeProposal()
	receiver.completePayloads(sendChunk(t, &sender, p), true)
	deliverChunks(t, &sender, &receiver, p, testChunkCount-1)
}

func TestTimeBoundedProposalContinuesTheTransferOfItsRequest(t *testing.T) {
	var sender, receiver transferLink
	p := newLargeProposal()
	receiver.completePayloads(sendChunk(t, &sender, p), true)
	p.payload = slices.Concat([]byte("stamp"), p.payload)
	deliverChunks(t, &sender, &receiver, p, testChunkCount-1)
}

func TestAcknowledgedAndAbandonedTransfersAreReleased(t *testing.T) {
	var sender, receiver transferLink
	deliverChunks(t, &sender, &receiver, newLargeProposal(), testChunkCount)
	sender.acknowledgeReferences(1)
	if receiver.completePayloads(sendChunk(t, &sender, newLargeProposal()), false); len(receiver.incoming) != 1 {
		t.Errorf("the receiver keeps %d transfers; expected only the unfinished one", len(receiver.incoming))
	}
	if receiver.completePayloads(&Message{transfers: sender.finishSection(time.Second)}, false); len(sender.outgoing)+len(receiver.incoming) != 0 {
		t.Errorf("%d outgoing and %d incoming transfers remain; expected none", len(sender.outgoing), len(receiver.incoming))
	}
}
