package config

import (
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

const examplePath = "testdata/cluster.toml"

func readExample(t testing.TB) string {
	t.Helper()
	content, err := os.ReadFile(examplePath)
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}

func parseText(t *testing.T, text string) *Cluster {
	t.Helper()
	cluster, err := parseCluster([]byte(text), "/etc/onetrip")
	if err != nil {
		t.Fatal(err)
	}
	return cluster
}

func TestLoadAppliesDefaults(t *testing.T) {
	cluster, err := Load(examplePath)
	if err != nil {
		t.Fatal(err)
	}
	directory, err := filepath.Abs("testdata")
	if err != nil {
		t.Fatal(err)
	}
	expected := &Cluster{
		Name: "example", Scheme: "auto", PartitionCount: 1,
		StatusInterval: 2 * time.Millisecond, TokenRetention: time.Hour, StaleReadLimit: 5 * time.Second,
		Path:  directory + "/cluster.toml",
		Sites: []Site{{"tokyo", 2}, {"milan", 1}, {"oregon", 1}},
		Nodes: []Node{
			{"tokyo-0", "tokyo", "127.0.0.1:7000", "127.0.0.1:7100", "127.0.0.1:7200", "", directory + "/data/tokyo-0", "", "", "", ""},
			{"milan-0", "milan", "127.0.0.1:7001", "127.0.0.1:7101", "127.0.0.1:7201", "", directory + "/data/milan-0", "", "", "", ""},
			{"oregon-0", "oregon", "[::1]:7002", "localhost:7102", "127.0.0.1:7202", "", "/var/lib/onetrip", "", "", "", ""},
		},
	}
	if !reflect.DeepEqual(cluster, expected) {
		t.Fatalf("loaded %+v, expected %+v", cluster, expected)
	}
	if id, err := cluster.FindNode("oregon-0"); err != nil || cluster.GetSite(id) != 2 {
		t.Errorf("FindNode(oregon-0) = %d, %v; expected a node of site 2", id, err)
	}
	if _, err := cluster.FindNode("paris-0"); err == nil {
		t.Error("FindNode(paris-0) returned no error")
	}
}

func TestParseIgnoresFileEncoding(t *testing.T) {
	text := readExample(t)
	for name, variant := range map[string]string{
		"byte-order mark":  "\uFEFF" + text,
		"CRLF":             strings.ReplaceAll(text, "\n", "\r\n"),
		"UTF-16":           "\xFF\xFE" + strings.Join(strings.Split(text, ""), "\x00") + "\x00",
		"no final newline": strings.TrimSpace(text),
	} {
		if actual, expected := parseText(t, variant), parseText(t, text); !reflect.DeepEqual(actual, expected) {
			t.Errorf("%s: parsed %+v, expected %+v", name, actual, expected)
		}
	}
}

func TestMistypedDataDirectoryIsRefused(t *testing.T) {
	for path, isValid := range map[string]bool{
		"~/data": false, "$HOME/data": false, "/var/lib/node-${NAME}": false, "/var/lib/onetrip/%i": false, `C:\data`: false,
		"data\tokyo": false, " /var/lib/onetrip": false, "data ": false, "s3://bucket": false, "my data/tokyo~0": true, "../東京": true,
	} {
		var errs errorList
		(&document{Nodes: []nodeTable{{DataDirectory: path}}}).buildCluster(&errs, "/etc")
		if err := errs.joinErrors(); strings.Contains(err.Error(), "node[0].data_directory") == isValid {
			t.Errorf("%q gives the errors %q; expected isValid to be %t", path, err, isValid)
		}
	}
}

func TestURLIsRefusedAsCertificateDirectory(t *testing.T) {
	var errs errorList
	(&document{CertificateDirectory: "s3://bucket/certificates"}).buildCluster(&errs, "/etc")
	if err := errs.joinErrors(); !strings.Contains(err.Error(), `certificate_directory: it is a URL with the scheme "s3"`) {
		t.Errorf("the errors are %q; expected one for certificate_directory", err)
	}
}

func TestParseRejectsInvalidSettings(t *testing.T) {
	const name = `name = "example"`
	for _, test := range []struct{ original, replacement, expected string }{
		{name, "", "name: a value is required"},
		{name, `name = "example`, "line 2: "},
		{name, "name =\u00a0'example'", `line 2: the character '\u00a0' in column 7`},
		{name, name + "\n" + name, "line 3: "},
		{name, name + "\nshceme = 'auto'", `line 3: shceme: unknown key; expected one of name, scheme,`},
		{name, name + "\nNAME = 'other'", `line 3: NAME: unknown key`},
		{name, name + "\nscheme = 'raft'", `line 3: scheme: "raft" is not one of auto,`},
		{name, name + "\npartition_count = 0", "line 3: partition_count: 0 is outside"},
		{name, name + "\npartition_count = 16385", "line 3: partition_count: 16385 is outside"},
		{name, name + "\nstatus_interval = 2", "line 3: status_interval: "},
		{name, name + "\nstatus_interval = '2'", `line 3: status_interval: "2" is not a duration`},
		{name, name + "\nstatus_interval = '2s'", "line 3: status_interval: 2s is outside"},
		{name, name + "\ntoken_retention = '0s'", "line 3: token_retention: "},
		{name, name + "\nmax_clock_error = '1s'", "line 3: max_clock_error: "},
		{name, name + "\nstale_read_limit = '-1s'", "line 3: stale_read_limit: "},
		{name, name + "\nshard_topology = 'owner'", `line 3: shard_topology: "owner" is not "owners" or "handshake"`},
		{name, name + "\nshard_topology = 'owners'", `line 3: shard_topology: "owners" has no effect, because no node has a shard_address`},
		{name, name + "\ncache_bytes = 512", "line 3: cache_bytes: 512 is below"},
		{"weight = 2", "weight = nan", "line 6: site[0].weight: NaN"},
		{"weight = 2", "scheme = 'auto'", `line 6: site[0].scheme: unknown key; a cluster setting must come before`},
		{"weight = 2", "[[site]]\nname = 'paris'", "the site count is 4"},
		{`name = "milan"`, `name = "tokyo"`, `line 9: site[1].name: duplicate site name "tokyo"`},
		{`name = "milan"`, `name = "eu/milan"`, "line 9: site[1].name: "},
		{`site = "milan"`, `site = "tokyo"`, `line 9: site[1].name: site "milan" has no nodes`},
		{`site = "milan"`, `site = "paris"`, `line 24: node[1].site: "paris" is not`},
		{`"milan-0"`, `"tokyo-0"`, "line 23: node[1].name: duplicate node name"},
		{`"milan-0"`, `"milan 0"`, "line 23: node[1].name: "},
		{`":7001"`, `"7001"`, `line 25: node[1].client_address: "7001" is not an address`},
		{`":7001"`, `":70001"`, "line 25: node[1].client_address: the port of"},
		{`":7001"`, `"a b:7001"`, "line 25: node[1].client_address: the host of"},
		{`":7001"`, `":7200"`, `line 25: node[1].client_address: duplicate address "127.0.0.1:7200", also used by node[0].admin_address`},
		{`"data/milan-0"`, `"./data/tokyo-0/"`, "line 28: node[1].data_directory: duplicate directory"},
		{`data_directory = "data/milan-0"`, "", "line 22: node[1].data_directory: a value is required"},
		{name, name + "\ninsecure = 'false'", "line 3: insecure: expected true or false"},
		{name, name + "\nuser = [{name = 'app'}]", "line 3: user[0].role: "},
		{name, name + "\n[user]\nname = 'app'", "line 3: user: expected an array of tables"},
		{`":7001"`, `"0.0.0.0:7001"`, "line 25: node[1].client_address: others cannot connect"},
		{`":7001"`, `"10.0.0.1:7001"`, `line 25: node[1].client_address: listening beyond loopback on "10.0.0.1:7001" requires certificate_directory`},
		{`":7001"`, "':7001'\npeer_listen_address = '[::]:7101'", "line 26: node[1].peer_listen_address: listening beyond loopback"},
		{`":7001"`, "':7001'\npeer_listen_address = ':7101'", `line 26: node[1].peer_listen_address: ":7101" has no host`},
		{`":7001"`, "':7001'\npeer_listen_address = '127.0.0.1:7000'", "line 26: node[1].peer_listen_address: duplicate listen address"},
	} {
		_, err := parseCluster([]byte(strings.Replace(readExample(t), test.original, test.replacement, 1)), "/")
		if err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("with %q: error %v, expected %q", test.replacement, err, test.expected)
		}
	}
}

