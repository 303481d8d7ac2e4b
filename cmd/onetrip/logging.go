package main

import (
	"fmt"
	"io"
	"log/slog"

	"github.com/spf13/cobra"
)

const logFormatFlag = "log-format"

// addLogFlags returns a function that builds the logger that --log-format and --log-level select. That
// function also makes it the default, so that the standard library's messages have the same format.
func addLogFlags(command *cobra.Command) func(nodeName string) (*slog.Logger, error) {
	format := command.Flags().String(logFormatFlag, "text", "`format` of the log on standard error: text or json")
	levelName := command.Flags().String("log-level", "info", "lowest `level` to log: debug, info, warn or error")
	return func(nodeName string) (*slog.Logger, error) {
		var level slog.Level
		if err := level.UnmarshalText([]byte(*levelName)); err != nil {
			return nil, fmt.Errorf("--log-level is %q; expected debug, info, warn or error", *levelName)
		}
		logger, err := newLogger(*format, command.ErrOrStderr(), level, nodeName)
		if err == nil {
			slog.SetDefault(logger)
		}
		return logger, err
	}
}

func newLogger(format string, output io.Writer, level slog.Level, nodeName string) (*slog.Logger, error) {
	var handler slog.Handler
	switch options := (&slog.HandlerOptions{Level: level}); format {
	case "text":
		handler = slog.NewTextHandler(output, options)
	case "json":
		handler = slog.NewJSONHandler(output, options)
	default:
		return nil, fmt.Errorf("--log-format is %q; expected text or json", format)
	}
	return slog.New(handler).With("node", nodeName), nil
}
