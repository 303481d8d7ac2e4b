package health

import (
	"fmt"
	"strings"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
)

// maxListLength is the number of items after which formatList gives only a count.
const maxListLength = knowledge.MaxSites

// FormatText returns the summary, the margin and the conditions as lines of text.
func (c *Cluster) FormatText() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%s.\n", c.Summary)
	if c.Margin >= 0 {
		fmt.Fprintf(&text, "Survivable site failures: %d\n", c.Margin)
	}
	for _, condition := range c.Conditions {
		fmt.Fprintf(&text, "  %s: %s. %s\n", condition.Severity, condition.Summary, condition.Detail)
	}
	return text.String()
}

// FormatClockStep describes a step of the wall clocks, which is negative if they stepped back.
func FormatClockStep(step time.Duration) string {
	if step = step.Truncate(time.Millisecond); step < 0 {
		return fmt.Sprint(-step, " back")
	}
	return fmt.Sprint(step, " ahead")
}

func (l *Layout) formatSites(sites knowledge.SiteSet) string {
	return formatList(l.getSiteNames(sites))
}

func formatList(items []string) string {
	switch count := len(items); {
	case count > maxListLength:
		return fmt.Sprintf("%s and %d more", strings.Join(items[:maxListLength], ", "), count-maxListLength)
	case count > 1:
		return strings.Join(items[:count-1], ", ") + " and " + items[count-1]
	}
	return strings.Join(items, "")
}

func selectForm(count int, singular, plural string) string {
	if count == 1 {
		return singular
	}
	return plural
}

func formatCount(count int, noun string) string {
	return fmt.Sprint(count, " ", noun, selectForm(count, "", "s"))
}

// formatSentence capitalizes and ends clause, which must start with an ASCII character.
func formatSentence(clause string) string { return strings.ToUpper(clause[:1]) + clause[1:] + "." }
