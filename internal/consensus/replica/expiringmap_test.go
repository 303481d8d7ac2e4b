package replica

import "testing"

func TestExchangeCachesStayWithinTheirLimit(t *testing.T) {
	const inputBytes, limitBytes = 100_000, 1 << 20
	r := &Replica{limits: Limits{ExchangeCacheBytes: limitBytes}}
	for attempt := range attemptID(100) {
		r.applyAnswer(&answer{kind: answerInput, attempt: attempt, input: make([]byte, inputBytes)})
	}
	cache := &r.transactions.pieces.earlyAnswers
	if byteCount := (len(cache.current) + len(cache.previous)) * inputBytes; byteCount < limitBytes || byteCount > 2*(limitBytes+inputBytes) {
		t.Errorf("the cache has %d bytes of inputs, expected one to two generations of %d", byteCount, limitBytes)
	}
}