func TestParseReportsEveryErrorWithoutSecrets(t *testing.T) {
	text := strings.NewReplacer(`weight = 2`, `weight = "2"`, `":7201"`, `7201`, `site = "oregon"`, "site = 'oregon'\nport = 1").Replace(readExample(t))
	text += "\n[[user]]\nname = 'app'\nrole = 'root'\npassword = 'hunter2'\npassword_hash = 'hunter2'\n"
	_, err := parseCluster([]byte(text), "/")
	if err == nil || strings.Contains(err.Error(), "hunter2") {
		t.Fatalf("error %v, expected one without the password", err)
	}
	expected := []string{
		"line 6: site[0].weight: expected a number", "line 27: node[1].admin_address: expected a string", "line 33: node[2].port: unknown key",
		`line 41: user[0].role: "root" is not one of`, "line 42: user[0].password: unknown key", "line 43: user[0].password_hash: expected a bcrypt hash",
	}
	if !slices.EqualFunc(strings.Split(err.Error(), "\n"), expected, strings.HasPrefix) {
		t.Errorf("errors:\n%v\nexpected:\n%s", err, strings.Join(expected, "\n"))
	}
}

var exampleUser = User{Name: "app", Role: RoleReadWrite, PasswordHash: PasswordHash("$2a$10$" + strings.Repeat("a", 53))}

