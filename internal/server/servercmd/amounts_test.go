package servercmd

import "testing"

func TestRatesAndSizesTakeUnits(t *testing.T) {
	const refused = 0
	for text, want := range map[string][2]int64{
		"1":           {1 << 20, 1 << 20},
		"1073741824":  {1 << 50, 1 << 50},
		"0.25":        {256 << 10, refused},
		"500k":        {500_000, refused},
		"64KiB/s":     {64 << 10, refused},
		"1.5 GB":      {1_500_000_000, 1_500_000_000},
		"2GiB":        {2 << 30, 2 << 30},
		"4Mbit":       {500_000, refused},
		"100Mbps":     {12_500_000, refused},
		"200GB/month": {74_671, refused},
		"864GB/day":   {10_000_000, refused},
		"8Mb":         {}, "0": {}, "-1": {}, "1e9": {}, "NaN": {}, "": {}, "1.2.3": {}, "5B": {}, "1073741825": {}, "1GB/year": {},
	} {
		var got [2]int64
		rateErr, sizeErr := byteRate(&got[0]).Set(text), size(&got[1]).Set(text)
		if got != want || (rateErr != nil) != (want[0] == refused) || (sizeErr != nil) != (want[1] == refused) {
			t.Errorf("%q as a rate and a size: %v (%v, %v), want %v", text, got, rateErr, sizeErr, want)
		}
	}
}

func FuzzRate(f *testing.F) {
	f.Add("1.5GiB/day")
	f.Fuzz(func(t *testing.T, text string) {
		var first, second int64
		if byteRate(&first).Set(text) != nil {
			return
		}
		if err := byteRate(&second).Set(byteRate(&first).String()); err != nil || first != second {
			t.Errorf("%q is %d, and then %d: %v", text, first, second, err)
		}
	})
}
