package main

import (
	"encoding/json"
	"log/slog"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

// writeLog logs text at two levels under the given flags, and returns the output.
func writeLog(t *testing.T, text string, flags ...string) (string, error) {
	t.Helper()
	defer slog.SetDefault(slog.Default())
	var output strings.Builder
	command := &cobra.Command{}
	command.SetErr(&output)
	buildLogger := addLogFlags(command)
	if err := command.ParseFlags(flags); err != nil {
		t.Fatal(err)
	}
	logger, err := buildLogger("tokyo-0")
	if err == nil {
		logger.Debug("hidden")
		logger.Warn("shown", "text", text)
	}
	return output.String(), err
}

func TestLoggedTextStaysInOneField(t *testing.T) {
	const text = "a\"}\r\nlevel=ERROR msg=forged \x1b[2J"
	for _, format := range []string{"text", "json"} {
		output, err := writeLog(t, text, "--log-format", format)
		if line := strings.TrimSuffix(output, "\n"); err != nil || !strings.Contains(line, "shown") || strings.ContainsAny(line, "\r\n\x1b") {
			t.Errorf("format %s wrote %q, %v; expected one line without control characters", format, output, err)
		}
		var record struct{ Level, Node, Text string }
		if format == "json" && (json.Unmarshal([]byte(output), &record) != nil || record.Level != "WARN" || record.Node != "tokyo-0" || record.Text != text) {
			t.Errorf("the JSON record is %q; expected the level, the node and the text %q", output, text)
		}
	}
}

func TestLogFlags(t *testing.T) {
	if output, err := writeLog(t, "", "--log-level", "debug"); err != nil || !strings.Contains(output, "hidden") {
		t.Errorf("--log-level debug wrote %q, %v; expected the debug record", output, err)
	}
	for _, flag := range []string{"--log-format", "--log-level"} {
		if _, err := writeLog(t, "", flag, "xml"); err == nil || !strings.Contains(err.Error(), flag) {
			t.Errorf("%s xml returned %v; expected an error that names the flag", flag, err)
		}
	}
}
