package command_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/commandtest"
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// auxiliaryPattern matches the keys that a form adds to those of its command.
const auxiliaryPattern = "*other"

var channelTemplates = []string{"PUBLISH channel key", "SPUBLISH channel key", "SET key value"}

func init() {
	placeholders["channel"] = []string{"key", "news", "__keyspace@0__:t0", "__keyspace@0__:{t}1", "__keyevent@0__:expired"}
}

// requestForm is one way to send a command to a server.
type requestForm struct {
	name string
	// needsWriteRole means that the form is a write, whatever its command is.
	needsWriteRole, hasToken bool
	// isRestrictedLate means that the user has fullPermissions until the last request.
	isRestrictedLate bool
	requests         [][][]byte
}

func listRequestForms(spec *registry.Spec, arguments [][]byte) []requestForm {
	type requestList = [][][]byte
	split := commandtest.SplitArguments
	multi, exec, once, token := split("MULTI"), split("EXEC"), split("ONCE form"), split("TOKEN {t}other form")
	script, unlistedScript := buildScriptCall(arguments, true), buildScriptCall(arguments, false)
	forms := []requestForm{
		{name: "alone", requests: requestList{arguments}},
		{name: "MULTI", requests: requestList{multi, arguments, exec}},
		{name: "MULTI before a reload", isRestrictedLate: true, requests: requestList{multi, arguments, exec}},
		{name: "MULTI with TOKEN", needsWriteRole: true, hasToken: true, requests: requestList{multi, token, arguments, exec}},
		{name: "onetrip_exec", requests: requestList{commandtest.BuildCall(requestList{arguments})}},
		{name: "onetrip_exec with TOKEN", needsWriteRole: true, hasToken: true, requests: requestList{commandtest.BuildCall(requestList{token, arguments})}},
		{name: "script", needsWriteRole: true, requests: requestList{script}},
		{name: "script with unlisted keys and ONCE", needsWriteRole: true, hasToken: true, requests: requestList{slices.Concat(once, unlistedScript)}},
		{name: "script with unlisted keys in onetrip_exec", needsWriteRole: true, requests: requestList{commandtest.BuildCall(requestList{unlistedScript})}},
		{name: "script with unlisted keys in MULTI before a reload", needsWriteRole: true, isRestrictedLate: true, requests: requestList{multi, unlistedScript, exec}},
	}
	if spec.IsWrite() {
		return append(forms, requestForm{name: "ONCE", hasToken: true, requests: requestList{slices.Concat(once, arguments)}})
	}
	return append(forms, requestForm{name: "script with unlisted keys by EVAL_RO", requests: requestList{slices.Concat(split("EVAL_RO"), unlistedScript[1:])}})
}

// buildCommandForm returns a form whose reply is the first -NOPERM, or else that to the last request.
func (s *formServer) buildCommandForm(form requestForm, permissions formPermissions, isPartitioned bool) commandForm {
	return commandForm{name: form.name, hasToken: form.hasToken, isPartitioned: isPartitioned, run: func(d *database, _ [][]byte) (reply string) {
		s.setDatabase(d)
		defer s.setDatabase(nil)
		for index, request := range form.requests {
			if form.isRestrictedLate && index < len(form.requests)-1 {
				s.setPermissions(fullPermissions)
			} else {
				s.setPermissions(permissions)
			}
			if next := s.runRequest(request); !isPermissionError(reply) {
				reply = next
			}
		}
		if permissions.role == config.RoleMonitor { // After a refused MULTI, the connection refuses writes until DISCARD.
			s.setPermissions(fullPermissions)
			s.runRequest(commandtest.SplitArguments("DISCARD"))
		}
		if name := string(form.requests[0][0]); name == "MULTI" || name == "FCALL" {
			return unwrapReply(reply)
		}
		return reply
	}}
}

func isPermissionError(reply string) bool {
	return strings.HasPrefix(reply, "-NOPERM ") || strings.HasPrefix(reply, "-EXECABORT ") && strings.Contains(reply, "NOPERM ")
}

// listRequiredNames restates from docs/security-reference.md which keys and channels the patterns must match.
func listRequiredNames(spec *registry.Spec, arguments [][]byte) (names []string) {
	keys, _ := command.GetKeys(arguments) // A shard channel is one.
	for _, key := range keys {
		names = append(names, string(key))
	}
	if spec.Traits&registry.TraitPublishes == 0 {
		return names
	}
	if strings.HasPrefix(string(arguments[1]), "__keyevent@0__:") {
		return append(names, string(arguments[2]))
	}
	return append(names, strings.TrimPrefix(string(arguments[1]), "__keyspace@0__:"))
}