func TestKeyPatternsAreValidated(t *testing.T) {
	for _, test := range []struct{ role, patterns, expectedError string }{
		{"read-only", `['a\*', "{b}:*"]`, ""},
		{"read-write", `[]`, "user[0].key_patterns: the list is empty"},
		{"read-write", `["a", ""]`, "user[0].key_patterns: a pattern is empty"},
		{"read-write", `"a*"`, "key_patterns"},
		{"read-write", `["` + strings.Repeat("a", maxKeyPatternBytes+1) + `"]`, "expected at most 4096"},
		{"admin", `["a*"]`, "user[0].key_patterns: requires the role read-only or read-write"},
		{"monitor", `["a*"]`, "user[0].key_patterns: requires the role read-only or read-write"},
	} {
		table := "\n[[user]]\nname = 'app'\nrole = '" + test.role + "'\npassword_hash = '" + string(exampleUser.PasswordHash) + "'\nkey_patterns = " + test.patterns
		switch cluster, err := parseCluster([]byte(readExample(t)+table), "/"); {
		case (err == nil) != (test.expectedError == "") || err != nil && !strings.Contains(err.Error(), test.expectedError):
			t.Errorf("%s with %.40s: error %v, expected %q", test.role, test.patterns, err, test.expectedError)
		case err == nil && !slices.Equal(cluster.Users[0].KeyPatterns, []string{`a\*`, "{b}:*"}):
			t.Errorf("%s was loaded as %q", test.patterns, cluster.Users[0].KeyPatterns)
		}
	}
}

func TestListeningBeyondLoopbackRequiresTLSAndUsersOrInsecure(t *testing.T) {
	for _, test := range []struct {
		settings Cluster
		isValid  bool
	}{
		{Cluster{}, false},
		{Cluster{CertificateDirectory: "/tls"}, false},
		{Cluster{Users: []User{exampleUser}}, false},
		{Cluster{CertificateDirectory: "/tls", Users: []User{exampleUser}}, true},
		{Cluster{IsInsecure: true}, true},
	} {
		cluster := parseText(t, readExample(t))
		cluster.Nodes[2].AdminAddress = "oregon.example:7202"
		cluster.CertificateDirectory, cluster.Users, cluster.IsInsecure = test.settings.CertificateDirectory, test.settings.Users, test.settings.IsInsecure
		if err := cluster.Validate(); (err == nil) != test.isValid {
			t.Errorf("with %+v: error %v, expected valid = %t", test.settings, err, test.isValid)
		}
	}
}

func TestValidateAllowsSameLocalResourcesOnDifferentHosts(t *testing.T) {
	cluster := parseText(t, readExample(t))
	for index := range cluster.Nodes {
		node := &cluster.Nodes[index]
		node.PeerAddress = node.Name + ".example:7100"
		node.ClientAddress, node.ClientListenAddress = node.Name+".example:6379", "0.0.0.0:6379"
		node.AdminAddress, node.DataDirectory = "127.0.0.1:7200", "/var/lib/onetrip"
	}
	cluster.IsInsecure = true
	if err := cluster.Validate(); err != nil {
		t.Fatal(err)
	}
}

func TestEncodeRoundTrips(t *testing.T) {
	cluster := parseText(t, readExample(t))
	cluster.Scheme, cluster.PartitionCount, cluster.StatusInterval = "witness", 12, 500*time.Microsecond
	cluster.FaultFile, cluster.Sites[1].Weight = "/tmp/it's \"quoted\"\n.json", 0
	cluster.CertificateDirectory, cluster.Users, cluster.IsInsecure = "/tls", []User{exampleUser}, true
	cluster.Nodes[1].PeerListenAddress = "0.0.0.0:7101"
	content, err := cluster.Encode()
	if err != nil {
		t.Fatal(err)
	}
	if !strings.HasPrefix(string(content), "# ") {
		t.Errorf("the file starts without a comment:\n%s", content)
	}
	if decoded := parseText(t, string(content)); !reflect.DeepEqual(decoded, cluster) {
		t.Errorf("decoded %+v, expected %+v", decoded, cluster)
	}
}

func FuzzParseCluster(f *testing.F) {
	f.Add([]byte(readExample(f)))
	f.Fuzz(func(t *testing.T, content []byte) {
		cluster, err := parseCluster(content, "/")
		if err != nil {
			return
		}
		if _, err := cluster.Encode(); err != nil {
			t.Fatalf("a parsed cluster does not encode: %v", err)
		}
	})
}
