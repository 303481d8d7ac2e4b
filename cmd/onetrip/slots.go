package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
)

const rebalancePollInterval = time.Second

func newSlotsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "slots --address ADMIN",
		Short: "Show the hash slots of each partition",
		Args:  cobra.NoArgs,
	}
	client, printReport := addAddressFlag(command), addJSONFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		slots, err := client.GetSlots(command.Context())
		if err != nil {
			return err
		}
		return printReport(&slots)
	}
	command.AddCommand(newRebalanceCommand(), newTopCommand(), newPinCommand(), newUnpinCommand())
	return command
}

func newTopCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "top --address ADMIN",
		Short: "List the busiest hash tags of the last 10 s, over all sites",
		Args:  cobra.NoArgs,
	}
	client, printReport := addAddressFlag(command), addJSONFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		tags, err := client.GetTopTags(command.Context())
		if err != nil {
			return err
		}
		return printReport(tags)
	}
	return command
}

func newRebalanceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rebalance --address ADMIN [--partitions ID,...]",
		Short: "Give the partitions equal shares of the hash slots",
		Long: "Give the partitions equal shares of the hash slots, while traffic flows.\n" +
			"Handovers that have been planned continue if the command is interrupted. It can be repeated at any node.",
		Args: cobra.NoArgs,
	}
	client := addAddressFlag(command)
	partitions := command.Flags().UintSlice("partitions", nil, "give slots only to these partitions, and empty the others (default all)")
	command.RunE = func(command *cobra.Command, _ []string) error {
		var request admin.RebalanceRequest
		for _, id := range *partitions {
			if uint(slotmap.PartitionID(id)) != id {
				return fmt.Errorf("--partitions: the cluster has no partition %d", id)
			}
			request.Partitions = append(request.Partitions, slotmap.PartitionID(id))
		}
		for previous := -1; ; time.Sleep(rebalancePollInterval) {
			progress, err := client.AdvanceRebalancing(command.Context(), request)
			if err != nil {
				return err
			}
			if progress.RemainingSlots != previous {
				fmt.Fprintf(command.OutOrStdout(), "%d slots left to move\n", progress.RemainingSlots)
			}
			if previous = progress.RemainingSlots; previous == 0 {
				return nil
			}
		}
	}
	return command
}
