//go:build linux

package nodesim

import (
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/testing/knownissue"
)

func TestWronglyTrustedAcceptorForksNoMembership(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		runChange := p.forgetChosenMembership()
		p.requireError(runChange(true), "waiting for node")
		p.SetPartitioned(false, 0)
		knownissue.ExpectFailure(t, func() error {
			if err := runChange(false); err != nil && strings.Contains(err.Error(), "different memberships") {
				return err
			}
			return nil
		})
	})
}
