package config

import (
	"errors"
	"fmt"
	"math"
	"net"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/synthesis"
)

const (
	minStatusInterval = 100 * time.Microsecond
	maxStatusInterval = 100 * time.Millisecond
	maxDrainDelay     = time.Minute
	minCacheBytes     = 1 << 20
)

var (
	namePattern = regexp.MustCompile(`^[\p{L}\p{N}_][\p{L}\p{M}\p{N}_./-]{0,127}$`)
	// mistypedPathPattern matches what only a shell, systemd or Windows would interpret, a URL, a control character,
	// and white space around a component.
	mistypedPathPattern = regexp.MustCompile(`^~|(^|/)\$[{A-Za-z_]|\$\{|%[A-Za-z]($|/)|\\|://|\p{Cc}|(^|/)\p{Z}|\p{Z}($|/)`)
	hostPattern         = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9_.-]*$`)
)

// Validate returns an error with one line for each invalid setting, or nil.
func (c *Cluster) Validate() error {
	var errs errorList
	c.collectErrors(&errs)
	return errs.joinErrors()
}

func (c *Cluster) collectErrors(errs *errorList) {
	c.validateSettings(errs)
	c.validateUsers(errs)
	c.validateSites(errs)
	c.validateNodes(errs)
	c.validateExposure(errs)
}

func (c *Cluster) validateSettings(errs *errorList) {
	validateName(errs, "name", c.Name)
	if !slices.Contains(synthesis.Names, c.Scheme) {
		errs.addError("scheme", "%q is not one of %s", c.Scheme, strings.Join(synthesis.Names, ", "))
	}
	if c.PartitionCount < 1 || c.PartitionCount > slotmap.SlotCount {
		errs.addError("partition_count", "%d is outside the range 1 to %d", c.PartitionCount, slotmap.SlotCount)
	}
	if c.StatusInterval < minStatusInterval || c.StatusInterval > maxStatusInterval {
		errs.addError("status_interval", "%s is outside the range %s to %s", c.StatusInterval, minStatusInterval, maxStatusInterval)
	}
	if c.TokenRetention < time.Second {
		errs.addError("token_retention", "%s is below the minimum of 1s", c.TokenRetention)
	}
	if c.ChangeRetention != 0 && c.ChangeRetention < time.Second {
		errs.addError("change_retention", "%s is below the minimum of 1s", c.ChangeRetention)
	}
	if c.MaxClockError < 0 || c.MaxClockError > 100*time.Millisecond {
		errs.addError("max_clock_error", "%s is not between 0s and 100ms", c.MaxClockError)
	}
	if c.StaleReadLimit <= 0 {
		errs.addError("stale_read_limit", "%s is not positive", c.StaleReadLimit)
	}
	if c.DrainDelay < 0 || c.DrainDelay > maxDrainDelay {
		errs.addError("drain_delay", "%s is outside the range 0s to %s", c.DrainDelay, maxDrainDelay)
	}
	switch c.ShardTopology {
	case "", ShardTopologyHandshake:
	case ShardTopologyOwners:
		if !slices.ContainsFunc(c.Nodes, func(node Node) bool { return node.ShardAddress != "" }) {
			errs.addError("shard_topology", "%q has no effect, because no node has a shard_address", c.ShardTopology)
		}
	default:
		errs.addError("shard_topology", "%q is not %q or %q", c.ShardTopology, ShardTopologyOwners, ShardTopologyHandshake)
	}
	for index, host := range c.CertificateHosts {
		if !isValidHost(host) {
			errs.addError(fmt.Sprintf("certificate_hosts[%d]", index), "%q is not an IP address or a host name", host)
		}
	}
	if c.CacheBytes != 0 && c.CacheBytes < minCacheBytes {
		errs.addError("cache_bytes", "%d is below the minimum of %d", c.CacheBytes, minCacheBytes)
	}
}

func (c *Cluster) validateSites(errs *errorList) {
	if count := len(c.Sites); count%2 == 0 || count < 3 || count > knowledge.MaxSites {
		errs.addError("site", "the site count is %d; it must be an odd number from 3 to %d", count, knowledge.MaxSites)
	}
	totalWeight := 0.0
	isDefined := map[string]bool{}
	for index, site := range c.Sites {
		path := formatPath("site", index, "name")
		validateName(errs, path, site.Name)
		if strings.Contains(site.Name, "/") {
			errs.addError(path, "%q contains a slash", site.Name)
		}
		if isDefined[site.Name] {
			errs.addError(path, "duplicate site name %q", site.Name)
		}
		isDefined[site.Name] = true
		if site.Weight < 0 || math.IsNaN(site.Weight) || math.IsInf(site.Weight, 0) {
			errs.addError(formatPath("site", index, "weight"), "%v is not a finite, non-negative number", site.Weight)
		}
		totalWeight += math.Abs(site.Weight)
	}
	if totalWeight == 0 {
		errs.addError("site", "every weight is 0; at least one must be positive")
	}
}

func (c *Cluster) validateNodes(errs *errorList) {
	if len(c.Nodes) > math.MaxUint16 {
		errs.addError("node", "the node count %d exceeds the limit of %d", len(c.Nodes), math.MaxUint16)
	}
	owners, hasNodes := map[resource]string{}, map[string]bool{}
	for index := range c.Nodes {
		c.validateNode(errs, index, owners)
		hasNodes[c.Nodes[index].Site] = true
	}
	for index, site := range c.Sites {
		if !hasNodes[site.Name] {
			errs.addError(formatPath("site", index, "name"), "site %q has no nodes", site.Name)
		}
	}
}

// resource identifies a name, address or directory that only one setting may use.
type resource struct{ kind, host, value string }

// validateNode checks one node and records in owners the path of the setting that uses each of its resources.
func (c *Cluster) validateNode(errs *errorList, index int, owners map[resource]string) {
	node := &c.Nodes[index]
	getPath := func(key string) string { return formatPath("node", index, key) }
	reserveResource := func(key, value string, reserved resource) {
		if owner, exists := owners[reserved]; exists {
			errs.addError(getPath(key), "duplicate %s %q, also used by %s", reserved.kind, value, owner)
			return
		}
		owners[reserved] = getPath(key)
	}
	validateName(errs, getPath("name"), node.Name)
	reserveResource("name", node.Name, resource{kind: "node name", value: node.Name})
	if _, err := c.FindSite(node.Site); err != nil {
		errs.addError(getPath("site"), "%q is not the name of a [[site]]", node.Site)
	}
	// The peer host identifies the machine: loopback and listen addresses, and directories, are local to it.
	machine, _, _ := parseAddress(node.PeerAddress)
	for _, current := range node.listEndpoints() {
		key := current.kind + "_address"
		switch host, port, err := parseAddress(current.address); {
		case err != nil:
			errs.addError(getPath(key), "%v", err)
		case net.ParseIP(host).IsUnspecified():
			errs.addError(getPath(key), "others cannot connect to %q; set %s_listen_address to it, and %s to the node's host", current.address, current.kind, key)
		case IsLoopbackHost(host):
			reserveResource(key, current.address, resource{kind: "address", host: machine + " " + host, value: strconv.Itoa(port)})
		default:
			reserveResource(key, current.address, resource{kind: "address", host: host, value: strconv.Itoa(port)})
		}
		key, address := current.getListenSetting()
		switch host, port, err := parseAddress(address); {
		case strings.HasPrefix(address, ":"):
			errs.addError(getPath(key), "%q has no host; use 0.0.0.0 for every interface, or 127.0.0.1", address)
		case err != nil:
			errs.addError(getPath(key), "%v", err)
		default:
			reserveResource(key, address, resource{kind: "listen address", host: machine + " " + host, value: strconv.Itoa(port)})
		}
	}
	if node.DataDirectory == "" {
		errs.addError(getPath("data_directory"), "a value is required")
	}
	reserveResource("data_directory", node.DataDirectory, resource{kind: "directory", host: machine, value: filepath.Clean(node.DataDirectory)})
}

func validateName(errs *errorList, path, name string) {
	if name == "" {
		errs.addError(path, "a value is required")
	} else if !namePattern.MatchString(name) {
		errs.addError(path, "%q must be at most 128 letters, digits and characters of \"_./-\", and start with a letter, digit or underscore", name)
	}
}

func validatePath(errs *errorList, key, path string) {
	if match := mistypedPathPattern.FindString(path); match != "" {
		errs.addError(key, "%q contains %q, which would be taken literally; write the full path, or one relative to this file", path, match)
	}
}

func validateLocalPath(errs *errorList, key, path string) {
	if err := CheckLocalPath(path); err != nil {
		errs.addError(key, "%v", err)
	}
}

var urlSchemePattern = regexp.MustCompile(`^\s*([A-Za-z][A-Za-z0-9+.-]*)://`)

// CheckLocalPath returns an error if path is a URL. The error omits the rest of it, which may have a password.
func CheckLocalPath(path string) error {
	if match := urlSchemePattern.FindStringSubmatch(path); match != nil {
		return fmt.Errorf("it is a URL with the scheme %q; expected the path of a local file or directory", match[1])
	}
	return nil
}

func isValidHost(host string) bool { return net.ParseIP(host) != nil || hostPattern.MatchString(host) }

func parseAddress(address string) (host string, port int, err error) {
	if address == "" {
		return "", 0, errors.New("a value is required")
	}
	host, portText, err := net.SplitHostPort(address)
	if err != nil {
		return "", 0, fmt.Errorf("%q is not an address of the form \"host:port\" or \":port\"", address)
	}
	if !isValidHost(host) {
		return "", 0, fmt.Errorf("the host of %q is not an IP address or a host name", address)
	}
	number, err := strconv.ParseUint(portText, 10, 16)
	if err != nil || number == 0 {
		return "", 0, fmt.Errorf("the port of %q is not a number from 1 to 65535", address)
	}
	return strings.ToLower(host), int(number), nil
}
