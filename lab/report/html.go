package report

import (
	_ "embed"
	"encoding/json"
	"fmt"
	"html/template"
	"io"
	"math"
	"strconv"

	"keystead.example/keystead/lab/checker"
)

//go:embed page.html
var pageText string

var page = template.Must(template.New("page").Funcs(template.FuncMap{
	"millis": millis, "size": Size, "count": count, "keys": checker.Keys,
	"promise": func(key string) string { return promises[key] },
	"percent": func(share float64) string { return fmt.Sprintf("%.1f%%", 100*share) },
}).Parse(pageText))

var promises = map[string]string{
	checker.Synced:       "An edit shown as synced is on another device's disk; a saved edit survives a crash.",
	checker.Authentic:    "Nothing forged or altered is applied, and each such delivery is logged.",
	checker.Monotonic:    "No frontier moves backward.",
	checker.ForkFlagged:  "Both devices flag a divergence in their first exchange.",
	checker.NoFalseAlarm: "Nobody honest is accused, and nobody claims to be current without fresh word.",
	checker.Converged:    "Devices with a delivering path agree within 30 s, and all agree in the end.",
	checker.NoLoss:       "Each edit is current, replaced by one that saw it, or recoverable.",
	checker.NoCrash:      "No process exits unscripted or runs out of memory or descriptors.",
}

// HTML writes a page that needs no script and no other file.
func (r *Report) HTML(w io.Writer) error {
	workload, err := json.MarshalIndent(r.Workload, "", "  ")
	if err != nil {
		return err
	}
	type distribution struct {
		measure
		Chart chart
	}
	var distributions []distribution
	for _, m := range r.measures() {
		distributions = append(distributions, distribution{m, curveChart(m.Latency)})
	}
	return page.Execute(w, struct {
		*Report
		Distributions []distribution
		Charts        []chart
		Source        string
	}{r, distributions, r.timelineCharts(), string(workload)})
}

// threeDigits rounds to three significant digits, and writes no exponent.
func threeDigits(v float64) string {
	v, _ = strconv.ParseFloat(strconv.FormatFloat(v, 'g', 3, 64), 64) // it parses what it formats
	return strconv.FormatFloat(v, 'f', -1, 64)
}

func millis(ms float64) string {
	if ms >= 1000 {
		return threeDigits(ms/1000) + " s"
	}
	return threeDigits(ms) + " ms"
}

// Size writes a number of bytes for people.
func Size(bytes int) string {
	units := []string{"B", "KiB", "MiB", "GiB", "TiB"}
	i := min(len(units)-1, int(math.Log2(float64(max(bytes, 1)))/10))
	return threeDigits(math.Ldexp(float64(bytes), -10*i)) + " " + units[i]
}

func count(n int) string {
	if n < 1000 {
		return strconv.Itoa(n)
	}
	return fmt.Sprintf("%s,%03d", count(n/1000), n%1000)
}
