package command_test

import (
	"strings"
	"testing"
)

func TestMemoryUsage(t *testing.T) {
	runScripts(t, map[string]string{
		"a string": `
			MEMORY USAGE key => nil
			SET key value
			MEMORY USAGE key => :24
			memory usage key samples 0 => :24
			EVAL return(redis.call('MEMORY','USAGE',KEYS[1])) 1 key => :24`,
		"collections": `
			RPUSH list a a a a a ` + strings.Repeat("a", 6001) + `
			MEMORY USAGE list => :74
			MEMORY USAGE list SAMPLES 0 => :6074
			MEMORY USAGE list SAMPLES 9223372036854775807 => :6074
			HSET hash field value
			MEMORY USAGE hash => :38
			SADD set member
			MEMORY USAGE set => :33
			ZADD zset 1 member
			MEMORY USAGE zset => :56
			XADD stream 1 field ` + strings.Repeat("a", 6000) + `
			EVAL return(math.floor(redis.call('MEMORY','USAGE',KEYS[1])/1000)) 1 stream => :6`,
		"errors": `
			MEMORY USAGE => -ERR wrong number of arguments for 'memory|usage' command
			MEMORY STATS => -ERR unknown subcommand 'STATS'. The only subcommand of MEMORY is USAGE
			MEMORY USAGE key SAMPLES => -ERR syntax error
			MEMORY USAGE key SAMPLES -1 => -ERR syntax error
			MEMORY USAGE key SAMPLES x => -ERR value is not an integer or out of range`,
	})
}

func TestScriptOfClusterVersion1HasNoMemoryCommand(t *testing.T) {
	d := newDatabase(t)
	d.version = fourthReleaseVersion
	d.runScript("EVAL return(redis.pcall('MEMORY','USAGE',KEYS[1])) 1 key => -ERR Unknown Redis command called from script")
}
