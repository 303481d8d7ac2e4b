package main

import (
	"github.com/spf13/cobra"

	"github.com/vurelia/onetrip/internal/cluster/topology"
	"github.com/vurelia/onetrip/internal/consensus/synthesis"
)

func newPlanCommand() *cobra.Command {
	var (
		topologyPath string
		conflictRate float64
	)
	command := &cobra.Command{
		Use:     "plan --topology FILE",
		Short:   "Predict each scheme's write latency on a topology, offline",
		Example: "  onetrip plan --topology topologies/ring7.json",
		Args:    cobra.NoArgs,
	}
	addRequiredFlag(command, &topologyPath, "topology", "JSON `FILE` with sites, rtt_ms and optionally site_weights")
	command.Flags().Float64Var(&conflictRate, "conflict-rate", 0, "share of conflicting writes, from 0 to 1, for which auto optimizes")
	printReport := addJSONFlag(command)
	command.RunE = func(*cobra.Command, []string) error {
		loaded, err := topology.Load(topologyPath)
		if err != nil {
			return err
		}
		plan, err := synthesis.NewPlan(loaded, conflictRate)
		if err != nil {
			return err
		}
		return printReport(plan)
	}
	return command
}
