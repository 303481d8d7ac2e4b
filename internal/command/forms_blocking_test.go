package command_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// blockingTemplateGroups have the blocking commands of each type without a timeout, and the writes that can end their waits.
var blockingTemplateGroups = [][]string{
	{
		"BLPOP key key 0", "BRPOP key 0", "BLMOVE key key direction direction 0", "BRPOPLPUSH key key 0", "BLMPOP 0 countedkeys direction COUNT smallcount",
		"RPUSH key member member", "LPUSH key member", "LMOVE key key direction direction",
	},
	{
		"BZPOPMIN key key 0", "BZPOPMAX key 0", "BZMPOP 0 countedkeys scoreend COUNT smallcount",
		"ZADD key score member score member", "ZINCRBY key score member", "ZUNIONSTORE key 2 key key",
	},
	{
		"XREAD BLOCK 0 STREAMS key waitid", "XREAD COUNT smallcount BLOCK 0 STREAMS key key waitid waitid", "XREADGROUP GROUP g1 consumer BLOCK 0 STREAMS key >",
		"XREADGROUP GROUP g1 consumer COUNT smallcount BLOCK 0 NOACK STREAMS {t}0 {t}1 > >",
		"XADD key newid entryfields", "XADD key newid entryfields", "XGROUP CREATE key g1 $ MKSTREAM", "XGROUP CREATE key g1 $ MKSTREAM", "XGROUP SETID key g1 0", "XTRIM key MAXLEN 0",
	},
}

// keyTemplates accompany each of blockingTemplateGroups.
var keyTemplates = []string{"DEL key", "DEL key key", "RENAME key key", "SET key 1", "PEXPIRE key 900", "ONEXPIRE key key 3"}

func init() { placeholders["waitid"] = []string{"$", "$", "+", "0", "recentid"} }

func isNullReply(reply string) bool { return reply == resp.Null || reply == resp.NullArray }

// pinStreamCursors returns the command that must give the reply after a wait which starts now.
func (d *database) pinStreamCursors(spec *registry.Spec, arguments [][]byte) [][]byte {
	pinned := slices.Clone(arguments)
	keys, _ := command.GetKeys(arguments)
	for index := 0; index < len(keys) && spec.Name == "xread"; index++ {
		cursor := &pinned[len(pinned)-len(keys)+index]
		information := strings.Fields(d.runLine("XINFO STREAM " + string(keys[index])))
		if labelIndex := slices.Index(information, "last-generated-id"); string(*cursor) == "$" && labelIndex >= 0 {
			*cursor = []byte(information[labelIndex+1])
		} else if string(*cursor) == "$" || string(*cursor) == "+" { // The stream has no entry.
			*cursor = []byte("0")
		}
	}
	return pinned
}

// drawWakingWrites returns random commands after which retry has a result, or nil. It modifies d.
func (d *database) drawWakingWrites(random *generator, templates []string, retry [][]byte) (writes [][][]byte) {
	for range 20 {
		writes = append(writes, random.generateCommand(templates))
		d.runCommand(writes[len(writes)-1])
		if reply := d.cloneForForm(commandForm{}).runCommand(retry); !isNullReply(reply) && reply[0] != '-' && random.IntN(2) == 0 {
			return writes
		}
	}
	return nil
}

// runDuringWait sends arguments, and runs writes under laterPermissions once the command waits. The waiter sees all of them or none.
func (s *formServer) runDuringWait(d *database, arguments [][]byte, writes [][][]byte, laterPermissions formPermissions) string {
	s.setDatabase(d)
	defer s.setDatabase(nil)
	s.setPermissions(fullPermissions)
	s.sendRequest(arguments)
	s.waitForWaiterCount(1, arguments)
	s.setPermissions(laterPermissions)
	s.mutex.Lock()
	for _, write := range writes {
		d.runCommand(write)
	}
	s.mutex.Unlock()
	keys, _ := command.GetKeys(arguments)
	for _, key := range keys {
		s.waiters.NotifyKeys([]order.KeyHash{order.HashKey(key)})
	}
	defer s.waitForWaiterCount(0, arguments)
	return s.readReply(arguments)
}

func (s *formServer) waitForWaiterCount(expected int, arguments [][]byte) {
	testutil.WaitUntil(s.t, fmt.Sprintf("%.40q has %d waiters", arguments, expected), func() bool { return s.waiters.GetWaiterCount() == expected })
}

// checkWait compares a command that waits with two attempts that do not. It returns false if the command does not wait, or no write ends that.
func (s *formServer) checkWait(step formStep) bool {
	d, random, arguments, keys := step.database, step.random, step.arguments, step.keys
	spec, err := command.FindSpec(arguments)
	if err != nil || !command.IsBlocking(spec, arguments) {
		return false
	}
	d.sweepExpired() // A probe would otherwise apply the due refunds of its key.
	trial := d.cloneForForm(commandForm{})
	if !isNullReply(trial.runCommand(arguments)) {
		return false
	}
	retry, names := trial.pinStreamCursors(spec, arguments), listRequiredNames(spec, arguments)
	writes := trial.drawWakingWrites(random, step.templates, retry)
	if writes == nil {
		return false
	}
	for _, user := range []formUser{
		{fullPermissions, true},
		{buildPatternPermissions(config.RoleReadWrite, names, ""), true},
		{buildPatternPermissions(config.RoleReadWrite, names, names[random.IntN(len(names))]), false},
		{formPermissions{role: config.RoleReadOnly}, !spec.IsWrite()},
	} {
		waiting := commandForm{isPartitioned: random.IntN(2) == 0, run: func(d *database, arguments [][]byte) string {
			if reply := s.runDuringWait(d, arguments, writes, user.formPermissions); !isPermissionError(reply) {
				return reply
			}
			return "-NOPERM\r\n"
		}}
		polling := commandForm{run: func(d *database, arguments [][]byte) string {
			for _, earlier := range append([][][]byte{arguments}, writes...) {
				d.runCommand(earlier)
			}
			if user.isPermitted {
				return d.runCommand(retry)
			}
			return "-NOPERM\r\n"
		}}
		actual, expected := d.cloneForForm(waiting).observeForm(waiting, arguments, keys), d.cloneForForm(polling).observeForm(polling, arguments, keys)
		if difference := actual.findDifference(&expected, waiting); difference != "" {
			d.t.Errorf("%.40q, waiting during %.40q, by %v with the patterns %q: %s", arguments, writes, user.role, user.keyPatterns, difference)
		}
	}
	return true
}

func TestEveryBlockingCommandIsAlikeAfterItsWait(t *testing.T) {
	testutil.SkipIfShort(t)
	s := startFormServer(t)
	var groups [][]string
	for _, templates := range blockingTemplateGroups {
		groups = append(groups, slices.Concat(templates, keyTemplates))
	}
	isChecked := func(spec *registry.Spec) bool { return spec.Blocking != nil }
	runRandomCommands(t, groups, isChecked, s.checkWait)
}
