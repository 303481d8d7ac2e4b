package command_test

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/commandtest"
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

func compileCall(arguments [][]byte) (command.Call, error) {
	spec, err := command.FindSpec(arguments)
	if err != nil {
		return command.Call{}, err
	}
	return command.CompileCall(spec, slices.Clone(arguments), command.Options{}, func([]*registry.Spec) error { return nil })
}

// equivalentCalls maps a call to the line that compiles to the same Operation.
var equivalentCalls = map[string]string{
	"FCALL onetrip_exec 2 {s}seat {s}free 3 TOKEN 2 id 3 CHECK 1 ABSENT 4 CHECK 2 GE 1 3 DECRBY 2 1 5 SET 1 held PX 600 4 ONEXPIRE 1 2 1": "MULTI " +
		"TOKEN {s}free id; CHECK {s}seat ABSENT; CHECK {s}free GE 1; DECRBY {s}free 1; SET {s}seat held PX 600; ONEXPIRE {s}seat {s}free 1",
	"fcall ONETRIP_EXEC 3 {s}a unused {s}a 2 incr 3 2 get 1":   "MULTI INCR {s}a; GET {s}a",
	"FCALL onetrip_exec 2 {s}a {s}b 5 MSET 1 2 2 1 3 DEL 2 1":  "MULTI MSET {s}a 2 {s}b 1; DEL {s}b {s}a",
	"FCALL onetrip_exec 2 {s}a {s}b 8 MSETEX 2 1 2 2 1 EX 1":   "MULTI MSETEX 2 {s}a 2 {s}b 1 EX 1",
	"FCALL onetrip_exec 1 a 4 MSETEX 9 1 v 5 SET 1 v EX never": "MULTI MSETEX 9 a v; SET a v EX never",
	"FCALL onetrip_exec 2 2 1 2 GET 1 2 GET 1":                 "MULTI GET 2; GET 2",
	"FCALL onetrip_exec 0 1 PING 2 ECHO 1":                     "MULTI PING; ECHO 1",
	"FCALL_RO onetrip_exec 1 a 2 STALEGET 1 3 CHECK 1 EXISTS":  "MULTI STALEGET a; CHECK a EXISTS",
	"FCALL_RO onetrip_exec 2 a b 3 STALEGET 2 1":               "STALEGET b a",
	"FCALL onetrip_exec 1 a 4 RESOLVE 1 id 1":                  "RESOLVE a id 1",
}

func TestCallCompilesLikeItsCommands(t *testing.T) {
	for callLine, line := range equivalentCalls {
		expected := command.Call{Operation: compileLine(t, line), NeedsArrayHeader: !strings.HasPrefix(line, "MULTI ")}
		if actual, err := compileCall(commandtest.SplitArguments(callLine)); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("%s: compiled to %v with error %v, expected %v", callLine, actual, err, expected)
		}
	}
}

func TestAllocationsOfCallDoNotGrowWithItsCommands(t *testing.T) {
	const commandCount = 100
	arguments := commandtest.BuildCall(splitTransaction(strings.Repeat("INCR a;", commandCount)))
	// The bound allows for the race detector, which drops a quarter of the pooled transactions.
	if count := testing.AllocsPerRun(100, func() { _, _ = compileCall(arguments) }); count > commandCount/5 {
		t.Errorf("a call of %d commands allocates %v times", commandCount, count)
	}
}

// invalidCalls maps a call to the start of its error.
var invalidCalls = map[string]string{
	"FCALL onetrip_exec":                             "ERR wrong number of arguments for 'fcall' command",
	"FCALL other 1 a 2 GET 1":                        "ERR Function not found",
	"FCALL onetrip_exec one a 2 GET 1":               "ERR Bad number of keys provided",
	"FCALL onetrip_exec -1 a 2 GET 1":                "ERR Number of keys can't be negative",
	"FCALL onetrip_exec 5 a 2 GET 1":                 "ERR Number of keys can't be greater than number of args",
	"FCALL onetrip_exec 1 a":                         "ERR onetrip_exec needs at least one command",
	"FCALL onetrip_exec 1 a GET 1":                   "ERR argument_count 'GET' is not an integer from 1 to 1, the number of arguments after it (command 0 of onetrip_exec)",
	"FCALL onetrip_exec 1 a 0 2 GET 1":               "ERR argument_count '0' is not",
	"FCALL onetrip_exec 1 a 3 GET 1":                 "ERR argument_count '3' is not",
	"FCALL onetrip_exec 1 a 2 GET 1 1":               "ERR argument_count '1' is not",
	"FCALL onetrip_exec 1 a 2 GET 1 2 GET a":         "ERR key index 'a' is not an integer from 1 to 1, the value of numkeys (command 1 of onetrip_exec)",
	"FCALL onetrip_exec 1 a 2 GET 0":                 "ERR key index '0' is not",
	"FCALL onetrip_exec 1 a 4 ONEXPIRE 1 2 1":        "ERR key index '2' is not",
	"FCALL onetrip_exec 1 a 2 FETCH 1":               "ERR unknown command 'FETCH'",
	"FCALL onetrip_exec 1 a 2 SET 1":                 "ERR wrong number of arguments for 'set' command (command 0 of onetrip_exec)",
	"FCALL onetrip_exec 1 a 3 CHECK 1 EQ 2 DEL 1":    "ERR syntax error, expected CHECK",
	"FCALL onetrip_exec 1 a 4 ONCE id INCR 1":        "ERR ONCE is not allowed in a transaction; use TOKEN instead",
	"FCALL onetrip_exec 1 a 2 WATCH 1":               "ERR WATCH is not allowed in a transaction",
	"FCALL onetrip_exec 0 1 DBSIZE":                  "ERR DBSIZE is not allowed in a transaction",
	"FCALL onetrip_exec 0 3 FCALL onetrip_exec 0":    "ERR FCALL is not allowed in a transaction",
	"FCALL onetrip_exec 1 a 4 RESOLVE 1 id 1 1 PING": "ERR RESOLVE must be the only command (command 0",
	"FCALL onetrip_exec 1 a 1 PING 4 RESOLVE 1 id 1": "ERR RESOLVE must be the only command (command 1",
	"FCALL onetrip_exec 1 a 4 RESOLVE 1 id old":      "ERR age_seconds is not",
	"FCALL onetrip_exec 1 a 3 TOKEN 1 x 3 TOKEN 1 y": "ERR a transaction takes only one TOKEN",
	"FCALL onetrip_exec 2 a b 4 ONEXPIRE 1 2 1":      "CROSSSLOT",
	"FCALL_RO onetrip_exec 1 a 2 GET 1 2 INCR 1":     "ERR FCALL_RO cannot run the write command 'incr'",
	"FCALL_RO onetrip_exec 1 a 3 TOKEN 1 id 2 GET 1": "ERR FCALL_RO cannot run the write command 'token'",
	"FCALL_RO onetrip_exec 1 a 4 RESOLVE 1 id 1":     "ERR FCALL_RO cannot run the write command 'resolve'",
}

