package overview

import (
	"cmp"
	"context"
	"embed"
	"fmt"
	"html/template"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"
)

const securityPolicy = "default-src 'none'; style-src 'self'; script-src 'self'; connect-src 'self'; img-src data:; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'"

// maxListedVersions keeps the row readable if every member names another version.
const maxListedVersions = 6

var (
	//go:embed page.html static/page.css static/page.js
	files embed.FS

	page = template.Must(template.New("page.html").
		Funcs(template.FuncMap{"formatDuration": formatDuration, "formatPhones": formatPhones}).ParseFS(files, "page.html"))
)

// AddRoutes serves the page at /network and its metrics at /network/metrics. With hasButtons the page approves
// proposals by POST /proposals/{number}/approve.
func AddRoutes(routes *http.ServeMux, getView func(context.Context) (*View, error), hasButtons bool) {
	addViewRoute := func(pattern string, write func(http.ResponseWriter, *http.Request, *View)) {
		routes.HandleFunc(pattern, func(response http.ResponseWriter, request *http.Request) {
			view, err := getView(request.Context())
			if err != nil {
				http.Error(response, err.Error(), http.StatusServiceUnavailable)
				return
			}
			response.Header().Set("Cache-Control", "no-store")
			write(response, request, view)
		})
	}
	addViewRoute("GET /network", func(response http.ResponseWriter, _ *http.Request, view *View) {
		response.Header().Set("Content-Security-Policy", securityPolicy)
		response.Header().Set("Content-Type", "text/html; charset=utf-8")
		_ = page.Execute(response, map[string]any{"View": view, "HasButtons": hasButtons}) // It fails only if the caller has disconnected.
	})
	addViewRoute("GET /network/metrics", writeMetrics)
	routes.Handle("GET /network/static/", http.StripPrefix("/network", http.FileServerFS(files)))
}

// ListRows returns the observer's rows, and then those that follow from the summaries.
func (v *View) ListRows() []Row {
	var currentCount int
	countByVersion := make(map[string]int)
	for _, member := range v.MemberViews {
		if member.IsCurrent {
			currentCount++
			countByVersion[member.Summary.Version]++
		}
	}
	versions := slices.SortedFunc(maps.Keys(countByVersion), func(a, b string) int {
		return cmp.Or(cmp.Compare(countByVersion[b], countByVersion[a]), cmp.Compare(a, b))
	})
	for index, version := range versions {
		versions[index] = fmt.Sprintf("%s on %d", version, countByVersion[version])
	}
	if len(versions) > maxListedVersions {
		versions = append(versions[:maxListedVersions], fmt.Sprintf("%d others", len(versions)-maxListedVersions))
	}
	summaries := fmt.Sprintf("%d of %d members have a current one; stake %d of %d says that it is ready",
		currentCount, len(v.MemberViews), v.ReadyStake, v.TotalStake)
	return slices.Concat(v.Rows, []Row{
		{"Summaries", summaries, 3*v.ReadyStake <= 2*v.TotalStake},
		{"Versions", cmp.Or(strings.Join(versions, ", "), "unknown"), false},
	})
}

func formatDuration(duration time.Duration) string {
	const day = 24 * time.Hour
	switch {
	case duration >= 2*day:
		return fmt.Sprintf("%d days", duration/day)
	case duration >= 2*time.Hour:
		return fmt.Sprintf("%d h", duration/time.Hour)
	case duration >= 2*time.Minute:
		return fmt.Sprintf("%d min", duration/time.Minute)
	}
	return fmt.Sprintf("%d s", duration/time.Second)
}

func formatPhones(summary *Summary) string {
	switch {
	case !summary.HasPhoneEstimate:
		return ""
	case summary.PhoneEstimate == 0:
		return fmt.Sprint("under ", minPhoneEstimate)
	}
	return fmt.Sprint("about ", summary.PhoneEstimate)
}
