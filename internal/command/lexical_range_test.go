package command_test

import (
	"fmt"
	"testing"
)

func TestLexicalRangeIsExactIfScoresAscendWithTheMembers(t *testing.T) {
	const memberCount = 900
	for _, membersPerScore := range []int{1, 7, memberCount} {
		addition := "ZADD seats"
		for index := range memberCount {
			addition += fmt.Sprintf(" %d seat:%03d", index/membersPerScore, index)
		}
		d := newDatabase(t)
		d.runScript(addition)
		for index := range memberCount {
			d.runScript(fmt.Sprintf("ZLEXCOUNT seats - (seat:%03[1]d => :%[1]d \n ZLEXCOUNT seats - [seat:%03[1]d => :%[2]d \n ZLEXCOUNT seats - (seat:%03[1]dx => :%[2]d", index, index+1))
		}
		d.runScript("ZREMRANGEBYLEX seats [seat:898 + => :2 \n ZRANGEBYLEX seats (seat:895 [z => *2 seat:896 seat:897")
	}
	newFourthReleaseDatabase(t).runScript("ZADD seats 1 a 2 b 3 c \n ZREMRANGEBYLEX seats [c + => :2")
}
