package main

import (
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"
)

// addLogFlags returns a function that builds the logger that --log-format and --log-level select. That
// function also makes it the default, so that the standard library's messages have the same format.
func addLogFlags(command *cobra.Command) func(nodeName string) (*slog.Logger, error) {
	format := command.Flags().String("log-format", "text", "`format` of the log on standard error: text or json")
	levelName := command.Flags().String("log-level", "info", "lowest `level` to log: debug, info, warn or error")
	return func(nodeName string) (*slog.Logger, error) {
		var level slog.Level
		if err := level.UnmarshalText([]byte(*levelName)); err != nil {
			return nil, fmt.Errorf("--log-level is %q; expected debug, info, warn or error", *levelName)
		}
		var handler slog.Handler
		switch options := (&slog.HandlerOptions{Level: level}); *format {
		case "text":
			handler = slog.NewTextHandler(command.ErrOrStderr(), options)
		case "json":
			handler = slog.NewJSONHandler(command.ErrOrStderr(), options)
		default:
			return nil, fmt.Errorf("--log-format is %q; expected text or json", *format)
		}
		logger := slog.New(handler).With("node", nodeName)
		slog.SetDefault(logger)
		return logger, nil
	}
}
