package sheet

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

const (
	maxStyleCount = 1 << 17 // twice Excel's limit

	dateProblem       = "a date or time"
	percentageProblem = "a percentage"
)

// numberFormat is what a cell's format says about its number.
type numberFormat struct {
	problem string // dateProblem, percentageProblem or empty
	label   string // see Cell.Label
}

// styleTable collects the number format and the font of each cell style.
type styleTable struct {
	customFormats map[int]numberFormat
	formatIDs     []int  // by style index
	fontIDs       []int  // by style index
	struckFonts   []bool // by font ID
	section       string
}

func (t *styleTable) startElement(name, attributes []byte) error {
	id, _ := strconv.Atoi(string(getAttribute(attributes, "numFmtId"))) // The default is General.
	switch name := string(name); {
	case name == "numFmts" || name == "fonts" || name == "cellXfs":
		t.section = name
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
	if max(len(t.formatIDs), len(t.customFormats), len(t.struckFonts)) > maxStyleCount {
		return fmt.Errorf("more than %d cell styles", maxStyleCount)
	}
	return nil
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
	formatToken      = regexp.MustCompile(`(?s)"[^"]*"|\[[^\]]*\]|[\\_*].|(?i:general|standard|e[+-]|s+[.,]0+)|.`)
	timeDirective    = regexp.MustCompile(`(?i)^\[(h+|m+|s+|\$-(f800|f400|x-sysdate|x-systime).*)\]$`)
	currencyInFormat = regexp.MustCompile(`^\[\$([^\]-]+)`)
)

// dateLetters are the date and time placeholders in lower case, with those that localised programs write.
const dateLetters = "dmyhsegbjtaдмгчวดป"

// parseNumberFormat reads a format code. Letter case has no meaning in it.
func parseNumberFormat(code string) (format numberFormat) {
	var hasDateLetter, hasDigit bool
	for token := range strings.SplitSeq(formatToken.ReplaceAllString(code, "$0\x00")+";", "\x00") {
		lower := strings.ToLower(token)
		switch {
		case token == ";":
			// Letters beside digit placeholders are an unquoted label, as in 0.00 USD.
			if hasDateLetter && !hasDigit {
				return numberFormat{problem: dateProblem}
			}
			hasDateLetter, hasDigit, format.label = false, false, format.label+" "
		case token == "", token[0] == '_', token[0] == '*', lower == "e+", lower == "e-":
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
		case token == "0", token == "#", token == "?", lower == "general", lower == "standard":
			hasDigit, format.label = true, format.label+" "
		default:
			hasDateLetter, format.label = hasDateLetter || strings.Contains(dateLetters, lower), format.label+token
		}
	}
	format.label = strings.Trim(format.label, " ,.@()-")
	return format
}
