package config

import (
	"bytes"
	"cmp"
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
	lines, err := indexLines(content)
	if err != nil {
		return nil, err
	}
	cluster, err := file.buildCluster(directory)
	var invalid *settingError
	if errors.As(err, &invalid) {
		// A missing key is reported at the header of its table.
		table, _, _ := strings.Cut(invalid.path, ".")
		if line := cmp.Or(lines[invalid.path], lines[table+"."]); line > 0 {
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

// indexLines maps the path of each key and table header in content to its line. It rejects keys with
// upper-case letters: the decoder ignores case, so they could silently override another key.
func indexLines(content []byte) (map[string]int, error) {
	var parser unstable.Parser
	parser.Reset(content)
	lines, tableCounts := make(map[string]int), make(map[string]int)
	prefix, line, offset := "", 1, uint32(0)
	for parser.NextExpression() {
		expression := parser.Expression()
		keys := expression.Key()
		keys.Next()
		key := keys.Node()
		line += bytes.Count(content[offset:key.Raw.Offset], []byte("\n"))
		offset = key.Raw.Offset
		name := string(key.Data)
		if name != strings.ToLower(name) {
			return nil, fmt.Errorf("line %d: unknown key %q; keys are lower case", line, name)
		}
		if expression.Kind == unstable.ArrayTable {
			prefix = formatPath(name, tableCounts[name], "")
			tableCounts[name]++
			name = ""
		}
		lines[prefix+name] = line
	}
	return lines, parser.Error()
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
		key    string
		value  any
		target *time.Duration
	}{
		{"status_interval", d.StatusInterval, &cluster.StatusInterval},
		{"token_retention", d.TokenRetention, &cluster.TokenRetention},
		{"stale_read_limit", d.StaleReadLimit, &cluster.StaleReadLimit},
	} {
		text := fmt.Sprint(setting.value)
		duration, err := time.ParseDuration(text)
		if err != nil {
			return nil, newSettingError(setting.key, "%q is not a duration such as \"2ms\", \"5s\" or \"1h\"", text)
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
