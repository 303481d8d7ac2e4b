package architecture

import (
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/yuin/goldmark"
	"github.com/yuin/goldmark/ast"
	"github.com/yuin/goldmark/extension"
	"github.com/yuin/goldmark/text"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

var (
	htmlLinkPattern = regexp.MustCompile(`<(?:a|img)\b[^>]*\b(?:href|src)="([^"]*)"`)
	// anchorPunctuationPattern matches the characters of a heading that GitHub omits from its anchor.
	anchorPunctuationPattern = regexp.MustCompile(`[^\pL\pN _-]`)
)

// listDescendants returns node and its descendants in document order.
func listDescendants(node ast.Node) []ast.Node {
	nodes := []ast.Node{node}
	for child := node.FirstChild(); child != nil; child = child.NextSibling() {
		nodes = append(nodes, listDescendants(child)...)
	}
	return nodes
}

// formatAnchor returns GitHub's anchor for heading, with a numeric suffix if earlierAnchors contains it.
func formatAnchor(heading *ast.Heading, source []byte, earlierAnchors []string) string {
	var title strings.Builder
	for _, node := range listDescendants(heading) {
		if textNode, isText := node.(*ast.Text); isText {
			title.Write(textNode.Value(source))
		}
	}
	base := strings.ReplaceAll(anchorPunctuationPattern.ReplaceAllString(strings.ToLower(title.String()), ""), " ", "-")
	anchor := base
	for suffix := 1; slices.Contains(earlierAnchors, anchor); suffix++ {
		anchor = fmt.Sprint(base, "-", suffix)
	}
	return anchor
}

// parsePage returns the link and image destinations, and the heading anchors, of the Markdown file at pagePath.
func parsePage(t *testing.T, files fs.FS, pagePath string) (destinations, anchors []string) {
	source, err := fs.ReadFile(files, pagePath)
	testutil.RequireNoError(t, err)
	document := goldmark.New(goldmark.WithExtensions(extension.Table)).Parser().Parse(text.NewReader(source))
	for _, node := range listDescendants(document) {
		switch node := node.(type) {
		case *ast.Link:
			destinations = append(destinations, string(node.Destination))
		case *ast.Image:
			destinations = append(destinations, string(node.Destination))
		case *ast.Heading:
			anchors = append(anchors, formatAnchor(node, source, anchors))
		}
	}
	for _, match := range htmlLinkPattern.FindAllSubmatch(source, -1) {
		destinations = append(destinations, string(match[1]))
	}
	return destinations, anchors
}

// findBrokenLinks returns the relative destinations in the page at pagePath whose file or anchor does not exist.
func findBrokenLinks(t *testing.T, files fs.FS, pagePath string) []string {
	destinations, _ := parsePage(t, files, pagePath)
	return slices.DeleteFunc(destinations, func(destination string) bool {
		link, err := url.Parse(destination)
		testutil.RequireNoError(t, err)
		if link.IsAbs() {
			return true
		}
		targetPath := pagePath
		if link.Path != "" {
			targetPath = path.Join(path.Dir(pagePath), link.Path)
		}
		if _, err := fs.Stat(files, targetPath); err != nil || link.Fragment == "" {
			return err == nil
		}
		_, anchors := parsePage(t, files, targetPath)
		return slices.Contains(anchors, link.Fragment)
	})
}

func TestRelativeLinksResolve(t *testing.T) {
	files := os.DirFS(repositoryRoot)
	pagePaths := []string{"README.md", "CHANGELOG.md"}
	testutil.RequireNoError(t, fs.WalkDir(files, "docs", func(filePath string, _ fs.DirEntry, err error) error {
		if path.Ext(filePath) == ".md" {
			pagePaths = append(pagePaths, filePath)
		}
		return err
	}))
	for _, pagePath := range pagePaths {
		for _, destination := range findBrokenLinks(t, files, pagePath) {
			t.Errorf("%s links to %s, which does not exist", pagePath, destination)
		}
	}
}

func TestFindBrokenLinksReportsMissingFilesAndAnchors(t *testing.T) {
	files := fstest.MapFS{
		"README.md": {Data: []byte("# 1. Run `onetrip_exec`, safe-to-stop\n## Limits\n## Limits\n```sh\n# Comment\n```\n")},
		"docs/page.md": {Data: []byte("# Title\n" +
			"[valid](#title) [valid](../README.md#1-run-onetrip_exec-safe-to-stop) [valid](../README.md#limits-1)\n" +
			"[valid](../docs) [absolute](https://example.com/missing) `[code](code.md)`\n" +
			"[broken](README.md) [broken](#limits) [broken](../README.md#comment) ![broken](missing.svg)\n\n" +
			"| Column |\n| --- |\n| [broken](../README.md#limits-2) |\n\n" +
			`<img src="missing.png">`)},
	}
	expected := []string{"README.md", "#limits", "../README.md#comment", "missing.svg", "../README.md#limits-2", "missing.png"}
	if broken := findBrokenLinks(t, files, "docs/page.md"); !slices.Equal(broken, expected) {
		t.Errorf("findBrokenLinks returned %q; expected %q", broken, expected)
	}
}
