// Package docs_test verifies the references in the module's Markdown files.
package docs_test

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
)

var (
	module = os.DirFS("../..")

	codeBlockPattern   = regexp.MustCompile("(?s)```.*?```")
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	linkPattern        = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	punctuationPattern = regexp.MustCompile(`[^\pL\pN_ -]`)
)

// readPages returns the text of each Markdown file that matches one of patterns, by path and without its code blocks.
func readPages(t *testing.T, files fs.FS, patterns ...string) map[string]string {
	t.Helper()
	pages := map[string]string{}
	for _, pattern := range patterns {
		names, err := fs.Glob(files, pattern)
		if err != nil || len(names) == 0 {
			t.Fatalf("pattern %q matches %d files, error %v", pattern, len(names), err)
		}
		for _, name := range names {
			data, err := fs.ReadFile(files, name)
			if err != nil {
				t.Fatal(err)
			}
			pages[name] = codeBlockPattern.ReplaceAllString(string(data), "")
		}
	}
	return pages
}

// listAnchors returns the anchors that GitHub derives from the headings of text.
func listAnchors(text string) (anchors []string) {
	repeatCounts := map[string]int{}
	for _, match := range headingPattern.FindAllStringSubmatch(text, -1) {
		title := strings.ToLower(linkPattern.ReplaceAllString(match[1], ""))
		anchor := strings.ReplaceAll(strings.TrimSpace(punctuationPattern.ReplaceAllString(title, "")), " ", "-")
		if repeatCounts[anchor]++; repeatCounts[anchor] > 1 {
			anchor = fmt.Sprintf("%s-%d", anchor, repeatCounts[anchor]-1)
		}
		anchors = append(anchors, anchor)
	}
	return anchors
}

// listBrokenLinks returns each relative link of pages whose file or anchor does not exist, as "page: link", sorted.
func listBrokenLinks(files fs.FS, pages map[string]string) (brokenLinks []string) {
	for name, text := range pages {
		for _, match := range linkPattern.FindAllStringSubmatch(text, -1) {
			link := match[1]
			if strings.Contains(link, "://") {
				continue
			}
			relativePath, anchor, hasAnchor := strings.Cut(link, "#")
			target := name
			if relativePath != "" {
				target = path.Join(path.Dir(name), relativePath)
			}
			if _, err := fs.Stat(files, target); err != nil || hasAnchor && !slices.Contains(listAnchors(pages[target]), anchor) {
				brokenLinks = append(brokenLinks, name+": "+link)
			}
		}
	}
	slices.Sort(brokenLinks)
	return brokenLinks
}

func TestEveryRelativeLinkResolves(t *testing.T) {
	pages := readPages(t, module, "*.md", "docs/*.md", "docs/*/*.md", "journal/*.md", "journal/*/*.md")
	for _, link := range listBrokenLinks(module, pages) {
		t.Errorf("the file or anchor does not exist: %s", link)
	}
}

func TestMissingFilesAndAnchorsAreReported(t *testing.T) {
	files := fstest.MapFS{
		"a.md":     {Data: []byte("# 0.4.0\n[x](#040) [x](sub/b.md#its-title-1) [x](sub/b.md#comment) [x](c.md)")},
		"sub/b.md": {Data: []byte("# It's `title`\n## Its title\n```\n# comment\n```\n[x](../a.md) [x](#040)")},
	}
	expected := []string{"a.md: c.md", "a.md: sub/b.md#comment", "sub/b.md: #040"}
	if actual := listBrokenLinks(files, readPages(t, files, "*.md", "sub/*.md")); !slices.Equal(actual, expected) {
		t.Errorf("broken links are %q, expected %q", actual, expected)
	}
}

func TestEveryJournalEntryIsIndexed(t *testing.T) {
	pages := readPages(t, module, "journal/*.md", "journal/*/*.md")
	for name := range pages {
		index := path.Join(path.Dir(name), "README.md")
		if name != index && !strings.Contains(pages[index], "]("+path.Base(name)+")") {
			t.Errorf("%s has no link to %s", index, name)
		}
	}
}
