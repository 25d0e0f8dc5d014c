package report

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"keystead.example/keystead/lab/checker"
	"keystead.example/keystead/lab/workload"
)

// chart is a drawing in SVG user units, ready for the page's template.
type chart struct {
	Title                    string
	Width, Height            float64
	Left, Right, Top, Bottom float64 // of the plot
	XTicks, YTicks           []tick
	Lines                    []line
	Boxes                    []box
}

type tick struct {
	At    float64
	Label string
}

type line struct{ Name, Class, Path string }

type box struct {
	X, Y, Width, Height float64
	Class, Hint         string
}

func newChart(title string, width, height, left float64) chart {
	return chart{Title: title, Width: width, Height: height, Left: left, Right: width - 22, Top: 8, Bottom: height - 24}
}

// scale maps [low, high] to [from, to].
func scale(low, high, from, to float64) func(float64) float64 {
	return func(v float64) float64 {
		return math.Round(10*(from+(min(max(v, low), high)-low)/(high-low)*(to-from))) / 10
	}
}

// linearAxis runs from 0 to high, with ticks at round numbers.
func linearAxis(high, from, to float64, ticks int, unit string) (func(float64) float64, []tick) {
	high = max(high, float64(ticks))
	step := math.Pow(10, math.Floor(math.Log10(high/float64(ticks))))
	for _, factor := range []float64{2, 2.5, 2} {
		if high/step > float64(ticks) {
			step *= factor
		}
	}
	at := scale(0, high, from, to)
	var list []tick
	for v := 0.0; v <= high; v += step {
		list = append(list, tick{at(v), count(int(v)) + unit})
	}
	return at, list
}

// millisAxis is logarithmic, and spans whole powers of ten.
func millisAxis(low, high, from, to float64) (func(float64) float64, []tick) {
	const floor = 0.1
	first := math.Floor(math.Log10(max(low, floor)))
	last := max(first+1, math.Ceil(math.Log10(max(high, floor))))
	at := scale(first, last, from, to)
	var list []tick
	for power := first; power <= last; power++ {
		list = append(list, tick{at(power), millis(math.Pow(10, power))})
	}
	return func(ms float64) float64 { return at(math.Log10(max(ms, floor))) }, list
}

// pen draws a path that can be lifted where there is no data.
type pen struct {
	strings.Builder
	down bool
}

func (p *pen) to(x, y float64) {
	if !p.down {
		fmt.Fprintf(p, "M%g %g", x, y) // so that a lone point shows as a dot
	}
	fmt.Fprintf(p, "L%g %g", x, y)
	p.down = true
}

// curveChart plots latency against percentile, with each further nine given equal room.
func curveChart(l checker.Latency) chart {
	c := newChart("", 340, 190, 52)
	nines := max(1, math.Log10(float64(l.N)))
	x := scale(0, nines, c.Left, c.Right)
	for n, label := range []string{"min", "p90", "p99", "p99.9", "p99.99"} {
		if float64(n) <= nines {
			c.XTicks = append(c.XTicks, tick{x(float64(n)), label})
		}
	}
	low := l.P50
	for _, p := range l.Curve {
		low = min(low, p.MS)
	}
	y, ticks := millisAxis(low, l.Max, c.Bottom, c.Top)
	var curve pen
	for _, p := range l.Curve {
		curve.to(x(-math.Log10(max(1-p.Share, 1/float64(l.N)))), y(p.MS))
	}
	c.YTicks, c.Lines = ticks, []line{{Class: "a", Path: curve.String()}}
	return c
}

