package ranks

import (
	"bytes"
	"compress/gzip"
	"crypto/sha512"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"reflect"

	"keystead.example/keystead/internal/proto/format"
)

// This file writes editions of the proposed shape, to weigh them. Hashes stand in for signatures.

type object = map[string]any

type spelling func([]byte) any

func inHex(b []byte) any { return hex.EncodeToString(b) }

func entryOf(s Server, spell spelling) object {
	noise := sha512.Sum512(s.Key[:])
	where := sha512.Sum512(noise[:])
	addrs := []string{fmt.Sprintf("%d.%d.%d.%d:443", where[0], where[1], where[2], where[3])}
	if where[4]%2 == 0 {
		addrs = append(addrs, fmt.Sprintf("[2001:%x:%x::1]:443", where[5:7], where[7:9]))
	}
	if where[9]%3 == 0 {
		addrs = append(addrs, fmt.Sprintf("wss://%x.example.org/", where[10:14]))
	}
	e := object{"key": spell(s.Key[:]), "addrs": addrs, "can": []string{"datagrams", "editions", "gateway"}, "relay": s.Weight}
	if s.Vouched {
		e["operator"], e["vouch"] = fmt.Sprint("operator-", s.Operator), spell(noise[:])
	} else {
		e["network"] = fmt.Sprintf("%d.%d", where[0], where[1])
	}
	return e
}

// editionOf returns an edition, or with held its difference from that one.
func editionOf(pool, held []Server, spell spelling) object {
	noise := func(n, length int) any { sum := sha512.Sum512([]byte{byte(n)}); return spell(sum[:length]) }
	had := map[[32]byte]object{}
	for _, s := range held {
		had[s.Key] = entryOf(s, spell)
	}
	var entries []object
	var kept []byte
	for _, s := range pool {
		if e := entryOf(s, spell); reflect.DeepEqual(e, had[s.Key]) {
			kept = append(kept, s.Key[:4]...)
		} else {
			e["changed"] = 1799000000000 - 600000*(144*s.age+int(s.Key[31])%144)
			entries = append(entries, e)
		}
	}
	edition := object{"version": 3, "serial": 1799000000000, "publisher": noise(0, 32), "signature": noise(1, 64), "servers": entries}
	if held != nil {
		edition["kept"] = spell(kept)
		return edition
	}
	operators := object{}
	for n := range 20 {
		operators[fmt.Sprint("operator-", n+1)] = object{"key": noise(10+n, 32)}
	}
	edition["charter"] = object{"number": 1, "keeper": noise(2, 32), "signature": noise(3, 64), "urls": []string{"https://pool.example.org/servers.json"}, "operators": operators}
	return edition
}

func asJSON(v any) []byte {
	data, err := json.Marshal(v)
	if err != nil {
		panic(err)
	}
	return data
}

func packedKB(data []byte) float64 {
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	_, _ = w.Write(data) // A buffer takes everything.
	_ = w.Close()
	return float64(packed.Len()) / 1000
}

func printSizes() {
	for _, n := range []int{340, 2000} {
		p := NewPool(Shape{Relay, n * 6 / 10, 20, n * 4 / 10}, 0)
		for range 30 {
			p.Day(Churn{Ramp: true})
		}
		text, binary := asJSON(editionOf(p.Servers, nil, inHex)), format.Encode(editionOf(p.Servers, nil, func(b []byte) any { return b }))
		fmt.Printf("%d servers, kB | JSON %d, packed %.0f | CBOR %d, packed %.0f\n", n, len(text)/1000, packedKB(text), len(binary)/1000, packedKB(binary))
		held := p.Servers
		fmt.Printf("  one server gone: %.1f\n", packedKB(asJSON(editionOf(held[1:], held, inHex))))
		for _, c := range []Churn{{Ramp: true}, {}} {
			held = p.Servers
			for day := 1; day <= 30; day++ {
				if p.Day(c); day == 1 || day == 7 || day == 30 {
					fmt.Printf("  %+v, %d days: %.1f\n", c, day, packedKB(asJSON(editionOf(p.Servers, held, inHex))))
				}
			}
		}
	}
}
