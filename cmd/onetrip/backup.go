package main

import "github.com/spf13/cobra"

func newBackupCommands() []*cobra.Command { return nil }
