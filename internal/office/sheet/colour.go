package sheet

import (
	"slices"
	"strconv"
	"strings"
)

// Colour identifies the colour of a fill or a font. Zero is a white fill, and a black or dark grey font.
type Colour uint32

// Colours is the appearance of a cell without its conditional formats.
type Colours struct{ Fill, Font Colour }

// The high byte of a Colour says how the workbook defines it.
const (
	rgbColour Colour = (iota + 1) << 24
	themeColour
	indexedColour
	patternColour
	// runColour is the font of a cell in which some characters have a colour of their own.
	runColour

	rgbMask = 0xffffff
)

// parseColour reads a colour element of a font or a fill (ECMA-376 part 1, 18.8.19).
func parseColour(attributes []byte, isFont bool) Colour {
	const maxDarkTint, whiteTheme, blackTheme = 0.3, 0, 1
	rgb, rgbError := strconv.ParseUint(getAttributeText(attributes, "rgb"), 16, 32)
	theme, themeError := strconv.ParseUint(getAttributeText(attributes, "theme"), 10, 8)
	index, indexError := strconv.ParseUint(getAttributeText(attributes, "indexed"), 10, 8)
	tint, _ := strconv.ParseFloat(getAttributeText(attributes, "tint"), 64) // The default is 0.
	switch {
	case themeError == nil:
		if isFont && theme == blackTheme && tint <= maxDarkTint || !isFont && theme == whiteTheme && tint >= 0 {
			return 0
		}
		return themeColour | Colour(theme)<<8 | Colour(uint8(int(100*tint)))
	case rgbError == nil:
		return convertRGB(rgb, isFont)
	case indexError == nil:
		return getPaletteColour(index, isFont)
	}
	return 0
}

// repeatedColourCount is the number of colours with which the indexed palette starts twice.
const repeatedColourCount = 8

func getPaletteColour(index uint64, isFont bool) Colour {
	const paletteSize, red = 64, 0xff0000 // The system's colours follow the palette.
	if index >= paletteSize {
		return 0
	}
	if index >= 2*repeatedColourCount || index%repeatedColourCount > 2 {
		return indexedColour | Colour(index)
	}
	return convertRGB([]uint64{0, rgbMask, red}[index%repeatedColourCount], isFont)
}

// formatColourNames are the number format directives that equal [Color1] to [Color8].
var formatColourNames = strings.Fields("[black] [white] [red] [green] [blue] [yellow] [magenta] [cyan]")

// findFormatColour returns the font colour that the tokens of one section of a number format select, or 0.
func findFormatColour(section []string) Colour {
	for _, token := range section {
		token = strings.ToLower(token)
		if index := slices.Index(formatColourNames, token); index >= 0 {
			return getPaletteColour(uint64(repeatedColourCount+index), true)
		}
		if suffix, isNumbered := strings.CutPrefix(token, "[color"); isNumbered {
			number, _ := strconv.ParseUint(strings.Trim(suffix, " ]"), 10, 8) // 0 is no colour.
			if number > 0 {
				return getPaletteColour(repeatedColourCount+number-1, true)
			}
		}
	}
	return 0
}

func convertRGB(rgb uint64, isFont bool) Colour {
	const maxDarkChannel = 0x50
	if isFont && max(uint8(rgb>>16), uint8(rgb>>8), uint8(rgb)) <= maxDarkChannel || !isFont && rgb&rgbMask == rgbMask {
		return 0
	}
	return rgbColour | Colour(rgb&rgbMask)
}

// colourTable collects the colours of each cell style.
type colourTable struct {
	fonts, fills []Colour  // by ID
	styles       []Colours // by style index
	isSolid      bool      // in the current fill
}

// startElement takes an element inside section of the style part. Fonts and fills precede the styles.
func (t *colourTable) startElement(section, name string, attributes []byte) {
	switch section + "/" + name {
	case "fonts/font":
		t.fonts = append(t.fonts, 0)
	case "fonts/color":
		setLast(t.fonts, parseColour(attributes, true))
	case "fills/fill":
		t.fills, t.isSolid = append(t.fills, 0), false
	case "fills/patternFill":
		pattern := getAttributeText(attributes, "patternType")
		if t.isSolid = pattern == "solid"; !t.isSolid && pattern != "" && pattern != "none" {
			setLast(t.fills, patternColour)
		}
	case "fills/gradientFill":
		setLast(t.fills, patternColour)
	case "fills/fgColor":
		if colour := parseColour(attributes, false); t.isSolid || colour != 0 && getOrZero(t.fills, len(t.fills)-1) == patternColour {
			setLast(t.fills, colour)
		}
	case "cellXfs/xf":
		fillID, _ := strconv.Atoi(getAttributeText(attributes, "fillId")) // The default is the first.
		fontID, _ := strconv.Atoi(getAttributeText(attributes, "fontId"))
		t.styles = append(t.styles, Colours{Fill: getOrZero(t.fills, fillID), Font: getOrZero(t.fonts, fontID)})
	}
}

func setLast(colours []Colour, colour Colour) {
	if len(colours) > 0 {
		colours[len(colours)-1] = colour
	}
}

func getOrZero[T any](values []T, index int) (value T) {
	if index < 0 || index >= len(values) {
		return value
	}
	return values[index]
}
