// Package monitoring tests the metrics, the alert rules in deploy/prometheus and the status page.
//
// The tests of the rules need promtool on PATH. Those of the page need node and chromium on PATH and
// 'npm ci' in this directory. Without them they are skipped.
package monitoring
