package bench

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/topology"
	"github.com/vurelia/onetrip/internal/testing/history"
	"github.com/vurelia/onetrip/internal/testing/workload"
)

// DefaultClockUncertainty is the default of Merge's clockUncertainty.
const DefaultClockUncertainty = 100 * time.Millisecond

// finalReadDelay lets the other generators' last writes finish before a generator's final reads.
const finalReadDelay = time.Second

// runParameters holds the options on which the generators of one run must agree.
type runParameters struct {
	Workload      *workload.Workload `json:"workload"`
	Topology      *topology.Topology `json:"topology"`
	Seed          uint64             `json:"seed"`
	StartAt       time.Time          `json:"start-at"`
	Warmup        time.Duration      `json:"warmup"`
	ShouldPreload bool               `json:"preload"`
	ReusedPrefix  string             `json:"reuse"`
	HistoryLimit  int                `json:"history-limit"`
}

// RunSite generates the load of options.Site alone, from options.StartAt, and writes a record for
// Merge. Wrong replies are not an error: they are part of the record.
func RunSite(ctx context.Context, options Options, record io.Writer) error {
	if options.Site == "" || options.StartAt.IsZero() {
		return errors.New("a generator for one site needs both site and start-at")
	}
	if remaining := time.Until(options.StartAt); remaining < 0 {
		return fmt.Errorf("start-at is %v in the past", -remaining.Round(time.Millisecond))
	}
	r, err := executeLoad(ctx, options)
	if err != nil {
		return err
	}
	r.printProgress("writing the record, with %d wrong replies; the other checks need the records of all sites", r.findings.counts[history.VerdictFailed])
	return r.writeRecord(record)
}

// scheduleLoad sets the start of the load: now, or StartAt for the generator of one site.
func (r *run) scheduleLoad() error {
	now := time.Now() // A delay between two readings would offset this generator's whole record.
	r.loadStart = now.Sub(r.epoch)
	if r.Site == "" {
		return nil
	}
	if r.setupMargin = r.StartAt.Sub(now); r.setupMargin < 0 {
		return fmt.Errorf("the setup ended %v after start-at; choose a later time, or preload separately with --preload-only", -r.setupMargin.Round(time.Millisecond))
	}
	r.loadStart += r.setupMargin
	r.printProgress("the load starts in %v", r.setupMargin.Round(time.Millisecond))
	return nil
}

// Merge returns the report of a run from the records of its generators. clockUncertainty bounds the
// difference between any two generators' clocks at any time of the run.
func Merge(ctx context.Context, paths []string, clockUncertainty time.Duration, progress io.Writer) (*Report, error) {
	if len(paths) == 0 || clockUncertainty < 0 || clockUncertainty > time.Hour {
		return nil, fmt.Errorf("got %d records and a clock-uncertainty of %v, expected at least 1 record and 0 to 1h", len(paths), clockUncertainty)
	}
	merger := recordMerger{pathBySite: map[string]string{}, clockUncertainty: clockUncertainty, progress: progress}
	for _, path := range paths {
		if err := merger.addFile(path); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	r := merger.run
	for _, origin := range r.sites {
		if merger.pathBySite[origin.name] == "" {
			merger.discardHistory(fmt.Sprintf("the record of site %s is missing", origin.name))
		}
	}
	checks, err := r.checkHistory(ctx)
	if err != nil {
		return nil, err
	}
	return r.buildReport(checks), nil
}

// recordMerger rebuilds a run from its records.
type recordMerger struct {
	clockUncertainty time.Duration
	progress         io.Writer
	run              *run   // nil before the first record
	parameters       []byte // of the first record
	pathBySite       map[string]string
}

func (m *recordMerger) addFile(path string) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	record, err := decodeRecord(content)
	if err != nil {
		return err
	}
	if m.run == nil {
		err = m.createRun(record.parameters)
	} else {
		err = compareParameters(record.parameters, m.parameters)
	}
	if err != nil {
		return err
	}
	if other := m.pathBySite[record.siteName]; other != "" {
		return fmt.Errorf("%s is also a record of site %s", other, record.siteName)
	}
	m.pathBySite[record.siteName] = path
	if err := m.run.addRecord(record); err != nil {
		return err
	}
	if m.run.ShouldPreload && record.setupMargin < m.clockUncertainty {
		m.discardHistory(fmt.Sprintf("the preload of site %s ended only %v before the start", record.siteName, record.setupMargin))
	}
	return nil
}

// discardHistory is for a history that may lack writes, whose effects would look like violations.
func (m *recordMerger) discardHistory(cause string) {
	m.run.findings.addFinding(history.VerdictInconclusive, cause+", so only single replies were checked")
	m.run.isHistoryIncomplete = true
}

func (m *recordMerger) createRun(encoded []byte) error {
	var parameters runParameters
	if err := json.Unmarshal(encoded, &parameters); err != nil {
		return err
	}
	if parameters.Workload == nil || parameters.Topology == nil {
		return errors.New("the record has no workload")
	}
	parameters.Workload.Topology = parameters.Topology
	if err := parameters.Workload.Validate(); err != nil {
		return err
	}
	m.parameters = encoded
	m.run = newRun(Options{
		Workload: parameters.Workload, Seed: parameters.Seed, StartAt: parameters.StartAt, Warmup: parameters.Warmup, Progress: m.progress,
		ShouldPreload: parameters.ShouldPreload, ReusedPrefix: parameters.ReusedPrefix, HistoryLimit: parameters.HistoryLimit,
	})
	m.run.clockUncertainty = m.clockUncertainty
	return nil
}

// compareParameters names the first option in which two encodings of runParameters differ.
func compareParameters(actual, expected []byte) error {
	var actualFields, expectedFields map[string]json.RawMessage
	if err := errors.Join(json.Unmarshal(actual, &actualFields), json.Unmarshal(expected, &expectedFields)); err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(expectedFields)) {
		if !bytes.Equal(actualFields[name], expectedFields[name]) {
			return fmt.Errorf("the record belongs to another run: %s is %s, but %s in the first record", name, actualFields[name], expectedFields[name])
		}
	}
	return nil
}
