package command_test

import (
	"strings"
	"testing"
	"time"
)

func TestTimeInATransaction(t *testing.T) {
	database := newDatabase(t)
	database.runScript(`below 20ms
		above 120ms
		MULTI TIME => *1 *2 1999999999 980000
		MULTI TOKEN a t; TIME; INCR a => *3 +OK *2 1999999999 980000 :1
		advance 5s
		MULTI TOKEN a t; TIME; INCR a => *3 +OK *2 1999999999 980000 :1`)
	database.unixOffset = time.Hour
	database.runScript("MULTI TIME; INCR a => *2 *2 2000003604 980000 :2")
}

func TestTransactionWithAnUncertainTimeIsRefused(t *testing.T) {
	for name, injectFault := range map[string]func(*database){
		"wide interval": func(d *database) { d.above = time.Minute },
		"no upper end":  func(d *database) { d.above = -time.Duration(d.now) },
		"pending step":  func(d *database) { d.hasPendingStep = true },
	} {
		database := newDatabase(t)
		injectFault(database)
		for _, line := range []string{"MULTI TIME", "MULTI INCR a; TIME"} {
			if reply := database.runLine(line); !strings.HasPrefix(reply, "-NOQUORUM") || database.state.KeyCount != 0 {
				t.Errorf("%s: %s replies %q and stores %d keys, expected -NOQUORUM and 0", name, line, reply, database.state.KeyCount)
			}
		}
	}
}
