package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/vurelia/onetrip/internal/admin"
)

func newWritesCommand() *cobra.Command {
	command := &cobra.Command{Use: "writes", Short: "Pause or resume the writes of clients", Args: cobra.NoArgs}
	command.RunE = func(*cobra.Command, []string) error { return errors.New("expected writes pause or writes resume") }
	command.AddCommand(
		newPauseCommand("pause", true, "Finish the writes in flight, and refuse all later ones with -PAUSED", "writes are paused at every site"),
		newPauseCommand("resume", false, "Accept the writes of clients again", "writes are accepted"),
	)
	return command
}

func newPauseCommand(name string, isPaused bool, summary, result string) *cobra.Command {
	command := &cobra.Command{Use: name + " --address ADMIN", Short: summary, Args: cobra.NoArgs}
	client := addAddressFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		err := client.SetWritesPaused(command.Context(), isPaused)
		if errors.Is(err, admin.ErrUnavailable) {
			return fmt.Errorf("%w; only some partitions may have changed, so run writes pause or writes resume again", err)
		} else if err == nil {
			fmt.Fprintln(command.OutOrStdout(), result)
		}
		return err
	}
	return command
}
