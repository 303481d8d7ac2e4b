package command_test

import (
	"fmt"
	"math"
	"testing"
)

func TestRefundsAtThe64BitLimitHaveOneSumInEveryOrder(t *testing.T) {
	for _, sign := range []int{1, -1} {
		for _, firstKey := range []string{"{s}earlier", "{s}later"} {
			newDatabase(t).runScript(fmt.Sprintf(`
				MULTI SET {s}earlier ann EX 1; ONEXPIRE {s}earlier {s}stock %d
				MULTI SET {s}later bob EX 2; ONEXPIRE {s}later {s}stock %d
				SET {s}stock %d
				advance 3s
				DEL %s
				sweep
				INCRBY {s}stock 0 => :%d`, sign*1000, sign*-997, sign*(math.MaxInt64-7), firstKey, sign*(math.MaxInt64-4)))
		}
	}
}

func TestOnExpireRefusesAnAmountThatOverflowsItsCounter(t *testing.T) {
	newDatabase(t).runScript(`
		MULTI SET {s}stock 9223372036854775800; SET {s}hold ann EX 1
		ONEXPIRE {s}hold {s}stock 7 => +OK
		ONEXPIRE {s}hold {s}stock 8 => -ERR increment or decrement would overflow
		advance 2s
		MGET {s}hold {s}stock => *2 nil 9223372036854775807`)
}
