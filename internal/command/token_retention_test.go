package command_test

import "testing"

func TestTokenRetentionIsAMinimum(t *testing.T) {
	for _, clockError := range []string{"0s", "2h"} {
		newDatabase(t).runScript("above " + clockError + `
			ONCE t INCR a => :1
			above 0s
			advance 1h
			sweep
			ONCE t INCR a => :1
			advance ` + clockError + `
			advance 1s
			sweep
			ONCE t INCR a => :2`)
	}
}
