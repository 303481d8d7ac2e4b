package clock

import (
	"fmt"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/platform/diskfile"
	"github.com/vurelia/onetrip/internal/platform/formats"
)

// ReportStep returns this node's present view.
func (m *Monitor) ReportStep() StepReport {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.estimator.reportStep(m.readAllClocks())
}

// GetAcceptance returns the latest acceptance that this node has.
func (m *Monitor) GetAcceptance() Acceptance {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.estimator.acceptance
}

// GetPendingStep returns StepReport.PendingStep.
func (m *Monitor) GetPendingStep() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.estimator.pendingStep
}

// GetMaxUnixOffset returns the UnixOffset with or without the pending step, whichever is higher. A deadline that
// is exported with it is not early, whether or not the wall clocks are right.
func (m *Monitor) GetMaxUnixOffset() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.estimator.getMaxUnixOffset()
}

func (s *stepState) getMaxUnixOffset() time.Duration {
	return s.acceptance.UnixOffset + max(s.pendingStep, 0)
}

// MayHaveSteppedBack reports whether the wall clocks may have stepped back since they showed unixTime. A node without
// a majority cannot tell a fault of its own clock from a step whose acceptance it has missed.
func (m *Monitor) MayHaveSteppedBack(unixTime order.Timestamp) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	e, now := m.estimator, m.readAllClocks()
	if report := e.reportStep(now); report.WallTime != 0 {
		return report.PendingStep < 0 || unixTime.Sub(report.WallTime) > MaxFollowedStep
	}
	return e.compensation < 0 || unixTime.Sub(now.wall.Add(e.acceptance.UnixOffset)) > MaxFollowedStep
}

// MarkMember records that the node has an agreed membership, so that an acceptance keeps its cluster time (rule S4).
func (m *Monitor) MarkMember() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.estimator.isMember = true
}

// AdoptAcceptance replaces an older acceptance. Probes then carry it to the peers, and SaveStepState makes it durable.
func (m *Monitor) AdoptAcceptance(acceptance Acceptance) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if acceptance.supersedes(m.estimator.acceptance) {
		m.estimator.adoptAcceptance(acceptance, m.readAllSystemClocks())
		m.RequestSamples()
	}
}

func serializeAcceptance(c *codec.Coder, a *Acceptance) {
	codec.Unsigned(c, &a.Version)
	codec.Signed(c, &a.UnixOffset, 0)
	codec.Bool(c, &a.AlignsPartitions)
}

func serializeStepState(c *codec.Coder, s *stepState) {
	serializeAcceptance(c, &s.acceptance)
	codec.Signed(c, &s.compensation, 0)
	codec.Signed(c, &s.pendingStep, 0)
}

// getDurableState omits the compensation of a clock in a minority: it could make a repaired clock wrong after a reboot (rule S3).
func (s *stepState) getDurableState() stepState {
	if s.pendingStep == 0 {
		return stepState{acceptance: s.acceptance}
	}
	return *s
}

// LoadStepState reads the file of SaveStepState, if that exists. The peers supply the content of a damaged one.
// It must follow LoadStartBound, and precede SetHoldoverStore.
func (m *Monitor) LoadStepState(fileSystem vfs.FS, path string, logger *slog.Logger) error {
	err := readOptionalFile(fileSystem, path, formats.ClockStepsFile, logger, func(c *codec.Coder) { serializeStepState(c, &m.savedSteps) })
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.estimator.stepState = m.savedSteps
	m.estimator.selectStartCompensation(m.readSystemClocks())
	return err
}

// SaveStepState writes the acceptance and any pending step to path, unless it has them already.
func (m *Monitor) SaveStepState(fileSystem vfs.FS, path string) error {
	m.saveMutex.Lock()
	defer m.saveMutex.Unlock()
	m.mutex.Lock()
	state, saved := m.estimator.getDurableState(), m.savedSteps
	m.mutex.Unlock()
	// The estimate of a pending step varies with the delays.
	if state.acceptance == saved.acceptance && state.compensation == saved.compensation && (state.pendingStep == 0) == (saved.pendingStep == 0) {
		return nil
	}
	if err := diskfile.Write(fileSystem, path, formats.ClockStepsFile, func(c *codec.Coder) { serializeStepState(c, &state) }); err != nil {
		return fmt.Errorf("saving the clock steps: %w", err)
	}
	m.savedSteps = state
	return nil
}
