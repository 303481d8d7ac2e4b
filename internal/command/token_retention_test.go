package command_test

import (
	"fmt"
	"testing"

	"github.com/vurelia/onetrip/internal/testing/knownissue"
)

func TestTokenFromAnOpenIntervalExpiresAfterItsRetention(t *testing.T) {
	repeatAfterRetention := func(clockError string) string {
		database := newDatabase(t)
		database.runScript("above " + clockError + " \n ONCE t INCR a => :1 \n above 0s \n settle \n advance 61m \n sweep \n advance 3s")
		return database.runLine("ONCE t INCR a")
	}
	if reply := repeatAfterRetention("0s"); reply != ":2" {
		t.Fatalf("with right clocks, a repeat after the retention replies %s; expected :2", reply)
	}
	knownissue.ExpectFailure(t, func() error {
		if reply := repeatAfterRetention("2h"); reply != ":2" {
			return fmt.Errorf("a repeat after the retention replies %s; expected :2", reply)
		}
		return nil
	})
}