// timelineCharts share one time axis: faults and lies, latency, and connections.
func (r *Report) timelineCharts() []chart {
	end := r.DurationS + workload.Settle.Seconds()
	frame := func(title string, height float64) (chart, func(float64) float64) {
		c := newChart(title, 1080, height, 190)
		x, ticks := linearAxis(end, c.Left, c.Right, 12, " s")
		c.XTicks = ticks
		c.Boxes = []box{{x(r.DurationS), c.Top, c.Right - x(r.DurationS), c.Bottom - c.Top, "settle", "settling: no edits, faults or lies"}}
		return c, x
	}
	var charts []chart
	if lanes := r.lanes(); len(lanes) > 0 {
		c, x := frame("Faults and lies", 32+laneHeight*float64(len(lanes)))
		c.drawLanes(lanes, x)
		charts = append(charts, c)
	}
	latency, x := frame("Edit to peer, by when the edit was due", 220)
	latency.drawLatency(r.Timeline, x)
	connections, x := frame("Devices and connections", 190)
	connections.drawConnections(r.Timeline, x)
	return append(charts, latency, connections)
}

const laneHeight = 18

// lane is one kind of fault or lie.
type lane struct {
	name, class string
	spans       []laneSpan
}

type laneSpan struct {
	from, until float64
	count       int
}

func (r *Report) lanes() (lanes []lane) {
	add := func(name, class string, s laneSpan) {
		i := slices.IndexFunc(lanes, func(l lane) bool { return l.name == name })
		if i < 0 {
			i, lanes = len(lanes), append(lanes, lane{name: name, class: class})
		}
		spans := lanes[i].spans
		if j := slices.IndexFunc(spans, func(o laneSpan) bool { return o.from == s.from && o.until == s.until }); j >= 0 {
			spans[j].count += s.count
		} else {
			lanes[i].spans = append(lanes[i].spans, s)
		}
	}
	for _, f := range r.Faults {
		add(f.Target+": "+f.Kind, "fault", laneSpan{f.FromS, f.UntilS, f.Count})
	}
	for _, l := range r.Liars {
		add(l.Role+": "+l.Behaviour, "lie", laneSpan{l.FromS, l.UntilS, 1})
	}
	return lanes
}

func (c *chart) drawLanes(lanes []lane, x func(float64) float64) {
	for i, l := range lanes {
		top := c.Top + laneHeight*float64(i)
		c.YTicks = append(c.YTicks, tick{top + laneHeight/2, l.name})
		for _, s := range l.spans {
			hint := fmt.Sprintf("%s × %d, from %.1f s to %.1f s", l.name, s.count, s.from, s.until)
			c.Boxes = append(c.Boxes, box{x(s.from), top + 3, max(3, x(s.until)-x(s.from)), laneHeight - 6, l.class, hint})
		}
	}
}

func (c *chart) drawLatency(timeline []checker.Moment, x func(float64) float64) {
	low, high := math.Inf(1), 0.0
	for _, m := range timeline {
		if m.Deliveries > 0 {
			low, high = min(low, m.P50), max(high, m.Max)
		}
	}
	y, ticks := millisAxis(min(low, high), high, c.Bottom, c.Top)
	var pens [3]pen
	for _, m := range timeline {
		for i, ms := range [...]float64{m.Max, m.P99, m.P50} {
			if m.Deliveries > 0 {
				pens[i].to(x(m.AtS), y(ms))
			} else {
				pens[i].down = false
			}
		}
	}
	c.YTicks = ticks
	c.Lines = []line{{"max", "c", pens[0].String()}, {"p99", "b", pens[1].String()}, {"p50", "a", pens[2].String()}}
}

func (c *chart) drawConnections(timeline []checker.Moment, x func(float64) float64) {
	high := 0
	for _, m := range timeline {
		high = max(high, m.Online, m.RelayConnections, m.MailboxConnections)
	}
	y, ticks := linearAxis(1.05*float64(high), c.Bottom, c.Top, 5, "")
	var pens [3]pen
	for _, m := range timeline {
		for i, n := range [...]int{m.Online, m.RelayConnections, m.MailboxConnections} {
			pens[i].to(x(m.AtS), y(float64(n)))
		}
	}
	c.YTicks = ticks
	c.Lines = []line{{"devices online", "c", pens[0].String()}, {"relay connections", "a", pens[1].String()}, {"mailbox connections", "b", pens[2].String()}}
}
