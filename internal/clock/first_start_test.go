package clock

import (
	"testing"
	"time"
)

// Founding needs every node, so a cluster without records must have the true time once all sites run.
func TestFaultRow14FirstStartIgnoresWrongMinority(t *testing.T) {
	const skew = 3 * time.Hour
	for name, skews := range map[string][]time.Duration{
		"one ahead":    {skew},
		"one behind":   {-skew},
		"two ahead":    {skew, skew},
		"both ways":    {skew, -skew},
		"three ahead":  {skew, skew, skew},
		"three behind": {-skew, -skew, -skew},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(t)
			s.setWallSkews(skews...)
			s.startNodes(0, 1, 2, 3)
			s.runFor(startDuration)
			s.startNodes(4, 5, 6)
			s.runFor(2 * time.Second)
			s.expectClocks(0, 0)
		})
	}
}
