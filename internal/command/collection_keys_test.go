package command_test

import (
	"errors"
	"maps"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/commandtest"
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

var collectionKeyScripts = map[string]string{
	"types": `
		ZADD z PAIRS
		HSET h a 1
		SADD s a
		RPUSH l a
		SET v a
		TYPE z => +zset
		TYPE h => +hash
		TYPE s => +set
		TYPE l => +list
		SCAN 0 COUNT 100 TYPE ZSET => *2 0 *1 z
		SCAN 0 COUNT 100 TYPE string => *2 0 *1 v
		SCAN 0 COUNT 100 TYPE other => *2 0 *0
		MGET z v h => *3 nil a nil
		STALEGET z v => *2 nil a
		EXISTS z h => :2
		SETNX z 1 => :0
		DBSIZE => :5`,
	"deletion and recreation": `
		SADD a MEMBERS
		DEL a => :1
		SADD a MEMBERS => :2000
		MULTI SADD a new; DEL a; RPUSH a MEMBERS; DEL a; HSET a PAIRS => *5 :1 :1 :2000 :1 :2000
		free
		HGET a 7 => member7
		DBSIZE => :1`,
	"overwrite": `
		SADD a MEMBERS
		EXPIRE a 10
		SET a 1 KEEPTTL
		INCR a => :2
		TTL a => :10
		RPUSH b MEMBERS
		MSET b 2
		GET b => 2`,
	"expiry and refunds": `
		ZADD {e}a PAIRS
		PEXPIRE {e}a 5
		ONEXPIRE {e}a {e}stock 3
		ZADD {e}a 1 new
		PTTL {e}a => :5
		advance 6ms
		ZCARD {e}a => :0
		GET {e}stock => 3
		SADD b MEMBERS
		PEXPIRE b 5
		PERSIST b
		SCARD b => :2000
		PEXPIRE b 5
		advance 6ms
		sweep
		DBSIZE => :1`,
	"a refund never changes a collection": `
		SET {e}hold 1 PX 5
		ONEXPIRE {e}hold {e}stock 3
		DEL {e}stock
		SADD {e}stock a
		ONEXPIRE {e}hold {e}stock 3 => -WRONGTYPE Operation against a key holding the wrong kind of value
		advance 6ms
		sweep
		SCARD {e}stock => :1`,
	"range removal": `
		ZADD a PAIRS
		ZREMRANGEBYRANK a 10 1989 => :1980
		WATCH a
		free
		MULTI ZRANK a member1990 => *1 :10
		RPUSH b MEMBERS
		LTRIM b 1 0
		EXISTS b => :0`,
	"rename": `
		ZADD {e}a PAIRS
		SADD {e}b MEMBERS
		ZREMRANGEBYRANK {e}a 10 1989
		RENAME {e}a {e}b
		MULTI ZADD {e}b 0 a; RENAME {e}b {e}c; ZADD {e}c 0 b; RENAME {e}c {e}b; RENAME {e}b {e}a; SADD {e}b MEMBERS
		free
		ZRANK {e}a member1990 => :12
		SET {e}c 1
		RENAME {e}c {e}a
		GET {e}a => 1`,
	"checks and watches": `
		HSET a PAIRS
		MULTI CHECK a EXISTS; CHECK a NE 1 => *2 +OK +OK
		MULTI CHECK a ABSENT => -CHECKFAILED 0 a
		MULTI CHECK a GE 0 => -CHECKFAILED 0 a
		WATCH a
		HSET a 7 member8
		MULTI DEL a => *-1
		WATCH a
		HDEL a missing
		MULTI HLEN a => *1 :2000`,
	"rollback": `
		HSET {e}a PAIRS
		MULTI CHECK {e}a EXISTS; HSET {e}a 7 x; SADD {e}b MEMBERS; DEL {e}a; INCR {e}b => -EXECABORT Transaction discarded because command 4 failed: WRONGTYPE Operation against a key holding the wrong kind of value
		EVAL redis.call('hset',KEYS[1],7,'x')redis.call('check',KEYS[1],'absent') 1 {e}a => -CHECKFAILED 1 {e}a
		HGET {e}a 7 => member7
		MULTI HSET {e}a 7 x; HGET {e}a 7 => *2 :0 x
		DBSIZE => :1`,
	"tokens": `
		ONCE first RPUSH a MEMBERS => :2000
		ONCE first RPUSH a MEMBERS => :2000
		ONCE second LPOP a => member0
		ONCE second LPOP a => member0
		LLEN a => :1999`,
}

func TestCollectionKeys(t *testing.T) {
	for name, script := range collectionKeyScripts {
		t.Run(name, func(t *testing.T) {
			d, replayed := newDatabase(t), commandtest.NewState()
			if d.runPagedScript(script + "\nfree"); d.countRows(rowformat.RowGarbage) > 0 {
				t.Error("a garbage row remains after the sweep")
			}
			for _, p := range d.history {
				commandtest.ApplyPayload(replayed, p.position, p.keys, p.payload)
			}
			requireEqualStates(t, replayed, d.state)
		})
	}
}

func TestStringCommandsRefuseCollections(t *testing.T) {
	d := newDatabase(t)
	d.runScript("SADD a 1")
	before := d.state.Clone()
	for line := range strings.SplitSeq("GET a,STRLEN a,GETDEL a,GETEX a PX 5,GETSET a 1,SET a 1 NX GET,SET a 1 IFNE 2,APPEND a 1,GETRANGE a 0 1,SETRANGE a 0 1,INCR a,INCREX a,INCRBYFLOAT a 1,LPUSH a 1", ",") {
		d.runScript(line + " => -" + registry.ErrWrongType.Error())
	}
	d.runScript("DELEX a IFNE 2 => -ERR Key should be of string type if conditions are specified")
	requireEqualStates(t, d.state, before)
}

func TestOutdatedPageSweepHasNoEffect(t *testing.T) {
	d := newDatabase(t)
	d.runPagedScript("ZADD {e}a PAIRS\nZREMRANGEBYRANK {e}a 10 1989")
	step := d.collectPageSweeps()[0]
	d.runScript("RENAME {e}a {e}b")
	before := d.state.Clone()
	d.proposeOperation(step)
	requireEqualStates(t, d.state, before)
}

func TestPagesCountTowardTheTransactionLimit(t *testing.T) {
	d := newDatabase(t)
	for range 17 {
		d.runScript("RPUSH a " + strings.Repeat("x", rowformat.MaxValueBytes))
	}
	before, absent := d.state.Clone(), strings.Repeat("y", rowformat.MaxValueBytes)
	for _, line := range []string{"LPOS a ", "MULTI RPUSH a b; LREM a 0 ", "EVAL redis.call('rpush',KEYS[1],1)redis.pcall('lpos',KEYS[1],ARGV[1]) 1 a "} {
		if reply := d.runLine(line + absent); !strings.HasPrefix(reply, "-ERR transaction exceeds the limit of 16777216 bytes") {
			t.Errorf("%s: reply %.100q, expected the limit's error", line, reply)
		}
	}
	requireEqualStates(t, d.state, before)
}

func TestMissingPageStopsTheReplica(t *testing.T) {
	d := newDatabase(t)
	d.runPagedScript("SADD {e}a MEMBERS")
	maps.DeleteFunc(d.state.Rows, func(storageKey string, _ []byte) bool { return storageKey[0] == rowformat.RowPage })
	before := d.state.Clone()
	for _, line := range []string{"SISMEMBER {e}a 1", "ONCE t SADD {e}a 1", "MULTI SET {e}b 1; SREM {e}a 1", "EVAL redis.pcall('sadd',KEYS[1],1) 1 {e}a"} {
		operation := compileLine(t, line)
		payload, _ := command.AddTimeBounds(formats.MaxCluster, d.getInterval(), operation.Payload)
		if reply, ok := command.Read(d.state, formats.MaxCluster, d.getInterval(), operation.Payload); ok {
			t.Errorf("%s: Read replied %q", line, reply)
		}
		if reply, _, err := command.Execute(d.state, order.Position{}, operation.Keys, payload, true); !errors.Is(err, command.ErrCorruptCollection) {
			t.Errorf("%s: Execute returned %q, %v; expected ErrCorruptCollection", line, reply, err)
		}
	}
	requireEqualStates(t, d.state, before)
}
