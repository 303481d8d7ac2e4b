package cli

import (
	"strings"
	"testing"
)

func TestDocumentedPinsRunAsWritten(t *testing.T) {
	t.Parallel()
	deploymentSlots <- struct{}{}
	defer func() { <-deploymentSlots }()
	output, _ := runProceduresOnNodes(t, 3, 2, readShellBlocks(t, "scaling.md", "Isolate a show")[0]+`onetrip slots --address "$ADMIN"`)
	requireInOrder(t, strings.Join(strings.Fields(output), " "),
		`done: pin the tag "final" (slot 11175) exclusively to partition 1`, " 0 16382 0 ", " 1 2 0 ", `"encore" 11521 1 false 1 "final" 11175 1 true 1`,
		`done: unpin the tag "final"`, " 0 8192 0 ", " 1 8192 0 ")
}
