package main

import (
	"encoding/json"

	"github.com/spf13/cobra"

	"github.com/vurelia/onetrip/internal/synthesis"
	"github.com/vurelia/onetrip/internal/topology"
)

func newPlanCommand() *cobra.Command {
	var (
		topologyPath string
		conflictRate float64
		isJSON       bool
	)
	command := &cobra.Command{
		Use:     "plan --topology FILE",
		Short:   "Predict each scheme's write latency on a topology, offline",
		Example: "  onetrip plan --topology topologies/ring7.json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			loaded, err := topology.Load(topologyPath)
			if err != nil {
				return err
			}
			plan, err := synthesis.NewPlan(loaded, conflictRate)
			if err != nil {
				return err
			}
			if isJSON {
				return json.NewEncoder(command.OutOrStdout()).Encode(plan)
			}
			return plan.WriteTable(command.OutOrStdout())
		},
	}
	command.Flags().StringVar(&topologyPath, "topology", "", "JSON `FILE` with sites, rtt_ms and optionally site_weights")
	command.Flags().Float64Var(&conflictRate, "conflict-rate", 0, "share of conflicting writes, from 0 to 1, for which auto optimizes")
	command.Flags().BoolVar(&isJSON, "json", false, "print JSON instead of a table")
	cobra.CheckErr(command.MarkFlagRequired("topology"))
	return command
}
