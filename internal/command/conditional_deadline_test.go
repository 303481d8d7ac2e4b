package command_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

func TestConditionalDeadlineWithAKnownOrderRunsInAnOpenInterval(t *testing.T) {
	database := newDatabase(t)
	database.runScript(`above 1h
		below 1h
		MULTI SET hold ann EX 600; EXPIRE hold 600 GT; EXPIRE hold 600 LT => *3 +OK :0 :0
		advance 10s
		EXPIRE hold 30 GT => :0
		EXPIRE hold 900 LT => :0
		EXPIRE hold 595 GT => :1
		EXPIRE hold 300 LT => :1
		advance 10s`)
	database.nodeIndex++
	database.runScript("EXPIRE hold 295 GT => " + unknownTimeReply + "\n EXPIRE hold 300 GT => :1")
}

func TestConditionalDeadlineIsRefusedOrRepliesAsWithRightClocks(t *testing.T) {
	replyCounts := map[string]int{}
	for seed := range uint64(500) {
		random, exact, observed := rand.New(rand.NewPCG(seed, 3)), newDatabase(t), newDatabase(t)
		line := "SET hold ann EX 130"
		for range 8 {
			observed.nodeIndex = random.Uint64N(2)
			observed.below, observed.above = time.Duration(random.IntN(3))*10*time.Second, time.Duration(random.IntN(3))*10*time.Second
			reply := observed.runLine(line)
			if replyCounts[reply]++; reply != unknownTimeReply {
				exact.runScript(line + " => " + reply)
			}
			exact.now = exact.now.Add(time.Duration(1+random.IntN(9)) * time.Second)
			observed.now = exact.now
			duration, condition := time.Duration(100+random.IntN(60))*time.Second, []string{"GT", "LT"}[random.IntN(2)]
			if line = fmt.Sprintf("PEXPIRE hold %d %s", duration.Milliseconds(), condition); random.IntN(4) == 0 {
				line = fmt.Sprintf("PEXPIREAT hold %s %s", formatTime(duration), condition)
			}
		}
		observed.runScript("above 0s \n below 0s \n settle \n PTTL hold => " + exact.runLine("PTTL hold"))
	}
	if min(replyCounts[":0"], replyCounts[":1"], replyCounts[unknownTimeReply]) < 500 {
		t.Errorf("the reply counts are %v; expected at least 500 each of 0, 1 and the refusal", replyCounts)
	}
}
