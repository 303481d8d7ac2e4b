package config

import (
	"fmt"
	"math"
	"net"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/vurelia/onetrip/internal/knowledge"
)

const (
	minStatusInterval = 100 * time.Microsecond
	maxStatusInterval = 100 * time.Millisecond
	minCacheBytes     = 1 << 20
)

var (
	namePattern = regexp.MustCompile(`^[\p{L}\p{N}_][\p{L}\p{M}\p{N}_./-]{0,127}$`)
	hostPattern = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9_.-]*$`)
)

// settingError is an invalid value. Its path, such as "node[2].peer_address", locates it in the file.
type settingError struct {
	path    string
	message string
}

func (e *settingError) Error() string { return e.path + ": " + e.message }

func newSettingError(path, format string, arguments ...any) error {
	return &settingError{path: path, message: fmt.Sprintf(format, arguments...)}
}

// formatPath returns the path of a key in the table with the given index in an array of tables.
func formatPath(table string, index int, key string) string {
	return fmt.Sprintf("%s[%d].%s", table, index, key)
}

// Validate returns an error that names the first invalid setting, or nil.
func (c *Cluster) Validate() error {
	for _, validate := range []func() error{c.validateSites, c.validateNodes, c.validateSettings} {
		if err := validate(); err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) validateSettings() error {
	switch {
	case !slices.Contains(SchemeNames, c.Scheme):
		return newSettingError("scheme", "%q is not one of %s", c.Scheme, strings.Join(SchemeNames, ", "))
	case c.PartitionCount < 1 || c.PartitionCount > SlotCount:
		return newSettingError("partition_count", "%d is outside the range 1 to %d", c.PartitionCount, SlotCount)
	case c.StatusInterval < minStatusInterval || c.StatusInterval > maxStatusInterval:
		return newSettingError("status_interval", "%s is outside the range %s to %s", c.StatusInterval, minStatusInterval, maxStatusInterval)
	case c.TokenRetention < time.Second:
		return newSettingError("token_retention", "%s is below the minimum of 1s", c.TokenRetention)
	case c.StaleReadLimit <= 0:
		return newSettingError("stale_read_limit", "%s is not positive", c.StaleReadLimit)
	case c.CacheBytes < minCacheBytes:
		return newSettingError("cache_bytes", "%d is below the minimum of %d", c.CacheBytes, minCacheBytes)
	}
	return validateName("name", c.Name)
}

func (c *Cluster) validateSites() error {
	if count := len(c.Sites); count%2 == 0 || count < 3 || count > knowledge.MaxSites {
		return newSettingError("site", "the site count is %d; it must be an odd number from 3 to %d", count, knowledge.MaxSites)
	}
	totalWeight := 0.0
	for index, site := range c.Sites {
		path := formatPath("site", index, "name")
		if err := validateName(path, site.Name); err != nil {
			return err
		}
		if strings.Contains(site.Name, "/") {
			return newSettingError(path, "%q contains a slash", site.Name)
		}
		if first, _ := c.FindSite(site.Name); int(first) != index {
			return newSettingError(path, "duplicate site name %q", site.Name)
		}
		if site.Weight < 0 || math.IsNaN(site.Weight) || math.IsInf(site.Weight, 0) {
			return newSettingError(formatPath("site", index, "weight"), "%v is not a finite, non-negative number", site.Weight)
		}
		totalWeight += site.Weight
	}
	if totalWeight == 0 {
		return newSettingError("site", "every weight is 0; at least one must be positive")
	}
	return nil
}

func (c *Cluster) validateNodes() error {
	if len(c.Nodes) > math.MaxUint16 {
		return newSettingError("node", "the node count %d exceeds the limit of %d", len(c.Nodes), math.MaxUint16)
	}
	owners := make(map[resource]string)
	for index := range c.Nodes {
		if err := c.validateNode(index, owners); err != nil {
			return err
		}
	}
	for index, site := range c.Sites {
		if len(c.GetSiteNodes(knowledge.Site(index))) == 0 {
			return newSettingError(formatPath("site", index, "name"), "site %q has no nodes", site.Name)
		}
	}
	return nil
}

// resource identifies a name, address or directory that only one setting may use.
type resource struct{ kind, host, value string }

// validateNode checks one node and records in owners the path of the setting that uses each of its resources.
func (c *Cluster) validateNode(index int, owners map[resource]string) error {
	node := &c.Nodes[index]
	reserve := func(key, value string, reserved resource) error {
		path := formatPath("node", index, key)
		if owner, exists := owners[reserved]; exists {
			return newSettingError(path, "duplicate %s %q, also used by %s", reserved.kind, value, owner)
		}
		owners[reserved] = path
		return nil
	}
	if err := validateName(formatPath("node", index, "name"), node.Name); err != nil {
		return err
	}
	if err := reserve("name", node.Name, resource{kind: "node name", value: node.Name}); err != nil {
		return err
	}
	if _, err := c.FindSite(node.Site); err != nil {
		return newSettingError(formatPath("node", index, "site"), "%q is not the name of a [[site]]", node.Site)
	}
	// The peer host identifies the machine: loopback and wildcard addresses, and directories, are local to it.
	machine := ""
	for _, setting := range [][2]string{{"peer_address", node.PeerAddress}, {"client_address", node.ClientAddress}, {"admin_address", node.AdminAddress}} {
		key, address := setting[0], setting[1]
		host, port, err := parseAddress(address)
		if err != nil {
			return newSettingError(formatPath("node", index, key), "%v", err)
		}
		if key == "peer_address" {
			machine = host
		}
		if ip := net.ParseIP(host); host == "localhost" || ip.IsLoopback() || ip.IsUnspecified() {
			host = machine + " " + host
		}
		if err := reserve(key, address, resource{kind: "address", host: host, value: strconv.Itoa(port)}); err != nil {
			return err
		}
	}
	if node.DataDirectory == "" {
		return newSettingError(formatPath("node", index, "data_directory"), "a value is required")
	}
	return reserve("data_directory", node.DataDirectory, resource{kind: "directory", host: machine, value: filepath.Clean(node.DataDirectory)})
}

func validateName(path, name string) error {
	if name == "" {
		return newSettingError(path, "a value is required")
	}
	if !namePattern.MatchString(name) {
		return newSettingError(path, "%q must be at most 128 letters, digits and characters of \"_./-\", and start with a letter, digit or underscore", name)
	}
	return nil
}

func parseAddress(address string) (host string, port int, err error) {
	host, portText, err := net.SplitHostPort(address)
	if err != nil {
		return "", 0, fmt.Errorf("%q is not an address of the form \"host:port\" or \":port\"", address)
	}
	if net.ParseIP(host) == nil && !hostPattern.MatchString(host) {
		return "", 0, fmt.Errorf("the host of %q is not an IP address or a host name", address)
	}
	number, err := strconv.ParseUint(portText, 10, 16)
	if err != nil || number == 0 {
		return "", 0, fmt.Errorf("the port of %q is not a number from 1 to 65535", address)
	}
	return strings.ToLower(host), int(number), nil
}
