// Package imports_test asserts the direction of the imports between the module's packages.
package imports_test

import (
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"testing"
)

const modulePrefix = "github.com/bilvana/mixledger/"

// importGraph maps the directory of each package to those of its imports in the module, under any build tag.
type importGraph map[string][]string

func readImportGraph(t *testing.T) importGraph {
	t.Helper()
	graph, module := importGraph{}, os.DirFS("../..")
	addFile := func(name string, _ fs.DirEntry, err error) error {
		if err != nil || path.Ext(name) != ".go" || strings.HasSuffix(name, "_test.go") || strings.Contains(name, "/testdata/") {
			return err
		}
		source, err := fs.ReadFile(module, name)
		if err != nil {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), name, source, parser.ImportsOnly)
		if err != nil {
			return err
		}
		for _, spec := range file.Imports {
			if imported, isInModule := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`), modulePrefix); isInModule {
				graph[path.Dir(name)] = append(graph[path.Dir(name)], imported)
			}
		}
		return nil
	}
	for _, root := range []string{"client", "cmd", "internal", "mobile"} {
		if err := fs.WalkDir(module, root, addFile); err != nil {
			t.Fatal(err)
		}
	}
	return graph
}

// findChain returns a chain of imports from source to a package within targets, or nil.
func (g importGraph) findChain(source string, targets []string, isVisited map[string]bool) []string {
	if isWithin(source, targets) {
		return []string{source}
	}
	if isVisited[source] {
		return nil
	}
	isVisited[source] = true
	for _, imported := range g[source] {
		if chain := g.findChain(imported, targets, isVisited); chain != nil {
			return append([]string{source}, chain...)
		}
	}
	return nil
}

func isWithin(directory string, roots []string) bool {
	return slices.ContainsFunc(roots, func(root string) bool { return strings.HasPrefix(directory+"/", root+"/") })
}

func TestImportsPointOneWay(t *testing.T) {
	graph := readImportGraph(t)
	for _, rule := range []struct{ sources, exceptions, forbidden []string }{
		{sources: []string{"client"}, forbidden: []string{"internal/office", "internal/wallet", "internal/node", "internal/consensus"}},
		// The wallet reads list files with internal/office/payout, which needs nothing else of the office.
		{
			sources:   []string{"mobile", "cmd/phonewallet", "internal/wallet"},
			forbidden: []string{"internal/office/api", "internal/node", "internal/consensus"},
		},
		{
			sources:   []string{"internal/base", "internal/chain", "internal/crypto", "internal/ledger", "internal/storage", "internal/transport", "internal/mixnet", "internal/consensus"},
			forbidden: []string{"client", "internal/office", "internal/wallet", "internal/node"},
		},
		// Only the command mixledger, which also runs benchmarks, imports the laboratory.
		{sources: []string{"client", "cmd", "internal", "mobile"}, exceptions: []string{"internal/lab", "cmd/mixledger"}, forbidden: []string{"internal/lab"}},
	} {
		sourceCount := 0
		for source := range graph {
			if !isWithin(source, rule.sources) || isWithin(source, rule.exceptions) {
				continue
			}
			sourceCount++
			if chain := graph.findChain(source, rule.forbidden, map[string]bool{}); chain != nil {
				t.Errorf("forbidden dependency: %s", strings.Join(chain, " imports "))
			}
		}
		if sourceCount == 0 {
			t.Errorf("no package is within %v", rule.sources)
		}
	}
}
