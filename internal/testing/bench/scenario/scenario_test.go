package scenario

import (
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/localcluster/clustertest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestEveryCommandHasACase(t *testing.T) {
	words := strings.Fields(strings.ToLower(strings.ReplaceAll(strings.Join(commandCases, " "), ";", "")) + " auth quit reset")
	for _, spec := range command.ListSpecs() {
		if !slices.Contains(words, spec.Name) {
			t.Errorf("commandCases lacks %s", spec.Name)
		}
	}
}

func TestScenariosPassOnACluster(t *testing.T) {
	testutil.SkipIfShort(t)
	cluster := Cluster{File: clustertest.Start(t, localcluster.Options{PartitionCount: 2}).GetFile()}
	for name, run := range map[string]func() (*Report, error){
		"commands": func() (*Report, error) {
			return RunCommands(t.Context(), CommandOptions{Cluster: cluster, RepeatCount: 1, Filter: regexp.MustCompile("")})
		},
		"expiry": func() (*Report, error) {
			return RunExpiry(t.Context(), ExpiryOptions{Cluster: cluster, HoldCount: 5000, CounterCount: 7, Window: time.Second})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			report, err := run()
			if err != nil {
				t.Fatal(err)
			}
			if report.ViolationCount > 0 || len(report.Rows) < 3 {
				t.Fatalf("the report is %+v, expected at least 3 rows and no violation", report)
			}
		})
	}
}
