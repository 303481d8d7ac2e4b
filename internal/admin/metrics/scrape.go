package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/vurelia/onetrip/internal/admin/telemetry"
)

const millisecondsPerSecond = 1000

// scrape builds the series of one scrape, each with the label site. The labels parameter of its
// methods alternates names and values.
type scrape struct {
	output chan<- prometheus.Metric
	site   string
}

func (s scrape) describeSeries(name, help string, labels []string) *prometheus.Desc {
	values := prometheus.Labels{"site": s.site}
	for index := 0; index < len(labels); index += 2 {
		values[labels[index]] = labels[index+1]
	}
	return prometheus.NewDesc(name, help, nil, values)
}

func (s scrape) addGauge(name, help string, value float64, labels ...string) {
	s.output <- prometheus.MustNewConstMetric(s.describeSeries(name, help, labels), prometheus.GaugeValue, value)
}

func (s scrape) addCounter(name, help string, count uint64, labels ...string) {
	s.output <- prometheus.MustNewConstMetric(s.describeSeries(name, help, labels), prometheus.CounterValue, float64(count))
}

// addHistogram divides the values of histogram, and bounds, by divisor.
func (s scrape) addHistogram(name, help string, histogram *telemetry.Histogram, bounds []float64, divisor float64, labels ...string) {
	buckets := map[float64]uint64{}
	for _, bound := range bounds {
		buckets[bound/divisor] = histogram.CountBelow(bound)
	}
	s.output <- prometheus.MustNewConstHistogram(s.describeSeries(name, help, labels), histogram.GetCount(), histogram.GetSum()/divisor, buckets)
}

func convertBool(isTrue bool) float64 {
	if isTrue {
		return 1
	}
	return 0
}
