package cli

import (
	"encoding/json"
	"strings"
	"testing"
)

func TestCauseOfFailedStartIsOneLogRecord(t *testing.T) {
	d := newDeployment(t)
	for cause, settings := range map[string]string{
		"drain_delay": "name = \"shop\"\ndrain_delay = \"9h\"\npartition_count = -1",
		"absent":      "name = \"shop\"\ncertificate_directory = \"absent\"",
	} {
		d.writeConfiguration(settings)
		output := d.expectOutput(1, cause, append(getServeArguments(0), "--log-format", "json")...)
		var record struct{ Level, Node, Error string }
		for line := range strings.Lines(output) {
			if err := json.Unmarshal([]byte(line), &record); err != nil {
				t.Errorf("the line %q is not a log record: %v", line, err)
			}
		}
		if record.Level != "ERROR" || record.Node != "tokyo-0" || !strings.Contains(record.Error, cause) {
			t.Errorf("the last record is %+v; expected an error of tokyo-0 that names %s", record, cause)
		}
	}
}
