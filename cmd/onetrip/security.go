package main

import "github.com/spf13/cobra"

func newSecurityCommands() []*cobra.Command { return nil }
