package scenario

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// commandCases lists pipelines of commands, separated by ";". What precedes "=>" is not timed. The
// upper-case words that start with $ are replaced by expandWord.
var commandCases = append(listCollectionCases(),
	"SET $KEY $VALUE => GET $KEY", "SET $KEY $VALUE => STRLEN $KEY", "SET $KEY $VALUE => TYPE $KEY",
	"MSET $PAIRS => MGET $READKEYS", "MSET $PAIRS => EXISTS $READKEYS", "MSET $PAIRS => STALEGET $READKEYS",
	"MSET $PAIRS => STALEGET $SEATS",
	"TTL $KEY", "PTTL $KEY", "EXPIRETIME $KEY", "PEXPIRETIME $KEY",
	"MSET $PAIRS => SCAN 0 COUNT $COUNT", "MSET $PAIRS => SCAN 0 MATCH $PATTERN COUNT $COUNT", "MSET $PAIRS => KEYS $PATTERN", "DBSIZE",
	"SET $KEY $VALUE", "SETNX $KEY $VALUE", "SETEX $KEY 60 $VALUE", "PSETEX $KEY 60000 $VALUE", "APPEND $KEY $VALUE",
	"SET $KEY $VALUE => GETSET $KEY $VALUE", "SET $KEY $VALUE => GETDEL $KEY", "SET $KEY $VALUE => GETEX $KEY EX 60",
	"MSET $PAIRS", "MSETNX $PAIRS", "MSETEX $COUNT $PAIRS EX 60",
	"INCR $KEY", "DECR $KEY", "INCRBY $KEY 2", "DECRBY $KEY 2", "INCREX $KEY BYINT 2 UBOUND 9",
	"SET $KEY $VALUE => GETRANGE $KEY 1 -2", "SET $KEY $VALUE => SETRANGE $KEY 0 $VALUE",
	"SET $KEY $FLOAT => INCRBYFLOAT $KEY $FLOAT", "SET $OTHER $VALUE => RENAME $OTHER $KEY", "SET $OTHER $VALUE => RENAMENX $OTHER $KEY", "SET $KEY $VALUE => MEMORY USAGE $KEY",
	"MSET $PAIRS => DEL $KEYS", "MSET $PAIRS => UNLINK $KEYS",
	"PUBLISH $KEY $VALUE", "SPUBLISH $KEY $VALUE", "PUBSUB NUMSUB $KEYS",
	"SUBSCRIBE $KEY; UNSUBSCRIBE $KEY", "PSUBSCRIBE $KEY; PUNSUBSCRIBE $KEY", "SSUBSCRIBE $KEY; SUNSUBSCRIBE $KEY",
	"SET $KEY $VALUE => DELEX $KEY IFEQ $VALUE", "SET $KEY $VALUE => DELIFEQ $KEY $VALUE",
	"SET $KEY $VALUE => EXPIRE $KEY 60", "SET $KEY $VALUE => PEXPIRE $KEY 60000",
	"SET $KEY $VALUE => EXPIREAT $KEY 9999999999", "SET $KEY $VALUE => PEXPIREAT $KEY 9999999999000",
	"SET $KEY $VALUE EX 60 => PERSIST $KEY", "SET $KEY $VALUE => ONEXPIRE $KEY $OTHER 1",
	"ONCE $TOKEN SET $KEY $VALUE", "ONCE $TOKEN SET $KEY $VALUE => RESOLVE $KEY $TOKEN 5",
	"MULTI; TOKEN $KEY $TOKEN; CHECK $KEY NE $VALUE; SET $KEY $VALUE; EXEC",
	"FCALL onetrip_exec 1 $KEY 3 TOKEN 1 $TOKEN 4 CHECK 1 NE $VALUE 3 SET 1 $VALUE",
	"SET $KEY $VALUE => FCALL_RO onetrip_exec 1 $KEY 2 STALEGET 1",
	"EVAL return(redis.call('SET',KEYS[1],ARGV[1])) 1 $KEY $VALUE", "SET $KEY $VALUE => EVAL_RO return(redis.call('GET',KEYS[1])) 1 $KEY",
	"SCRIPT LOAD return(ARGV[1]) => EVALSHA c5bb426fae3cfbe52508dff16057f911d4eaa1df 1 $KEY $VALUE",
	"SCRIPT LOAD return(ARGV[1]) => EVALSHA_RO c5bb426fae3cfbe52508dff16057f911d4eaa1df 1 $KEY $VALUE",
	"MULTI; SET $KEY $VALUE; DISCARD", "WATCH $KEYS; UNWATCH",
	"PING $VALUE", "ECHO $VALUE", "SELECT 0", "HELLO", "CLIENT LIST", "SLOWLOG GET", "COMMAND", "INFO", "CONFIG GET *", "CLUSTER SHARDS",
	"READONLY", "READWRITE", "TIME", "ROLE", "WAIT 1 0", "MULTI; TIME; SET $KEY $VALUE; EXEC",
)

