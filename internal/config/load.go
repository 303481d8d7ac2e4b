package config

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Load reads and validates a configuration file. Relative paths in it are resolved against its directory.
func Load(path string) (*Cluster, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read configuration: %w", err)
	}
	directory, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return nil, fmt.Errorf("resolve the directory of %s: %w", path, err)
	}
	cluster, err := parseCluster(content, directory)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return cluster, nil
}

func parseCluster(content []byte, directory string) (*Cluster, error) {
	content, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	if err != nil {
		return nil, err
	}
	file := document{
		Scheme:         DefaultScheme,
		StatusInterval: DefaultStatusInterval.String(),
		TokenRetention: DefaultTokenRetention.String(),
		StaleReadLimit: DefaultStaleReadLimit.String(),
		CacheBytes:     DefaultCacheBytes,
	}
	if err := toml.NewDecoder(bytes.NewReader(content)).DisallowUnknownFields().Decode(&file); err != nil {
		return nil, describeDecodeError(err)
	}
	cluster, err := file.buildCluster(directory)
	var invalid *settingError
	if errors.As(err, &invalid) {
		if line := findLine(content, invalid.path); line > 0 {
			return nil, fmt.Errorf("line %d: %w", line, err)
		}
	}
	return cluster, err
}

func describeDecodeError(err error) error {
	var unknownKeys *toml.StrictMissingError
	if errors.As(err, &unknownKeys) {
		first := &unknownKeys.Errors[0]
		line, _ := first.Position()
		return fmt.Errorf("line %d: unknown key %q", line, strings.Join(first.Key(), "."))
	}
	var decodeError *toml.DecodeError
	if errors.As(err, &decodeError) {
		line, _ := decodeError.Position()
		return fmt.Errorf("line %d: %w", line, err)
	}
	return err
}

// findLine returns the line of the setting at path, the line of its table if the key is absent, or 0.
func findLine(content []byte, path string) int {
	var parser unstable.Parser
	parser.Reset(content)
	tableCounts := make(map[string]int)
	prefix, tableLine := "", 0
	for parser.NextExpression() {
		expression := parser.Expression()
		keys := expression.Key()
		keys.Next()
		key := keys.Node()
		name := string(key.Data)
		if expression.Kind == unstable.ArrayTable {
			prefix = formatPath(name, tableCounts[name], "")
			tableCounts[name]++
			if strings.HasPrefix(path, prefix) {
				tableLine = parser.Shape(key.Raw).Start.Line
			}
		} else if prefix+name == path {
			return parser.Shape(key.Raw).Start.Line
		}
	}
	return tableLine
}

func (d *document) buildCluster(directory string) (*Cluster, error) {
	resolvePath := func(path string) string {
		if path == "" || filepath.IsAbs(path) {
			return path
		}
		return filepath.Join(directory, path)
	}
	cluster := &Cluster{Name: d.Name, Scheme: d.Scheme, CacheBytes: d.CacheBytes, FaultFile: resolvePath(d.FaultFile)}
	for _, setting := range []struct {
		key, text string
		target    *time.Duration
	}{
		{"status_interval", d.StatusInterval, &cluster.StatusInterval},
		{"token_retention", d.TokenRetention, &cluster.TokenRetention},
		{"stale_read_limit", d.StaleReadLimit, &cluster.StaleReadLimit},
	} {
		duration, err := time.ParseDuration(setting.text)
		if err != nil {
			return nil, newSettingError(setting.key, "%q is not a duration such as \"2ms\", \"5s\" or \"1h\"", setting.text)
		}
		*setting.target = duration
	}
	for _, table := range d.Sites {
		site := Site{Name: table.Name, Weight: 1}
		if table.Weight != nil {
			site.Weight = *table.Weight
		}
		cluster.Sites = append(cluster.Sites, site)
	}
	for _, table := range d.Nodes {
		node := Node(table)
		for _, address := range []*string{&node.ClientAddress, &node.PeerAddress, &node.AdminAddress} {
			if strings.HasPrefix(*address, ":") {
				*address = "127.0.0.1" + *address
			}
		}
		node.DataDirectory = resolvePath(node.DataDirectory)
		cluster.Nodes = append(cluster.Nodes, node)
	}
	cluster.PartitionCount = cluster.GetPartitionCount()
	if d.PartitionCount != nil {
		cluster.PartitionCount = *d.PartitionCount
	}
	if err := cluster.Validate(); err != nil {
		return nil, err
	}
	return cluster, nil
}
