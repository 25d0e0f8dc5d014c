package servercmd

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"

	"github.com/spf13/pflag"
)

const mebibyte = 1 << 20

// countFlag is a whole number above zero.
type countFlag struct {
	value       *int
	least, most int
}

func count(v *int) pflag.Value { return atLeast(v, 1) }

func atLeast(v *int, least int) pflag.Value { return countFlag{v, least, 1 << 30} }

// dayOfMonth takes those that every month has.
func dayOfMonth(v *int) pflag.Value { return countFlag{v, 1, 28} }

func (c countFlag) String() string { return strconv.Itoa(*c.value) }
func (c countFlag) Type() string   { return "N" }

func (c countFlag) Set(text string) error {
	n, err := strconv.Atoi(text)
	if err != nil || n < c.least || n > c.most {
		return fmt.Errorf("want a whole number from %d to %d", c.least, c.most)
	}
	*c.value = n
	return nil
}

// bytesFlag is a size, or a rate in bytes a second. A number without a unit is in MiB.
type bytesFlag[T int | int64] struct {
	value       *T
	least, most T
	isRate      bool
}

func size(v *int64) pflag.Value { return bytesFlag[int64]{v, mebibyte, 1 << 50, false} }

// byteRate stops at 10 kB a second, which is about one request to a mailbox in that time.
func byteRate(v *int64) pflag.Value { return bytesFlag[int64]{v, 10_000, 1 << 50, true} }

func (b bytesFlag[T]) String() string { return formatBytes(int64(*b.value)) }

func (b bytesFlag[T]) Type() string {
	if b.isRate {
		return "RATE"
	}
	return "SIZE"
}

func (b bytesFlag[T]) Set(text string) error {
	n, timed, ok := parseBytes(text)
	switch {
	case !ok && b.isRate:
		return errors.New("want a rate such as 500kB, 2MiB, 8Mbit or 200GB/month")
	case !ok || timed && !b.isRate:
		return errors.New("want a size such as 500MB or 2GiB")
	case n < float64(b.least) || n > float64(b.most):
		each := map[bool]string{true: " a second"}[b.isRate]
		return fmt.Errorf("want from %s to %s%s", formatBytes(int64(b.least)), formatBytes(int64(b.most)), each)
	}
	*b.value = T(n)
	return nil
}

// A lone b is no unit here, since people write it for both bits and bytes.
var amountPattern = regexp.MustCompile(`^\+?([0-9.]+) *(?i:([kmgt])(i)?)?(B|(?i:bits?)|bps)?(?:/(s|day|month))?$`)

// secondsIn takes the longest month, so that a rate never adds up to more than was given.
var secondsIn = map[string]float64{"": 1, "s": 1, "day": 86400, "month": 31 * 86400}

// parseBytes returns bytes or, if the text names a time, bytes a second.
func parseBytes(text string) (n float64, timed, ok bool) {
	m := amountPattern.FindStringSubmatch(text)
	if m == nil {
		return 0, false, false
	}
	n, err := strconv.ParseFloat(m[1], 64)
	prefix, base, unit, period := strings.ToLower(m[2]), 1000.0, m[4], m[5]
	if m[3] != "" {
		base = 1024
	}
	if prefix != "" {
		n *= math.Pow(base, float64(1+strings.Index("kmgt", prefix)))
	} else if unit == "" {
		n *= mebibyte
	}
	if unit != "" && unit != "B" {
		n /= 8
	}
	return n / secondsIn[period], period != "" || unit == "bps", err == nil
}

func formatBytes(n int64) string {
	for _, u := range []struct {
		name string
		size int64
	}{{"TiB", 1 << 40}, {"GiB", 1 << 30}, {"MiB", mebibyte}, {"kB", 1000}, {"B", 1}} {
		if n != 0 && n%u.size == 0 {
			return fmt.Sprint(n/u.size, u.name)
		}
	}
	return "0"
}
