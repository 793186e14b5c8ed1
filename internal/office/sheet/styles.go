package sheet

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
)

const (
	maxStyleCount = 1 << 17 // twice Excel's limit

	dateProblem       = "a date or time"
	percentageProblem = "a percentage"
)

// numberFormat is what a cell's format says about its number.
type numberFormat struct {
	problem         string // dateProblem, percentageProblem or empty
	label           string // see Cell.Label
	numberColour    Colour // of every positive number
	textColour      Colour
	integerTemplate string // see parseIntegerTemplate
}

// styleTable collects the number format, the font and the fill of each cell style.
type styleTable struct {
	customFormats       map[int]numberFormat
	formatIDs           []int  // by style index
	fontIDs             []int  // by style index
	struckFonts         []bool // by font ID
	struckDifferentials []bool // by the ID of a conditional format's style
	colours             colourTable
	section             string
}

func (t *styleTable) startElement(name, attributes []byte) error {
	id, _ := strconv.Atoi(string(getAttribute(attributes, "numFmtId"))) // The default is General.
	t.colours.startElement(t.section, string(name), attributes)
	switch name := string(name); {
	case name == "numFmts" || name == "fonts" || name == "fills" || name == "cellXfs" || name == "dxfs":
		t.section = name
	case name == "dxf" && t.section == "dxfs":
		t.struckDifferentials = append(t.struckDifferentials, false)
	case name == "strike" && t.section == "dxfs" && len(t.struckDifferentials) > 0:
		t.struckDifferentials[len(t.struckDifferentials)-1] = isTextEffect(name, attributes)
	case name == "font" && t.section == "fonts":
		t.struckFonts = append(t.struckFonts, false)
	case name == "strike" && t.section == "fonts" && len(t.struckFonts) > 0:
		t.struckFonts[len(t.struckFonts)-1] = isTextEffect(name, attributes)
	case name == "numFmt" && t.section == "numFmts":
		if t.customFormats == nil {
			t.customFormats = make(map[int]numberFormat)
		}
		t.customFormats[id] = parseNumberFormat(getAttributeText(attributes, "formatCode"))
	case name == "xf" && t.section == "cellXfs":
		fontID, _ := strconv.Atoi(string(getAttribute(attributes, "fontId"))) // The default is the first font.
		t.formatIDs, t.fontIDs = append(t.formatIDs, id), append(t.fontIDs, fontID)
	}
	if max(len(t.formatIDs), len(t.customFormats), len(t.struckFonts), len(t.struckDifferentials), len(t.colours.fills)) > maxStyleCount {
		return fmt.Errorf("more than %d cell styles", maxStyleCount)
	}
	return nil
}

// textEffects summarises the fonts of one cell's characters.
type textEffects struct{ hasAny, isStruck, isColoured bool }

func (e *textEffects) addElement(name string, attributes []byte) {
	if isTextEffect(name, attributes) {
		e.hasAny, e.isStruck = true, e.isStruck || name == "strike"
	}
	e.isColoured = e.isColoured || name == "color" && parseColour(attributes, true) != 0
}

// applyTo adds the effects to cell.
func (e textEffects) applyTo(cell Cell) Cell {
	cell.HasTextEffect, cell.IsStruck = cell.HasTextEffect || e.hasAny, cell.IsStruck || e.isStruck
	if e.isColoured {
		cell.Colours.Font = runColour
	}
	return cell
}

// isTextEffect reports whether an element of a font makes its characters struck through, superscript or subscript.
func isTextEffect(name string, attributes []byte) bool {
	switch name {
	case "strike":
		value := getAttribute(attributes, "val")
		return value == nil || isTrue(value)
	case "vertAlign":
		return string(getAttribute(attributes, "val")) != "baseline"
	}
	return false
}

func (t *styleTable) endElement(name, _ []byte) error {
	if string(name) == t.section {
		t.section = ""
	}
	return nil
}

func (t *styleTable) isStruck(styleIndex int) bool {
	if styleIndex < 0 || styleIndex >= len(t.fontIDs) {
		return false
	}
	fontID := t.fontIDs[styleIndex]
	return fontID >= 0 && fontID < len(t.struckFonts) && t.struckFonts[fontID]
}

