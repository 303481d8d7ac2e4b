package statemachine

import (
	"math/rand/v2"
	"testing"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

func TestCollectedRowsMatchMap(t *testing.T) {
	var collected collectedRows
	random, model, now, key := rand.New(rand.NewPCG(1, 1)), map[byte]order.Timestamp{}, order.Timestamp(1), byte(0)
	for step := range 100_000 {
		if key += byte(random.IntN(4)); random.IntN(20) == 0 {
			key, now = byte(random.Uint32()), now.Add(sweepRetryDelay/7)
			collected.dropExpiredRuns(now)
		}
		if expected := now < model[key]; random.IntN(4) > 0 && collected.containsKey([]byte{key}) != expected {
			t.Fatalf("at step %d, containsKey(%d) is %t", step, key, !expected)
		}
		if random.IntN(2) == 0 {
			collected.addKey([]byte{key}, now)
			model[key] = now.Add(sweepRetryDelay)
		}
	}
}
