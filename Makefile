# Everything here needs only Go, except the .deb, which needs dpkg-deb.
export CGO_ENABLED := 0

PLATFORMS := linux-amd64 linux-arm64 linux-arm darwin-amd64 darwin-arm64 windows-amd64 windows-arm64

os = $(word 1,$(subst -, ,$*))
arch = $(word 2,$(subst -, ,$*))

.PHONY: cross

# Compiles the library for each mobile system; linking an app needs its SDK.
cross:
	GOOS=android GOARCH=arm64 go build .
	GOOS=ios GOARCH=arm64 go build .
