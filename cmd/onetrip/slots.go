package main

import "github.com/spf13/cobra"

func newSlotCommands() []*cobra.Command { return nil }
