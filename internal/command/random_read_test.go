package command_test

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/command"
)

func TestEveryReadWithVaryingRepliesIsRandom(t *testing.T) {
	const repeatCount = 64 // Each fair choice of two gives one reply with a probability of 2^-63.
	d := newDatabase(t)
	d.runScript("SADD set a b \n HSET hash a 1 b 2 \n ZADD sorted 1 a 2 b")
	for line, isRandom := range map[string]bool{
		"SRANDMEMBER set": true, "HRANDFIELD hash": true, "ZRANDMEMBER sorted": true, "EVAL_RO return(math.random(2)) 1 set": true,
		"SMEMBERS set": false, "GET absent": false,
	} {
		replies := map[string]bool{}
		for range repeatCount {
			replies[d.runLine(line)] = true
		}
		if isMarked := command.IsRandomRead(compileLine(t, line).Payload); isMarked != isRandom || len(replies) > 1 != isRandom {
			t.Errorf("%s: IsRandomRead is %v with %d distinct replies, expected %v", line, isMarked, len(replies), isRandom)
		}
	}
}

func TestTimeOfAWriteHasTheMicrosecondsOfItsPosition(t *testing.T) {
	const read = "\n EVAL_RO return(redis.call('TIME')[2]) 1 a => 0"
	d, earlier := newDatabase(t), newFourthReleaseDatabase(t)
	d.now, earlier.now = startTime.Add(7*time.Microsecond), startTime.Add(7*time.Microsecond)
	d.runScript("EVAL return(redis.call('TIME')[2]) 1 a => 7" + read)
	earlier.runScript("EVAL return(redis.call('TIME')[2]) 1 a => 0" + read)
}
