package clusterfile

import (
	"path/filepath"
	"reflect"
	"strings"
	"testing"
)

const example = `{"sites": ["tokyo"], "nodes": [{"name": "tokyo-0", "site": "tokyo",` + "\r\n" +
	`"client_address": "127.0.0.1:7000", "admin_address": "127.0.0.1:7200", "data_dir": "/data"}]}`

func TestSaveAndLoadRoundTrip(t *testing.T) {
	expected := &File{Sites: []string{"tokyo"}, Nodes: []Node{{"tokyo-0", "tokyo", "127.0.0.1:7000", "127.0.0.1:7200", "/data", ""}}}
	parsed, err := parseFile([]byte("\uFEFF" + example))
	if err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(t.TempDir(), Name)
	if err := Save(path, parsed); err != nil {
		t.Fatal(err)
	}
	if loaded, err := Load(path); err != nil || !reflect.DeepEqual(loaded, expected) {
		t.Fatalf("Load returned %+v, %v; expected %+v", loaded, err, expected)
	}
}

func TestParseRejectsInvalidFiles(t *testing.T) {
	for _, test := range []struct{ original, replacement, expected string }{
		{`["tokyo"]`, `[]`, `"sites" is missing`},
		{`["tokyo"]`, `["milan"]`, `site "tokyo" of node "tokyo-0"`},
		{`["tokyo"]`, `["tokyo", "tokyo"]`, "duplicate site"},
		{`["tokyo"]`, `["tokyo", "milan"]`, `site "milan" has no nodes`},
		{`127.0.0.1:7000`, `7000`, "client_address"},
		{`]}`, ``, "unexpected end"},
	} {
		_, err := parseFile([]byte(strings.Replace(example, test.original, test.replacement, 1)))
		if err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("with %q: error %v, expected %q", test.replacement, err, test.expected)
		}
	}
}
