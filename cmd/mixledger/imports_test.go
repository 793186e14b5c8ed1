package main

import (
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

func TestProductionCodeImportsNothingFromLab(t *testing.T) {
	checkImporters(t, "/internal/lab/", regexp.MustCompile(`_test\.go$|^(internal/lab|test)/|^cmd/mixledger/(bench|audit|localnet)\w*\.go$`))
}

// The console would add SQLite to a phone's library.
func TestOnlyCommandsImportTheConsole(t *testing.T) {
	checkImporters(t, "/internal/office/console", regexp.MustCompile(`^(internal/office/console|internal/lab/localnet|cmd)/`))
}

// checkImporters reports each file that imports a path which contains part, unless its name matches exempt.
func checkImporters(t *testing.T, part string, exempt *regexp.Regexp) {
	const root = "../../"
	checkedCount := 0
	err := filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		name := strings.TrimPrefix(filepath.ToSlash(path), root)
		if err != nil || filepath.Ext(name) != ".go" || exempt.MatchString(name) {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.ImportsOnly)
		if err != nil {
			return err
		}
		checkedCount++
		for _, imported := range file.Imports {
			if strings.Contains(imported.Path.Value, part) {
				t.Errorf("%s imports %s", name, imported.Path.Value)
			}
		}
		return nil
	})
	if err != nil || checkedCount < 100 {
		t.Fatalf("checked %d files; error %v", checkedCount, err)
	}
}