// CommandOptions configures RunCommands.
type CommandOptions struct {
	Cluster     Cluster
	RepeatCount int
	// Filter selects the cases, by their name in the report.
	Filter *regexp.Regexp
}

// RunCommands times each command at the first site, one at a time, with small inputs and with the
// largest that are allowed. An error reply is a violation.
func RunCommands(ctx context.Context, options CommandOptions) (*Report, error) {
	if options.RepeatCount <= 0 {
		return nil, fmt.Errorf("repeats is %d, expected at least 1", options.RepeatCount)
	}
	clients, err := connectSites(ctx, options.Cluster, 0)
	if err != nil {
		return nil, err
	}
	defer clients.closeAll()
	r := newRecorder()
	for _, text := range commandCases {
		setup, timed, hasSetup := strings.Cut(text, " => ")
		if !hasSetup {
			setup, timed = "", text
		}
		for _, size := range []string{"small", "large"} {
			name := strings.ReplaceAll(timed, "$", "") + " (" + size + ")"
			if !options.Filter.MatchString(name) || size == "large" && !strings.Contains(timed, "$") {
				continue
			}
			for range options.RepeatCount {
				input := commandInput{tag: "{" + rand.Text()[:8] + "}", isLarge: size == "large"}
				_, setupErr := input.runPipeline(ctx, clients[0], setup)
				duration, err := input.runPipeline(ctx, clients[0], timed)
				if text := setup + timed; strings.Contains(text, "$") {
					_, cleanupErr := input.runPipeline(ctx, clients[0], "DEL $KEYS; DEL $KEY $OTHER")
					err = errors.Join(err, cleanupErr)
				}
				if err = errors.Join(setupErr, err); ctx.Err() != nil {
					return nil, ctx.Err()
				} else if err != nil {
					r.addViolation("%s: %v", name, err)
				}
				r.addDuration(name, 0, duration)
			}
		}
	}
	return r.buildReport(), nil
}

// commandInput generates the arguments of one run of a case.
type commandInput struct {
	tag     string
	isLarge bool
}

func (i commandInput) runPipeline(ctx context.Context, client *redis.Client, text string) (time.Duration, error) {
	pipeline := client.Pipeline()
	for line := range strings.SplitSeq(text, ";") {
		var arguments []any
		for word := range strings.FieldsSeq(line) {
			arguments = append(arguments, i.expandWord(word)...)
		}
		if len(arguments) > 0 {
			pipeline.Do(ctx, arguments...)
		}
	}
	start := time.Now()
	results, _ := pipeline.Exec(ctx) // Each command has its own error.
	duration := time.Since(start)
	for _, result := range results {
		if err := result.Err(); err != nil && !errors.Is(err, redis.Nil) {
			return duration, err
		}
	}
	return duration, nil
}

func (i commandInput) expandWord(word string) []any {
	switch word {
	case "$KEY", "$OTHER", "$TOKEN":
		return []any{i.tag + word + strings.Repeat("k", i.selectSize(0, rowformat.MaxKeyBytes-len(i.tag+word)))}
	case "$STREAM": // It is short, since a script repeats it for each entry.
		return i.listKeys(1)[:1]
	case "$VALUE":
		return []any{strings.Repeat("v", i.selectSize(32, rowformat.MaxValueBytes))}
	case "$FLOAT": // No finite number has more than 4,933 integer digits.
		return []any{strings.Repeat("1", i.selectSize(2, 4932)) + ".25"}
	case "$PATTERN":
		return []any{i.tag + "*"}
	case "$COUNT":
		return []any{i.selectSize(2, command.MaxWriteKeys)}
	case "$KEYS":
		return i.listKeys(command.MaxWriteKeys)
	case "$READKEYS":
		return i.listKeys(command.MaxReadKeys)
	case "$SEATS", "$MEMBERS":
		return i.listKeys(largeMemberCount)
	case "$FIELDS":
		return i.listKeys(largeMemberCount, strings.Repeat("v", 32))
	case "$SCORED":
		pairs := i.listKeys(largeMemberCount, 0)
		slices.Reverse(pairs)
		return pairs
	case "$MEMBER":
		return []any{i.tag + strconv.Itoa(i.selectSize(2, largeMemberCount)-1)}
	case "$BIT":
		return []any{i.selectSize(255, 8*rowformat.MaxValueBytes-1)}
	case "$PAIRS":
		return i.listKeys(command.MaxWriteKeys, strings.Repeat("v", 32))
	default:
		return []any{word}
	}
}

func (i commandInput) selectSize(small, large int) int {
	if i.isLarge {
		return large
	}
	return small
}

// listKeys returns 2 or largeCount keys, each followed by suffix.
func (i commandInput) listKeys(largeCount int, suffix ...any) (arguments []any) {
	for index := range i.selectSize(2, largeCount) {
		arguments = append(append(arguments, i.tag+strconv.Itoa(index)), suffix...)
	}
	return arguments
}
