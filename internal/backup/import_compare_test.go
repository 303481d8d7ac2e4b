package backup

import (
	"testing"

	"github.com/cespare/xxhash/v2"

	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

func TestImportExpectsRefundsInACounterThatIsNoInteger(t *testing.T) {
	for _, test := range []struct {
		source, stored string
		isExpected     bool
	}{
		{"10.5", "15.5", true}, {"-0.25", "4.75", true}, {"99999999999999999999", "100000000000000000004", true}, {"text", "text", true},
		{"10.5", "10.5", true}, // Cluster version 1 drops the refunds.
		{"10.5", "12.5", false}, {"10.5", "15", false}, {"text", "5", false},
	} {
		source, stored := rowformat.Key{Name: []byte("wallet"), Value: []byte(test.source)}, rowformat.Key{Name: []byte("wallet"), Value: []byte(test.stored)}
		hash := xxhash.Sum64(source.Name)
		p := partComparison{
			stored: map[uint64]keySummary{hash: {contentHash: stored.HashContent()}}, applied: map[uint64][]appliedRefund{hash: {{amount: 2, isBound: true}, {amount: 3}}},
		}
		if actual := p.isExpected(source); actual != test.isExpected {
			t.Errorf("isExpected is %t for %s after refunds of 5 to %s; expected %t", actual, test.stored, test.source, test.isExpected)
		}
	}
}
