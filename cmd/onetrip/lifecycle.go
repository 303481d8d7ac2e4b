package main

import "github.com/spf13/cobra"

func newLifecycleCommands() []*cobra.Command { return nil }
