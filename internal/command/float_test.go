package command_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/command/commandtest"
)

// The expected sums are those of redis-server 8.8.0 on amd64.
func TestFloatIncrement(t *testing.T) {
	runScripts(t, map[string]string{
		"the significand has 64 bits": `
			INCRBYFLOAT a 0.1 => 0.1
			INCRBYFLOAT a 0.2 => 0.3
			INCRBYFLOAT b 1e30 => 1000000000000000000024696061952
			INCRBYFLOAT c 18446744073709551615 => 18446744073709551615
			INCRBYFLOAT c 2 => 18446744073709551616
			INCRBYFLOAT d -1e-20 => 0`,
		"a token applies it once, and a bad argument leaves the token unused": `
			ONCE t INCRBYFLOAT a x => -ERR value is not a valid float
			ONCE t INCRBYFLOAT a 1.5 => 1.5
			ONCE t INCRBYFLOAT a 1.5 => 1.5
			GET a => 1.5`,
		"it keeps the deadline and the refunds": `
			MULTI SET {e}hold 1 PX 500; ONEXPIRE {e}hold {e}stock 2; INCRBYFLOAT {e}hold 0.5; INCRBYFLOAT {e}stock 3.0 => *4 +OK +OK 1.5 3
			advance 1s
			MGET {e}hold {e}stock => *2 nil 5`,
		"a transaction has a bounded number of increments": "MULTI " + strings.Repeat("INCRBYFLOAT a 0.5;", 1025) + " => " + copyError +
			"\nMULTI " + strings.Repeat("INCRBYFLOAT a 0.5;", 1000) + "\nGET a => 500",
	})
}

func TestFloatIncrementMatchesRedis(t *testing.T) {
	both, random := comparison{redis: startRedis(t), database: newDatabase(t)}, newGenerator(1, 1)
	if formatReply(both.redis.runLine("INCRBYFLOAT probe 18446744073709551617")) != "18446744073709551616" {
		t.Skip("the long double of this redis-server has a significand of over 64 bits")
	}
	compareSum := func(stored, increment string) {
		both.compareCommand(append(commandtest.SplitArguments("SET a"), []byte(stored)))
		both.compareCommand(append(commandtest.SplitArguments("INCRBYFLOAT a"), []byte(increment)))
	}
	boundaries := append(strings.Fields(`0 -0 1. .5 . + -.e1 1e 1e+2 1p2 1_0 0b1 0x 0x. 0x1p 0X.8P1 -0xAe1 inf -Infinity infi nan
		1e4932 -1e4932 1.18973149535723176502e4932 1.18973149535723176509e4932 1e4933 1e-4940 1.82e-4951 1.83e-4951 1e-4970
		0x1p-16446 0x1.00000000000000000001p-16446 0x1p16383 0x1p16384 0x1p-18 0x3p-18 5e-18 -5.1e-18 18446744073709551617
		--1 +-1 .-1 0x-1 1.2.3 1e+-1 0e99999999999x 0e99999999999999999999 1e99999999999999999999 0x1p-99999999999999999999`),
		"", " 1", "1 ", "1\n", "1\x00", strings.Repeat("0", 5119), strings.Repeat("0", 5120), strings.Repeat("7", 5000)+"e-4990")
	for _, stored := range boundaries {
		for _, increment := range boundaries {
			compareSum(stored, increment)
		}
	}
	generateNumber := func() string {
		return fmt.Sprintf("%d.%de%d", int64(random.Uint64())>>random.IntN(64), random.Uint64()>>random.IntN(64), random.IntN(50)-35)
	}
	for range 3000 {
		compareSum(generateNumber(), generateNumber())
	}
}
