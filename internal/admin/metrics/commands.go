package metrics

import "github.com/vurelia/onetrip/internal/frontend/commandstats"

// commandBoundsInMilliseconds is a subset of latencyBoundsInMilliseconds, since each command has its own histogram.
var commandBoundsInMilliseconds = []float64{1, 10, 80, 120, 160, 240, 400, 960, 2560}

// collectCommands exports the commands that the node's clients have used.
func collectCommands(s scrape, table *commandstats.Table) {
	const errorsHelp = "Calls that got an error: rejected ones did not run, and failed ones did or may have."
	for _, c := range table.ListCommands() {
		s.addCounter("onetrip_commands_total", "Calls by this node's clients, including rejected and queued ones.", c.CallCount, "command", c.Name)
		s.addCounter("onetrip_command_errors_total", errorsHelp, c.RejectedCount, "command", c.Name, "result", "rejected")
		s.addCounter("onetrip_command_errors_total", errorsHelp, c.FailedCount, "command", c.Name, "result", "failed")
		s.addHistogram("onetrip_command_duration_seconds", "Time from the arrival of a call at this node until its reply is ready.",
			c.Latencies, commandBoundsInMilliseconds, millisecondsPerSecond, "command", c.Name)
	}
}
