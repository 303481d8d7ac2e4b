package replica

import (
	"bytes"
	"testing"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
)

func TestRunsCopiedFromFramesEqualEncodedOnes(t *testing.T) {
	f := format{siteCount: 3}
	var plain, framed []*proposal
	for index := range 3*minFramedCount + 1 {
		p := proposal{timestamp: order.Timestamp(1000 * index * index), keys: make([]order.KeyHash, index%3), payload: bytes.Repeat([]byte{byte(index)}, 20*index)}
		plain, framed = append(plain, &p), append(framed, new(p))
	}
	buffer := f.encodeFrame(framed[1:1+minFramedCount], nil)
	f.encodeFrame(framed[1+minFramedCount:len(framed)-1], buffer)
	requireCondition(t, copyFromFrame(codec.NewEncoder(nil), framed[1:]) == minFramedCount-1, "a copy ends with its frame")
	for start := range plain {
		for end := start; end <= len(plain); end++ {
			expected := codec.AppendEncoded(nil, &proposalRun{proposals: plain[start:end]}, f.serializeProposalRun)
			if actual := codec.AppendEncoded(nil, &proposalRun{proposals: framed[start:end]}, f.serializeProposalRun); !bytes.Equal(actual, expected) {
				t.Fatalf("proposals %d to %d are copied as %x; expected %x", start, end, actual, expected)
			}
		}
	}
}
