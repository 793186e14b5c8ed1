// Package locale holds the wallet's message catalogues. Each language is one TOML file that maps keys to messages, in
// which {0}, {1} and so on stand for arguments. No message depends on the plural of a count.
package locale

import (
	"embed"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/text/language"
)

// Unicode's first strong isolate and pop directional isolate.
const isolateStart, isolateEnd = "\u2068", "\u2069"

//go:embed *.toml
var files embed.FS

// Catalogue is the messages of one language.
type Catalogue struct {
	Tag           string            `toml:"-"`
	Name          string            `toml:"name"` // in the language itself
	IsRightToLeft bool              `toml:"right_to_left"`
	Messages      map[string]string `toml:"messages"`
}

var (
	// English is the source of the other catalogues, and the language of the commands.
	English = loadCatalogue("en")
	// Catalogues lists every language, with the default first.
	Catalogues = []*Catalogue{English, loadCatalogue("ar"), loadCatalogue("fr")}
)

func loadCatalogue(tag string) *Catalogue {
	catalogue := &Catalogue{Tag: tag}
	data, err := files.ReadFile(tag + ".toml")
	if err == nil {
		err = toml.Unmarshal(data, catalogue)
	}
	if err != nil {
		panic(fmt.Sprintf("embedded catalogue %s: %v", tag, err))
	}
	return catalogue
}

// getMatcher returns the matcher whose indexes are those of Catalogues.
var getMatcher = sync.OnceValue(func() language.Matcher {
	var tags []language.Tag
	for _, catalogue := range Catalogues {
		tags = append(tags, language.Make(catalogue.Tag))
	}
	return language.NewMatcher(tags)
})

// Select returns the best catalogue for the first of preferences that has a match. Each is a language tag or the value
// of an Accept-Language header.
func Select(preferences ...string) *Catalogue {
	_, index := language.MatchStrings(getMatcher(), preferences...)
	return Catalogues[index]
}

// Has reports whether there is a message with key.
func (c *Catalogue) Has(key string) bool { return c.Messages[key] != "" }

// Format returns the message with key, or else key itself.
func (c *Catalogue) Format(key string, arguments ...any) string {
	if !c.Has(key) {
		return key
	}
	if len(arguments) == 0 {
		return c.Messages[key]
	}
	var pairs []string
	for index, argument := range arguments {
		pairs = append(pairs, "{"+strconv.Itoa(index)+"}", c.Isolate(fmt.Sprint(argument)))
	}
	return strings.NewReplacer(pairs...).Replace(c.Messages[key])
}

// Isolate keeps the text around a value from reordering its digits, sign and unit.
func (c *Catalogue) Isolate(value string) string {
	if !c.IsRightToLeft {
		return value
	}
	return isolateStart + value + isolateEnd
}

// GroupDigits separates the thousands in the digits that start number with no-break spaces. Amounts have one
// notation in every language, because a buyer and a seller compare screens, and a space is nobody's decimal separator.
func GroupDigits(number string) string {
	digitCount := len(number) - len(strings.TrimLeft(number, "0123456789"))
	characters := []rune(number)
	for index := digitCount - 3; index > 0; index -= 3 {
		characters = slices.Insert(characters, index, '\u00a0')
	}
	return string(characters)
}