func (t *styleTable) getFormat(styleIndex int) numberFormat {
	if styleIndex < 0 || styleIndex >= len(t.formatIDs) {
		return numberFormat{}
	}
	id := t.formatIDs[styleIndex]
	format, isCustom := t.customFormats[id]
	switch { // ECMA-376 part 1, 18.8.30 lists the built-in formats, with the East Asian and Thai ones.
	case isCustom:
	case id >= 14 && id <= 22, id >= 27 && id <= 36, id >= 45 && id <= 47, id >= 50 && id <= 58, id >= 71 && id <= 81:
		format.problem = dateProblem
	case id == 9, id == 10, id == 67, id == 68:
		format.problem = percentageProblem
	}
	return format
}

var (
	formatToken        = regexp.MustCompile(`(?s)"[^"]*"|\[[^\]]*\]|[\\_*].|(?i:general|standard|e[+-]|s+[.,]0+)|.`)
	timeDirective      = regexp.MustCompile(`(?i)^\[(h+|m+|s+|\$-(f800|f400|x-sysdate|x-systime).*)\]$`)
	conditionDirective = regexp.MustCompile(`^\[[<>=]`)
	currencyInFormat   = regexp.MustCompile(`^\[\$([^\]-]+)`)
)

// dateLetters are the date and time placeholders in lower case, with those that localised programs write.
const dateLetters = "dmyhsegbjtaдмгчวดป"

func isDigitPlaceholder(token string) bool { return token == "0" || token == "#" || token == "?" }

// parseNumberFormat reads a format code. Letter case has no meaning in it.
func parseNumberFormat(code string) (format numberFormat) {
	var hasDateLetter, hasDigit bool
	tokens := append(formatToken.FindAllString(code, -1), ";")
	format.textColour = findFormatColour(findTextSection(tokens))
	// Without a condition, the first section formats every positive number.
	if !slices.ContainsFunc(tokens, conditionDirective.MatchString) {
		end := slices.Index(tokens, ";")
		tokens, format.integerTemplate = tokens[:end+1], parseIntegerTemplate(tokens[:end])
		format.numberColour = findFormatColour(tokens)
	}
	for index, token := range tokens {
		lower := strings.ToLower(token)
		switch {
		case token == ";":
			// Letters beside digit placeholders are an unquoted label, as in 0.00 USD.
			if hasDateLetter && !hasDigit {
				return numberFormat{problem: dateProblem}
			}
			hasDateLetter, hasDigit, format.label = false, false, format.label+" "
		case token[0] == '_', token[0] == '*', lower == "e+", lower == "e-":
		case timeDirective.MatchString(token), lower[0] == 's' && lower[len(lower)-1] == '0':
			return numberFormat{problem: dateProblem}
		case token[0] == '[':
			if match := currencyInFormat.FindStringSubmatch(token); match != nil {
				format.label += " " + match[1] + " "
			}
		case token[0] == '"' || token[0] == '\\':
			format.label += strings.Trim(token, `"\`)
		case token == "%":
			return numberFormat{problem: percentageProblem}
		case token == "," && index > 0 && isDigitPlaceholder(tokens[index-1]) && !isDigitPlaceholder(tokens[index+1]):
			format.label += " thousands " // The cell shows its number divided by 1,000.
		case isDigitPlaceholder(token), lower == "general", lower == "standard":
			hasDigit, format.label = true, format.label+" "
		default:
			hasDateLetter, format.label = hasDateLetter || strings.Contains(dateLetters, lower), format.label+token
		}
	}
	format.label = joinLabelWords(format.label)
	return format
}

// findTextSection returns the section that formats text: the one with "@", or the fourth. tokens ends with ";".
func findTextSection(tokens []string) []string {
	const textSectionIndex = 3
	for index := 0; len(tokens) > 0; index++ {
		end := slices.Index(tokens, ";")
		if index == textSectionIndex || slices.Contains(tokens[:end], "@") {
			return tokens[:end]
		}
		tokens = tokens[end+1:]
	}
	return nil
}

// joinLabelWords returns each word of literals once, although every section of a format repeats it.
func joinLabelWords(literals string) string {
	isPunctuation := func(character rune) bool { return !unicode.In(character, unicode.L, unicode.M, unicode.Sc) }
	var words []string
	for word := range strings.FieldsSeq(literals) {
		if word = strings.TrimFunc(word, isPunctuation); word != "" && !slices.Contains(words, word) {
			words = append(words, word)
		}
	}
	return strings.Join(words, " ")
}