// buildPatternPermissions permits exactly names, except refusedName.
func buildPatternPermissions(role config.Role, names []string, refusedName string) formPermissions {
	return formPermissions{role, slices.DeleteFunc(append([]string{auxiliaryPattern}, names...), func(name string) bool { return name == refusedName })}
}

// checkPermissions requires in each form either the result of an unrestricted user's command, or -NOPERM and no effect.
func (s *formServer) checkPermissions(d *database, random *generator, spec *registry.Spec, arguments [][]byte, keys []string) {
	names, alone := listRequiredNames(spec, arguments), listCommandForms()[0]
	omitted := commandForm{run: func(*database, [][]byte) string { return "+OK\r\n" }}
	permitted, refused := d.cloneForForm(alone).observeForm(alone, arguments, keys), d.cloneForForm(omitted).observeForm(omitted, arguments, keys)
	wouldWait := command.IsBlocking(spec, arguments) && isNullReply(permitted.reply)
	for _, form := range listRequestForms(spec, arguments) {
		isReadOnly, refusedName := !spec.IsWrite() && !form.needsWriteRole, names[random.IntN(len(names))]
		lowerRoles := []formUser{
			{buildPatternPermissions(config.RoleReadOnly, names, refusedName), false},
			{formPermissions{role: config.RoleReadOnly}, isReadOnly},
			{formPermissions{role: config.RoleReadOnly}, isReadOnly},
			{formPermissions{role: config.RoleMonitor}, false},
		}
		for _, user := range []formUser{
			{buildPatternPermissions(config.RoleReadWrite, names, ""), true},
			{buildPatternPermissions(config.RoleReadWrite, names, refusedName), false},
			lowerRoles[random.IntN(len(lowerRoles))],
		} {
			if user.isPermitted && wouldWait && form.name == "alone" { // See TestEveryBlockingCommandIsAlikeAfterItsWait.
				continue
			}
			sent := s.buildCommandForm(form, user.formPermissions, random.IntN(2) == 0)
			actual, expected := d.cloneForForm(sent).observeForm(sent, arguments, keys), permitted
			if !user.isPermitted {
				if expected = refused; isPermissionError(actual.reply) {
					expected.reply = actual.reply
				} else {
					expected.reply = "-NOPERM"
				}
			} else if slices.Contains(randomCommands, spec.Name) && !isPermissionError(actual.reply) {
				continue
			}
			if difference := actual.findDifference(&expected, sent); difference != "" {
				d.t.Errorf("%.40q as %s, by %v with the patterns %q: %s", arguments[:min(len(arguments), 9)], form.name, user.role, user.keyPatterns, difference)
			}
		}
	}
}

func TestEveryCommandNeedsTheSamePermissionsInEveryForm(t *testing.T) {
	testutil.SkipIfShort(t)
	s, checkCounts := startFormServer(t), map[string]int{}
	isChecked := func(spec *registry.Spec) bool { return isDataCommand(spec) || spec.Traits&registry.TraitPublishes != 0 }
	runRandomCommands(t, append(listFormTemplateGroups(), channelTemplates), isChecked, func(step formStep) bool {
		d, arguments, keys := step.database, step.arguments, step.keys
		spec, err := command.FindSpec(arguments)
		if err != nil || !isChecked(spec) {
			return false
		}
		if _, err := command.Compile(arguments, d.options); err != nil { // Its error may precede -NOPERM.
			return false
		}
		names := listRequiredNames(spec, arguments)
		if len(names) == 0 || slices.ContainsFunc(names, func(name string) bool { return name == "" || strings.ContainsAny(name, `*?[\`) }) {
			return false
		}
		// Permissions do not depend on the data, so each seed checks a command only once for each kind of names.
		variant := fmt.Sprint(spec.Name, len(names) > 1, slices.DeleteFunc(names, func(name string) bool { return slices.Contains(keys, name) }))
		if spec.Traits&registry.TraitPublishes != 0 {
			variant += string(arguments[1])
		}
		if checkCounts[variant]++; checkCounts[variant] <= int(*formSeeds) {
			d.sweepExpired() // A refused script would otherwise apply the due refunds of its keys.
			s.checkPermissions(d, step.random, spec, arguments, keys)
		}
		return true
	})
}
