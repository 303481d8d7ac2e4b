package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"
)

func newAcceptTimeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "accept-time --address ADMIN",
		Short: "State that the wall clocks are right, after most of them stepped",
		Long: `State that the wall clocks are right, after most of them stepped.

The cluster follows no such step. It refuses absolute deadlines until the clocks return, or until this command.
Every key and token keeps its remaining time, so its Unix deadline moves by the step.

The command needs a majority of each partition's nodes. The others learn its result when they return.
It changes nothing if no step is pending, so it can be repeated.`,
		Args: cobra.NoArgs,
	}
	client := addAddressFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		accepted, err := client.AcceptTime(command.Context())
		if err != nil {
			return err
		}
		outcome := "no step is pending"
		if accepted.Step != 0 {
			outcome = fmt.Sprint("accepted a step of ", accepted.Step)
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "%s; the time is %s\n", outcome, accepted.WallTime.Format(time.RFC3339))
		return err
	}
	return command
}
