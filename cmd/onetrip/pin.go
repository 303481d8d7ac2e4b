package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/vurelia/onetrip/internal/admin"
)

const pinResumptionHelp = "\nThe command returns once the slots have moved. It may be interrupted at any time; run it again to resume."

func newPinCommand() *cobra.Command {
	var request admin.PinRequest
	command := &cobra.Command{
		Use:   "pin --address ADMIN --tag TAG --partition N [--exclusive]",
		Short: "Keep the slot of a hash tag in one partition",
		Long:  "Move the slot of a hash tag to a partition while traffic flows, and keep it there. This replaces an earlier pin of the tag." + pinResumptionHelp,
	}
	command.Flags().Uint16Var((*uint16)(&request.Partition), "partition", 0, "`ID` of the partition, as 'onetrip slots' lists it")
	cobra.CheckErr(command.MarkFlagRequired("partition"))
	command.Flags().BoolVar(&request.IsExclusive, "exclusive", false, "move all unpinned slots off that partition")
	return completePinCommand(command, &request)
}

func newUnpinCommand() *cobra.Command {
	return completePinCommand(&cobra.Command{
		Use:   "unpin --address ADMIN --tag TAG",
		Short: "Remove the pin of a hash tag",
		Long:  "Remove the pin of a hash tag, and divide the unpinned slots evenly again, while traffic flows." + pinResumptionHelp,
	}, &admin.PinRequest{IsUnpin: true})
}

// completePinCommand adds the flags that pin and unpin share, and makes command send request.
func completePinCommand(command *cobra.Command, request *admin.PinRequest) *cobra.Command {
	var timeout time.Duration
	client := addAddressFlag(command)
	addRequiredFlag(command, &request.Tag, "tag", "hash `tag`, without its braces")
	addStepTimeoutFlag(command, &timeout)
	command.Args = cobra.NoArgs
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := client.ChangePin(command.Context(), *request, timeout, admin.NewProgressPrinter(command.ErrOrStderr())); err != nil {
			return err
		}
		_, err := fmt.Fprintln(command.OutOrStdout(), "done:", request.Describe())
		return err
	}
	return command
}
