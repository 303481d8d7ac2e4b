//go:build linux

package nodesim

import (
	"io"
	"log/slog"
	"math"
	"sync/atomic"
)

// processLevel silences a process that has been killed.
type processLevel struct{ isKilled *atomic.Bool }

func (l processLevel) Level() slog.Level {
	if l.isKilled.Load() {
		return math.MaxInt
	}
	return slog.LevelInfo
}

func newLogger(output io.Writer, level slog.Leveler) *slog.Logger {
	return slog.New(slog.NewTextHandler(output, &slog.HandlerOptions{Level: level, ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey && attribute.Value.Kind() == slog.KindTime {
			attribute.Value = slog.StringValue(attribute.Value.Time().Format("04:05.000"))
		}
		return attribute
	}}))
}

func (c *Cluster) newNodeLogger(nodeName string, isKilled *atomic.Bool) *slog.Logger {
	return newLogger(c.scenario.Log, processLevel{isKilled}).With("node", nodeName)
}
