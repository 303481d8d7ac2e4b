package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/vurelia/onetrip/internal/admin"
)

const stopCheckInterval = 250 * time.Millisecond

func newSafeToStopCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "safe-to-stop [NODE...] --address ADMIN",
		Short: "Ask whether nodes can stop without the loss of a majority",
		Long: `Ask whether the named nodes, by default the one at --address, can stop together.

For each of their partitions, the command counts the other replicas that vote and have caught up.
The margin is the number of those that may fail too before the partition loses its majority.
The exit status is 0 only if every margin is at least --min-margin.`,
	}
	client, printReport := addAddressFlag(command), addJSONFlag(command)
	minMargin := command.Flags().Uint8("min-margin", 0, "least `number` of caught-up voters beyond a majority")
	timeout := command.Flags().Duration("wait", 0, "keep asking for this `duration` while the answer is no")
	command.RunE = func(command *cobra.Command, nodes []string) error {
		check, err := waitUntilSafeToStop(command.Context(), client, nodes, int(*minMargin), *timeout)
		if err != nil {
			return err
		}
		if err := errors.Join(printReport(check), check.Check(int(*minMargin))); err != nil {
			return err
		}
		fmt.Fprintln(command.ErrOrStderr(), "safe to stop")
		return nil
	}
	return command
}

// waitUntilSafeToStop returns the first check that has minMargin or cannot reach it, or the last one within timeout.
func waitUntilSafeToStop(ctx context.Context, client *admin.Client, nodes []string, minMargin int, timeout time.Duration) (*admin.StopCheck, error) {
	for deadline := time.Now().Add(timeout); ; time.Sleep(stopCheckInterval) {
		check, err := client.CheckStop(ctx, nodes...)
		isTransient := errors.Is(err, admin.ErrUnavailable) || err == nil && check.Check(minMargin) != nil && check.CanReachMargin(minMargin)
		if !isTransient || ctx.Err() != nil || !time.Now().Before(deadline) {
			return check, err
		}
	}
}
