package knownissue

import (
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestDocsNameExactlyTheExpectedFailureTests(t *testing.T) {
	root := os.DirFS("../../..")
	findNames := func(path string, pattern *regexp.Regexp) (names []string) {
		data, err := fs.ReadFile(root, path)
		if err != nil {
			t.Fatal(err)
		}
		for _, match := range pattern.FindAllSubmatch(data, -1) {
			names = append(names, string(match[1]))
		}
		return names
	}
	var defined []string
	definition := regexp.MustCompile(`\nfunc (TestKnownIssue\w+)`)
	err := fs.WalkDir(root, ".", func(path string, _ fs.DirEntry, err error) error {
		if strings.HasSuffix(path, "_test.go") {
			defined = append(defined, findNames(path, definition)...)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	listed := findNames("README.md", regexp.MustCompile("`(TestKnownIssue\\w+)`"))
	for _, name := range slices.Concat(defined, listed) {
		if isDefined, isListed := slices.Contains(defined, name), slices.Contains(listed, name); isDefined != isListed {
			t.Errorf("%s: defined is %v, but listed in README.md is %v", name, isDefined, isListed)
		}
	}
}
