package audit

import (
	_ "embed" // for the page
	"fmt"
	"html/template"
	"math"
	"strings"

	"github.com/bilvana/mixledger/internal/lab/audit/posterior"
)

//go:embed page.html
var pageText string

var page = template.Must(template.New("page").Parse(pageText))

// The size of a plot's data area in page.html.
const plotWidth, plotHeight = 360, 220

var (
	lineColors = [...]string{"#000000", "#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9"}
	lineDashes = [...]string{"none", "6 3"}
)

type series struct {
	name   string
	points []posterior.Point
}

type plot struct {
	Title          string
	XTicks, YTicks []tick
	Lines          []line
}

type tick struct {
	Position int
	Label    string
}

type line struct{ Name, Color, Dash, Points string }

// drawPlots returns the anonymity set and the top-1 success against the number of transactions.
func drawPlots(phoneCount int, lines []series) []plot {
	lastCount := lines[0].points[len(lines[0].points)-1].Transactions
	scaleX := func(count int) float64 {
		return plotWidth * math.Log(float64(count)) / math.Log(float64(max(lastCount, 2)))
	}
	scaleSet := func(size float64) float64 {
		return plotHeight * (1 - math.Log(size)/math.Log(float64(max(phoneCount, 2))))
	}
	sets, successes := plot{Title: "Phones left"}, plot{Title: "First guess right"}
	for count := 1; count <= lastCount; count *= 10 {
		sets.XTicks = append(sets.XTicks, tick{int(scaleX(count)), fmt.Sprint(count)})
	}
	successes.XTicks = sets.XTicks
	for size := 1; size < phoneCount/2; size *= 10 {
		sets.YTicks = append(sets.YTicks, tick{int(scaleSet(float64(size))), fmt.Sprint(size)})
	}
	sets.YTicks = append(sets.YTicks, tick{0, fmt.Sprint(phoneCount)})
	for percent := 0; percent <= 100; percent += 25 {
		successes.YTicks = append(successes.YTicks, tick{plotHeight * (100 - percent) / 100, fmt.Sprint(percent, "%")})
	}
	for index, s := range lines {
		var setPoints, successPoints strings.Builder
		for _, point := range s.points {
			fmt.Fprintf(&setPoints, "%.1f,%.1f ", scaleX(point.Transactions), scaleSet(point.SetSize))
			fmt.Fprintf(&successPoints, "%.1f,%.1f ", scaleX(point.Transactions), plotHeight*(1-point.TopOne))
		}
		color, dash := lineColors[index%len(lineColors)], lineDashes[index/len(lineColors)%len(lineDashes)]
		sets.Lines = append(sets.Lines, line{s.name, color, dash, setPoints.String()})
		successes.Lines = append(successes.Lines, line{s.name, color, dash, successPoints.String()})
	}
	return []plot{sets, successes}
}
