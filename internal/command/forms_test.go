package command_test

import (
	"bytes"
	"flag"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/commandtest"
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/storage/feed"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

var formSeeds = flag.Uint64("form-seeds", 1, "number of random sequences of each type of value that run in every form")

// backlogTemplates cover the stream command that Redis lacks.
var backlogTemplates = []string{"XADD key newid entryfields", "XGROUP CREATE key g1 0", "XBACKLOG STREAMS key key readid readid", "XBACKLOG GROUP g1 STREAMS key >"}

// memoryTemplates cover the command whose results differ from those of Redis.
var memoryTemplates = []string{"SET key value", "RPUSH key member member", "ZADD key 1 member", "DEL key", "MEMORY USAGE key", "MEMORY USAGE key SAMPLES 0"}

// commandForm is one way to send a data command. run returns the reply that the command would have alone.
type commandForm struct {
	name                    string
	hasToken, isPartitioned bool
	run                     func(d *database, arguments [][]byte) string
}

// unwrapReply removes the array header and the replies of TOKEN from the reply to a transaction.
func unwrapReply(reply string) string {
	return strings.TrimPrefix(strings.TrimPrefix(reply, "*1\r\n"), "*2\r\n+OK\r\n")
}

func buildTokenCommand(arguments [][]byte) [][]byte {
	keys, _ := command.GetKeys(arguments)
	return [][]byte{[]byte("TOKEN"), keys[0], []byte("form")}
}

func runAsCall(d *database, commands ...[][]byte) string {
	arguments := commandtest.BuildCall(commands)
	call, err := command.CompileCall(command.Lookup(arguments[0]), arguments, d.options, func([]*registry.Spec) error { return nil })
	return strings.Replace(unwrapReply(d.submitOperation(call.Operation, err)), fmt.Sprintf(" (command %d of onetrip_exec)", len(commands)-1), "", 1)
}

// buildScriptCall lists every key of arguments in KEYS, or else only another key of each one's slot.
func buildScriptCall(arguments [][]byte, listsKeys bool) [][]byte {
	keys, _ := command.GetKeys(arguments)
	call := commandtest.SplitArguments(fmt.Sprint("EVAL return(redis.pcall(unpack(ARGV))) ", len(keys)))
	for _, key := range keys {
		if !listsKeys && bytes.Contains(key, []byte("{")) {
			key = append(slices.Clone(key), "other"...)
		} else if !listsKeys {
			key = fmt.Appendf(nil, "{%s}other", key)
		}
		call = append(call, key)
	}
	return append(call, arguments...)
}

func listCommandForms() (forms []commandForm) {
	once := commandtest.SplitArguments("ONCE form")
	for _, form := range []commandForm{
		{name: "alone", run: (*database).runCommand},
		{name: "ONCE", hasToken: true, run: func(d *database, arguments [][]byte) string { return d.runCommand(slices.Concat(once, arguments)) }},
		{name: "MULTI", run: func(d *database, arguments [][]byte) string {
			return unwrapReply(d.runTransaction([][][]byte{arguments}))
		}},
		{name: "MULTI with TOKEN", hasToken: true, run: func(d *database, arguments [][]byte) string {
			return unwrapReply(d.runTransaction([][][]byte{buildTokenCommand(arguments), arguments}))
		}},
		{name: "onetrip_exec", run: func(d *database, arguments [][]byte) string { return runAsCall(d, arguments) }},
		{name: "script", run: func(d *database, arguments [][]byte) string { return d.runCommand(buildScriptCall(arguments, true)) }},
		{name: "script with unlisted keys and ONCE", hasToken: true, run: func(d *database, arguments [][]byte) string {
			return d.runCommand(slices.Concat(once, buildScriptCall(arguments, false)))
		}},
	} {
		forms = append(forms, form, commandForm{form.name + " across partitions", form.hasToken, true, form.run})
	}
	return forms
}

// formResult is all that a client can observe of a command.
type formResult struct {
	reply string
	// keys describes the keys after the command, and laterKeys after all deadlines and refunds.
	keys, laterKeys, events []string
}

func (d *database) describeKeys(keys []string) (descriptions []string) {
	for _, key := range keys {
		listing, isListed := listingsByType[d.runLine("TYPE "+key)]
		if !isListed {
			listing = "XINFO STREAM %s FULL COUNT 0"
		}
		descriptions = append(descriptions, fmt.Sprintf("%s: %s until %s", key, d.runLine(fmt.Sprintf(listing, key)), d.runLine("PEXPIRETIME "+key)))
	}
	return descriptions
}

// cloneForForm returns a copy whose next proposal has the position of d's.
func (d *database) cloneForForm(form commandForm) *database {
	clone := newDatabase(d.t)
	if clone.state, clone.now, clone.history = d.state.Clone(), d.now, slices.Clip(d.history); form.isPartitioned {
		clone.partitionCount = 5
	}
	return clone
}

func (d *database) observeForm(form commandForm, arguments [][]byte, keys []string) (result formResult) {
	for _, event := range d.collectEvents(func() { result.reply = form.run(d, slices.Clone(arguments)) }) {
		if event.Class != feed.ClassExpired { // A form that loads more keys removes more expired ones.
			result.events = append(result.events, fmt.Sprintf("%c %s %s", event.Class, event.Subject, event.Payload))
		}
	}
	firstReply := result.reply
	result.reply = string(resp.RESP2.AppendReply(nil, []byte(firstReply)))
	slices.Sort(result.events) // Partitions publish independently.
	if form.hasToken {
		if repeated := form.run(d, slices.Clone(arguments)); repeated != firstReply {
			d.t.Fatalf("%.40q as %s: the repeat has the reply %.200q, expected %.200q", arguments, form.name, repeated, firstReply)
		}
	}
	d.partitionCount = 0
	result.keys = d.describeKeys(keys)
	d.now = d.now.Add(time.Minute)
	d.sweepExpired()
	result.laterKeys = d.describeKeys(keys)
	return result
}

// inexactInLua matches the replies that change on their way through Lua, as in Redis: long integers and null arrays.
var inexactInLua = regexp.MustCompile(`:-?\d{15}|\*-1\r`)

func (r *formResult) findDifference(expected *formResult, form commandForm) string {
	isExact := !strings.HasPrefix(form.name, "script") || !inexactInLua.MatchString(expected.reply)
	if r.reply != expected.reply && isExact {
		return fmt.Sprintf("the reply is %.300q, expected %.300q", r.reply, expected.reply)
	}
	actualParts, expectedParts := slices.Concat(r.keys, r.laterKeys, r.events, []string{"end"}), slices.Concat(expected.keys, expected.laterKeys, expected.events, []string{"end"})
	for index, part := range actualParts {
		if part != expectedParts[index] {
			return fmt.Sprintf("observation %d is %.300q, expected %.300q", index, part, expectedParts[index])
		}
	}
	return ""
}

// checkForms runs a command in every form, on copies of d. It returns false if the command has no such forms.
func (d *database) checkForms(arguments [][]byte, keys []string) bool {
	spec, err := command.FindSpec(arguments)
	commandKeys, _ := command.GetKeys(arguments)
	if err != nil || !isDataCommand(spec) || len(commandKeys) == 0 {
		return false
	}
	_, compileErr := command.Compile(arguments, d.options)
	forms := listCommandForms()
	expected := d.cloneForForm(forms[0]).observeForm(forms[0], arguments, keys)
	for _, form := range forms {
		if strings.HasPrefix(form.name, "ONCE") && !spec.IsWrite() {
			continue
		}
		actual := d.cloneForForm(form).observeForm(form, arguments, keys)
		if compileErr != nil { // Only a script then loads the keys, which applies their due refunds before the sweep does.
			actual.keys, actual.events = expected.keys, expected.events
		}
		isRandom := slices.Contains(randomCommands, spec.Name) // Only its repeat under a token is predictable.
		if difference := actual.findDifference(&expected, form); difference != "" && !isRandom {
			d.t.Errorf("%.40q as %s: %s", arguments[:min(len(arguments), 9)], form.name, difference)
		}
	}
	return true
}

// isDataCommand reports whether spec has keys, and can run both alone and inside a transaction or a script.
func isDataCommand(spec *registry.Spec) bool {
	return (spec.Class == registry.ClassWrite || spec.Class == registry.ClassRead) && spec.IsQueueable() && spec.ParseToken == nil &&
		spec.Traits&(registry.TraitScript|registry.TraitPublishes) == 0 && (spec.KeyStep != 0 || spec.FindKeys != nil) && !strings.HasPrefix(spec.Name, "eval")
}

func listFormTemplateGroups() [][]string {
	return append(listTemplateGroups(), backlogTemplates, memoryTemplates)
}

// formStep is a random command, and the database before it.
type formStep struct {
	database        *database
	random          *generator
	templates, keys []string
	arguments       [][]byte
}

// runRandomCommands passes each command of random sequences to checkStep, which must return true at least once for each spec that isChecked.
func runRandomCommands(t *testing.T, templateGroups [][]string, isChecked func(*registry.Spec) bool, checkStep func(formStep) bool) {
	const keyCount, stepCount = 4, 250
	uncovered := map[string]bool{}
	for _, spec := range command.ListSpecs() {
		if isChecked(spec) {
			uncovered[spec.Name] = true
		}
	}
	for groupIndex, templates := range templateGroups {
		for seed := range 2 * *formSeeds {
			random, d := newGenerator(seed<<8+uint64(groupIndex), keyCount), newDatabase(t)
			random.hasSeveralSlots = seed%2 == 1
			keys := strings.Fields(repeatFormat(map[bool]string{false: " {t}%d", true: " t%d"}[random.hasSeveralSlots], keyCount))
			for step := 0; step < stepCount && !t.Failed(); step++ {
				arguments := random.generateCommand(templates)
				if checkStep(formStep{d, random, templates, keys, arguments}) {
					delete(uncovered, strings.ToLower(string(arguments[0])))
				}
				d.runCommand(arguments)
				d.now = d.now.Add(time.Duration(random.IntN(100)) * time.Millisecond)
			}
		}
	}
	if len(uncovered) > 0 && !t.Failed() {
		t.Errorf("no template has run %v", slices.Sorted(maps.Keys(uncovered)))
	}
}

func TestEveryCommandIsAlikeInEveryForm(t *testing.T) {
	testutil.SkipIfShort(t)
	runRandomCommands(t, listFormTemplateGroups(), isDataCommand, func(step formStep) bool { return step.database.checkForms(step.arguments, step.keys) })
}
