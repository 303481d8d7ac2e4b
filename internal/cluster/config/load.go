package config

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"time"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Load reads and validates a configuration file. Relative paths in it are resolved against its directory.
// The error has one line for each invalid setting.
func Load(path string) (*Cluster, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read configuration: %w", err)
	}
	absolutePath, err := filepath.Abs(path)
	if err != nil {
		return nil, fmt.Errorf("resolve the directory of %s: %w", path, err)
	}
	cluster, err := parseCluster(content, filepath.Dir(absolutePath))
	if err != nil {
		return nil, fmt.Errorf("%s: %s", path, strings.ReplaceAll(err.Error(), "\n", "\n"+path+": "))
	}
	cluster.Path = absolutePath
	return cluster, nil
}

func parseCluster(content []byte, directory string) (*Cluster, error) {
	content, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	if err != nil {
		return nil, err
	}
	values, err := parseValues(content)
	if err != nil {
		return nil, err
	}
	file := document{
		Scheme:          DefaultScheme,
		StatusInterval:  DefaultStatusInterval.String(),
		TokenRetention:  DefaultTokenRetention.String(),
		StaleReadLimit:  DefaultStaleReadLimit.String(),
		DrainDelay:      "0s",
		MaxClockError:   "0s",
		ChangeRetention: "0s",
	}
	var errs errorList
	assignTable(&errs, "", reflect.ValueOf(&file).Elem(), values)
	cluster := file.buildCluster(&errs, directory)
	cluster.collectErrors(&errs)
	if len(errs.entries) > 0 {
		errs.addLineNumbers(indexLines(content))
		return nil, errs.joinErrors()
	}
	return cluster, nil
}

func (d *document) buildCluster(errs *errorList, directory string) *Cluster {
	resolvePath := func(path string) string {
		if path == "" || filepath.IsAbs(path) {
			return path
		}
		return filepath.Join(directory, path)
	}
	cluster := &Cluster{
		Name: d.Name, Scheme: d.Scheme, ShardTopology: ShardTopology(d.ShardTopology), CacheBytes: d.CacheBytes, FaultFile: resolvePath(d.FaultFile),
		CertificateDirectory: resolvePath(d.CertificateDirectory), CertificateHosts: d.CertificateHosts, IsInsecure: d.IsInsecure,
	}
	validateLocalPath(errs, "certificate_directory", d.CertificateDirectory)
	validateLocalPath(errs, "fault_file", d.FaultFile)
	for _, setting := range []struct {
		key    string
		value  any
		target *time.Duration
	}{
		{"status_interval", d.StatusInterval, &cluster.StatusInterval},
		{"token_retention", d.TokenRetention, &cluster.TokenRetention},
		{"change_retention", d.ChangeRetention, &cluster.ChangeRetention},
		{"stale_read_limit", d.StaleReadLimit, &cluster.StaleReadLimit},
		{"max_clock_error", d.MaxClockError, &cluster.MaxClockError},
		{"drain_delay", d.DrainDelay, &cluster.DrainDelay},
	} {
		text := fmt.Sprint(setting.value)
		duration, err := time.ParseDuration(text)
		if err != nil {
			errs.addError(setting.key, "%q is not a duration such as \"2ms\", \"5s\" or \"1h\"", text)
		}
		*setting.target = duration
	}
	for index, table := range d.Users {
		role, err := ParseRole(table.Role)
		if err != nil {
			errs.addError(formatPath("user", index, "role"), "%v", err)
		}
		cluster.Users = append(cluster.Users, User{Name: table.Name, Role: role, PasswordHash: PasswordHash(table.PasswordHash), KeyPatterns: table.KeyPatterns})
	}
	for _, table := range d.Sites {
		site := Site{Name: table.Name, Weight: 1}
		if table.Weight != nil {
			site.Weight = *table.Weight
		}
		cluster.Sites = append(cluster.Sites, site)
	}
	for index, table := range d.Nodes {
		node := Node(table)
		for _, address := range []*string{&node.ClientAddress, &node.PeerAddress, &node.AdminAddress, &node.ShardAddress} {
			if strings.HasPrefix(*address, ":") {
				*address = "127.0.0.1" + *address
			}
		}
		validatePath(errs, formatPath("node", index, "data_directory"), node.DataDirectory)
		node.DataDirectory = resolvePath(node.DataDirectory)
		cluster.Nodes = append(cluster.Nodes, node)
	}
	cluster.PartitionCount = max(1, cluster.GetPartitionCount())
	if d.PartitionCount != nil {
		cluster.PartitionCount = *d.PartitionCount
	}
	return cluster
}
