package main

import "testing"

func TestEveryCommandThatConnectsLoadsCredentials(t *testing.T) {
	for commands := newRootCommand().Commands(); len(commands) > 0; commands = commands[1:] {
		command := commands[0]
		commands = append(commands, command.Commands()...)
		if command.Flag("address") == nil && command.Flag("cluster") == nil {
			continue
		}
		if command.Flag("password-file") == nil || command.PreRunE == nil {
			t.Errorf("%s does not call addCredentialFlags", command.CommandPath())
		}
	}
}
