package main

import "github.com/spf13/cobra"

func newMembershipCommands() []*cobra.Command { return nil }
