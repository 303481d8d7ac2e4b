package command_test

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/commandtest"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

var logPath = flag.String("write-log", "", "create this file of executed proposals; an existing file is never replaced")

// loggedProposal is a proposal and its result in the release that wrote it. Rows is nil in most.
type loggedProposal struct {
	Position order.Position
	Keys     []order.KeyHash
	Payload  []byte
	Reply    string
	Rows     map[string][]byte
	KeyCount int64
}

var versionedTemplates = slices.Concat(onetripTemplates, slices.Repeat([]string{
	"SET key 5 PX 900", "ONEXPIRE key key 3", "PEXPIRE key 500 GT", "PEXPIRE key 400 LT", "PTTL key",
}, 6))

// scriptTemplates call commands, the clock and the random generator, and fail after a write.
var scriptTemplates = []string{
	"EVAL return(redis.call('INCRBY',KEYS[1],ARGV[1])) 1 key number",
	"EVAL return{redis.call('APPEND',KEYS[1],ARGV[1]),redis.pcall('SADD',KEYS[2],ARGV[1])} 2 key key value",
	"EVAL redis.call('SET',KEYS[1],table.concat(redis.call('TIME'),'.'))return(math.random(1000)) 1 key",
	"EVAL redis.call('SET',KEYS[1],cjson.encode(ARGV))error(string.rep(ARGV[1],3)) 1 key value number",
	"EVAL return(redis.call('RPUSH',KEYS[1]..'x',string.format('%q',ARGV[1]))) 1 key member",
}

// listTemplateGroups returns the templates of each type of value, in a fixed order.
func listTemplateGroups() [][]string {
	groups := [][]string{versionedTemplates, slices.Concat(versionedTemplates, slices.Repeat(scriptTemplates, 10)), streamTemplates}
	for _, family := range slices.Sorted(maps.Keys(templatesByFamily)) {
		groups = append(groups, slices.Concat(templatesByFamily[family], mixedTemplates, []string{"ONEXPIRE key key 3", "PEXPIRE key 900"}))
	}
	return groups
}

// generateLog runs random commands of each type and sweeps, under an interval that opens and closes.
func generateLog(t *testing.T) (log []loggedProposal) {
	const stepsPerGroup = 2000
	random, database, search, groups := newGenerator(1, 8), newDatabase(t), command.ElapsedSearch{}, listTemplateGroups()
	database.options.TokenRetention = 2 * time.Second
	for step := range stepsPerGroup * len(groups) {
		templates := groups[step/stepsPerGroup]
		if step%(stepsPerGroup/2) == 0 {
			database.runLine("DEL {t}0 {t}1 {t}2 {t}3 {t}4 {t}5 {t}6 {t}7 t0 t1 t2 t3 t4 t5 t6 t7")
			random.hasSeveralSlots = step%stepsPerGroup != 0
		}
		database.now, database.nodeIndex = database.now.Add(time.Duration(random.IntN(80))*time.Millisecond), random.Uint64N(2)
		if step%100 == 0 {
			database.runScript([]string{"above 0s \n below 0s", "above 3s", "below 3s"}[random.IntN(3)])
		}
		switch random.IntN(10) {
		case 0:
			database.runCoordinatorSweep(&search)
		case 1:
			token := commandtest.SplitArguments(fmt.Sprint("TOKEN {t} ", step/20))
			database.runTransaction(append(random.generateTransaction(templates), token, commandtest.SplitArguments("CHECK {t}0 EXISTS")))
		case 2, 3:
			database.runTransaction(random.generateTransaction(templates))
		default:
			database.runCommand(random.generateCommand(templates))
		}
		if step%50 == 49 {
			database.sweepExpired()
			database.sweepPages()
			database.watchKey([]byte(random.pickKey()))
		}
		if step%250 == 249 {
			log = database.extendLog(log)
		}
	}
	database.runVersion2Proposals()
	return database.extendLog(log)
}

// extendLog appends the proposals that log lacks, the last with the current rows.
func (d *database) extendLog(log []loggedProposal) []loggedProposal {
	for _, p := range d.history[len(log):] {
		log = append(log, loggedProposal{Position: p.position, Keys: p.keys, Payload: p.payload, Reply: p.reply})
	}
	log[len(log)-1].Rows, log[len(log)-1].KeyCount = d.state.Clone().Rows, d.state.KeyCount
	return log
}

// runVersion2Proposals uses each payload and row format that cluster version 2 has added.
func (d *database) runVersion2Proposals() {
	d.runScript(`above 0s
		below 0s
		SET {v}string a EXAT 7000000000 => +OK
		HSET {v}hash a 1 => :1
		EXPIREAT {v}hash 7000000000 => :1
		EVAL return(#redis.call('SET',KEYS[1],redis.call('TIME')[2])) 1 {v}time => :0
		ONCE limit SETRANGE {v}string 1048575 a => :1048576
		ONCE beyond APPEND {v}string a => ` + d.runLine("SETRANGE {v}absent 1048576 a") + `
		SET {v}string b KEEPTTL => +OK`)
	d.options.Permissions = command.NewKeyPermissions("carts", []string{"cart:*"})
	d.runScript("MULTI TOKEN cart:{v}scope shared; INCR cart:{v} => *2 +OK :1")
	d.options.Permissions = nil
	d.runScript("ONCE shared INCR seat:{v} => :1")

	source, text := newDatabase(d.t), strings.Repeat("0123456789", 20)
	step := command.SlotMigrationStep{Attempt: 1}
	var previous []byte
	for _, line := range []string{"SET {moved}string " + text, "SETRANGE {moved}string 100 changed"} {
		source.runLine(line)
		row, batch := source.listRows()[0], command.StepBatch{}
		batch.AddRow(row, previous)
		step.Slots = slotmap.Table{{First: row.GetSlot(), Last: row.GetSlot(), Version: 2}}
		if reply := d.proposeOperation(batch.CompileStep(step, true)); reply[0] == '-' || previous != nil && batch.GetSentBytes() >= len(text) {
			d.t.Fatalf("the step after %q has the reply %q and %d bytes; expected success, and a delta in the second", line, reply, batch.GetSentBytes())
		}
		previous, step.Sequence = row.Value, step.Sequence+1
	}
}

func TestWriteLog(t *testing.T) {
	if *logPath == "" {
		t.Skip("needs -write-log")
	}
	writeFixture(t, *logPath, generateLog(t))
}

func TestReleasedLogReplaysToTheRowsOfItsRelease(t *testing.T) {
	for path, log := range readFixtures[[]loggedProposal](t, "testdata/log-version-*.gob.gz") {
		if !slices.ContainsFunc(log, func(p loggedProposal) bool { return strings.HasPrefix(p.Reply, "-CHECKFAILED") }) {
			t.Fatalf("%s has no failed check", path)
		}
		state := commandtest.NewState()
		for index, p := range log {
			if reply, undeclared, _ := command.Execute(state, p.Position, p.Keys, p.Payload, true); string(reply) != p.Reply {
				t.Fatalf("proposal %d of %s has the reply %q and %d undeclared keys; expected %q", index, path, reply, len(undeclared), p.Reply)
			}
			if p.Rows != nil {
				requireEqualStates(t, state, &commandtest.State{Rows: p.Rows, KeyCount: p.KeyCount})
			}
		}
	}
}
