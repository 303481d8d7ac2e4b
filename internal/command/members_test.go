package command_test

import (
	"slices"
	"strconv"
	"strings"
	"testing"
)

func TestLimitsOfCollectionCommands(t *testing.T) {
	database := newDatabase(t)
	database.runScript(strings.Repeat("RPUSH {e}list "+strings.Repeat("v", 1<<20)+"\n", 5) + "SADD {e}set a\nSET {e}target kept\n" +
		"SADD {e}large" + repeatFormat(" %d", 70_000))
	for _, line := range []string{
		"LPOP {e}list 5", "MULTI LPOP {e}list 3; LPOP {e}list 2", "EVAL return(redis.pcall('LPOP',KEYS[1],5)) 1 {e}list",
		"SRANDMEMBER {e}set -9223372036854775807", "SPOP {e}large 70000", "SUNIONSTORE {e}target {e}large",
		"SETBIT {e}target 8388608 1", "BITFIELD {e}target SET u8 8388601 1",
	} {
		if reply := database.runLine(line); !strings.HasPrefix(reply, "-ERR") || !strings.Contains(reply, "exceeds the limit") {
			t.Errorf("%s: reply %.100q, expected the error of a limit", line, reply)
		}
		database.runScript("LLEN {e}list => :5\nSCARD {e}large => :70000\nGET {e}target => kept")
	}
}

func TestRandomPopsReturnEachMemberOnceAtEveryReplica(t *testing.T) {
	database, members := newDatabase(t), repeatFormat(" m%d", 500)
	database.runScript("SADD s" + members)
	popped := []string{database.runLine("ONCE token SPOP s")}
	database.runScript("ONCE token SPOP s => " + popped[0])
	for range 30 {
		popped = append(popped, strings.Fields(database.runLine("SPOP s 7"))[1:]...)
		popped = append(popped, database.runLine("EVAL local--[[]]m=redis.call('SRANDMEMBER',KEYS[1])redis.call('SREM',KEYS[1],m)return(m) 1 s"))
	}
	requireEqualReplay(t, database)
	popped = append(popped, strings.Fields(database.runLine("SMEMBERS s"))[1:]...)
	if slices.Sort(popped); !slices.Equal(popped, sortWords(members)) {
		t.Errorf("the popped and remaining members are %v, expected each member once", popped)
	}
}

func TestRandomReadsCoverAllMembers(t *testing.T) {
	database := newDatabase(t)
	database.runScript("SADD s a b c\nHSET h a 1 b 2 c 3\nZADD z 1 a 2 b 3 c")
	for _, line := range []string{"SRANDMEMBER s", "HRANDFIELD h", "ZRANDMEMBER z"} {
		repeated, single := sortWords(database.runLine(line+" -200")), []string{"*200"}
		for range 200 {
			single = append(single, database.runLine(line))
		}
		slices.Sort(single)
		for _, words := range [][]string{repeated, single} {
			if len(words) != 201 || strings.Join(slices.Compact(words), " ") != "*200 a b c" {
				t.Errorf("%s returns %v, expected 200 of a, b and c", line, words)
			}
		}
	}
}

func TestMemberScansReturnEachMemberOnce(t *testing.T) {
	database, members := newDatabase(t), repeatFormat(" %d", 1000)
	pairs := repeatFormat(" %[1]d %[1]d", 1000)
	database.runScript("SADD S" + members + "\nHSET H" + pairs + "\nZADD Z" + pairs)
	for key, expected := range map[string]string{"S": members, "H": pairs, "Z": pairs} {
		var scanned []string
		stepCount := 0
		for cursor := "0"; stepCount == 0 || cursor != "0"; stepCount++ {
			words := strings.Fields(database.runLine(key + "SCAN " + key + " " + cursor))
			cursor, scanned = words[1], append(scanned, words[3:]...)
		}
		if slices.Sort(scanned); stepCount != 100 || !slices.Equal(scanned, sortWords(expected)) {
			t.Errorf("%sSCAN returns %d elements in %d steps, expected each member once in 100 steps", key, len(scanned), stepCount)
		}
	}
}

// A panic or a malformed reply for any arguments would affect every replica.
func TestExtremeArgumentsGetOneWellFormedReply(t *testing.T) {
	extremeWords := strings.Split("9223372036854775807,-9223372036854775808,-9223372036854775807,4611686018427387904,2147483648,-1,0,,(,[,#,i,nan,-inf,1e308,{t}0", ",")
	for _, templates := range templatesByFamily {
		database, random := newDatabase(t), newGenerator(1, 3)
		for range *differentialSeeds * 50 {
			arguments := random.generateCommand(slices.Concat(templates, templates, templates, mixedTemplates))
			if len(arguments) > 2 && random.IntN(2) == 0 {
				arguments[2+random.IntN(len(arguments)-2)] = []byte(extremeWords[random.IntN(len(extremeWords))])
			}
			requireOneReply(t, arguments, []byte(database.runCommand(arguments)))
		}
	}
}

func TestMemberScansEndAStepBeforeTheReplyLimit(t *testing.T) {
	const memberCount = 9
	database := newDatabase(t)
	for index := range memberCount {
		member := strings.Repeat(strconv.Itoa(index), 1<<20-index%2)
		database.runScript("SADD S " + member + "\nHSET H " + member + " " + member + "\nZADD Z 1 " + member)
	}
	for key, expectedCount := range map[string]int{"S": memberCount, "H": 2 * memberCount, "Z": 2 * memberCount} {
		elementCount := 0
		for cursor := "0"; elementCount == 0 || cursor != "0"; {
			reply := database.runLine(key + "SCAN " + key + " " + cursor)
			if strings.HasPrefix(reply, "-") {
				t.Fatalf("%sSCAN from cursor %s: reply %q", key, cursor, reply)
			}
			words := strings.Fields(reply)
			cursor, elementCount = words[1], elementCount+len(words[3:])
		}
		if elementCount != expectedCount {
			t.Errorf("%sSCAN returns %d elements, expected %d", key, elementCount, expectedCount)
		}
	}
}