func TestInvalidCallGetsItsError(t *testing.T) {
	for line, expectedPrefix := range invalidCalls {
		if _, err := compileCall(commandtest.SplitArguments(line)); err == nil || !strings.HasPrefix(err.Error(), expectedPrefix) {
			t.Errorf("%s: error %v, expected one that starts with %q", line, err, expectedPrefix)
		}
	}
}

func TestCallHasTheLimitsOfATransaction(t *testing.T) {
	longestKey := strings.Repeat("k", rowformat.MaxKeyBytes)
	repeatedKeys := strings.Repeat(" "+longestKey, command.MaxRequestBytes/rowformat.MaxKeyBytes) // Each is a one-byte index in the call.
	for text, expectedSubject := range map[string]string{
		"GET k" + longestKey: "key",
		"SET a v" + strings.Repeat("v", rowformat.MaxValueBytes):     "value",
		"DEL" + repeatFormat(" {a}%d", command.MaxTransactionKeys+1): "transaction",
		"STALEGET" + repeatFormat(" %d", command.MaxReadKeys+1):      "read",
		"DEL" + repeatedKeys:      "request",
		"STALEGET" + repeatedKeys: "request",
	} {
		_, err := compileCall(commandtest.BuildCall(splitTransaction(text)))
		if err == nil || !strings.HasPrefix(err.Error(), "ERR "+expectedSubject+" exceeds the limit") {
			t.Errorf("%.40s: error %v, expected the limit of a %s", text, err, expectedSubject)
		}
	}
}

// FuzzCompileCall checks that any call either gets a one-line error, or executes within the keys that it lists.
func FuzzCompileCall(f *testing.F) {
	for _, calls := range []map[string]string{equivalentCalls, invalidCalls} {
		for line := range calls {
			f.Add(strings.Join(strings.Fields(line)[2:], " "))
		}
	}
	f.Fuzz(func(t *testing.T, text string) {
		for _, name := range []string{"FCALL", "FCALL_RO"} {
			var arguments [][]byte
			for argument := range strings.SplitSeq(name+" onetrip_exec "+text, " ") { // An argument may be empty, or have line breaks.
				arguments = append(arguments, []byte(argument))
			}
			_, isReplicated := command.FindCallSlot(arguments)
			keys, _ := command.GetKeys(arguments)
			call, err := compileCall(arguments)
			if err != nil {
				if strings.ContainsAny(err.Error(), "\r\n") {
					t.Fatalf("%q: error %q has a line break", text, err)
				}
				continue
			}
			operation := call.Operation
			hasListedSlot := slices.ContainsFunc(keys, func(key []byte) bool { return slotmap.GetSlot(key) == operation.Slot })
			if len(operation.Keys) > 0 && (!hasListedSlot || isReplicated != (operation.Kind == command.KindWrite)) {
				t.Fatalf("%q: operation %v for the keys %q, with isReplicated %v", text, operation, keys, isReplicated)
			}
			database := newDatabase(t)
			if reply := database.submitOperation(operation, nil); strings.HasPrefix(reply, "-ERR malformed") || name == "FCALL_RO" && len(database.state.Rows) > 0 {
				t.Fatalf("%s %q: reply %q, and %d stored rows", name, text, reply, len(database.state.Rows))
			}
		}
	})
}

// FuzzCallMatchesMulti checks that both forms of a transaction compile to one Operation, and so to one token fingerprint.
func FuzzCallMatchesMulti(f *testing.F) {
	for _, line := range equivalentCalls {
		f.Add(strings.TrimPrefix(line, "MULTI "))
	}
	for _, spec := range command.ListSpecs() {
		for _, arguments := range []string{"", " {s}a", " {s}a 5", " {s}a 5 7", " {s}a {s}b 5", " {s}a 5 {s}b 7", " 1 {s}a 5"} {
			f.Add("PING;" + spec.Name + arguments)
		}
	}
	f.Fuzz(func(t *testing.T, text string) {
		commands := splitTransaction(text + ";PING")
		expected, expectedError := commandtest.CompileTransaction(nil, commands, command.Options{})
		actual, err := compileCall(commandtest.BuildCall(commands))
		if (err == nil) != (expectedError == nil) || !reflect.DeepEqual(actual, command.Call{Operation: expected}) {
			t.Fatalf("%q: FCALL gives %v with error %v, and MULTI %v with error %v", text, actual, err, expected, expectedError)
		}
	})
}
