version: "2"

run:
  tests: true
  timeout: 10m

linters:
  default: standard # errcheck, govet, ineffassign, staticcheck, unused
  enable:
    - asasalint
    - bidichk
    - bodyclose
    - copyloopvar
    - depguard
    - durationcheck
    - errorlint
    - forbidigo
    - gocheckcompilerdirectives
    - gocritic
    - gosec
    - intrange
    - makezero
    - misspell
    - nilnesserr
    - nolintlint
    - reassign
    - unconvert
    - usestdlibvars
    - wastedassign
  settings:
    depguard:
      rules:
        product:
          files: ["!$test", "!**/lab/**", "!**/test/**", "!**/cmd/keystead-lab/**", "!**/replicatest/*.go"]
          deny:
            - pkg: keystead.example/keystead/lab
              desc: lying servers and the simulator must not ship in the product
            - pkg: math/rand$
              desc: use crypto/rand, or math/rand/v2 for jitter
        # Imports point down only. docs/develop/architecture.md shows the layers.
        proto-folder:
          files: ["!$test", "**/internal/proto/**"]
          deny:
            - pkg: keystead.example/keystead/internal/vault
            - pkg: keystead.example/keystead/internal/sync
            - pkg: keystead.example/keystead/internal/host
            - pkg: keystead.example/keystead/internal/device
            - pkg: keystead.example/keystead/internal/server
            - pkg: keystead.example/keystead/internal/app
        vault-folder:
          files: ["!$test", "**/internal/vault/**"]
          deny:
            - pkg: keystead.example/keystead/internal/sync
            - pkg: keystead.example/keystead/internal/host
            - pkg: keystead.example/keystead/internal/device
            - pkg: keystead.example/keystead/internal/server
            - pkg: keystead.example/keystead/internal/app
        sync-folder:
          files: ["!$test", "**/internal/sync/**"]
          deny:
            - pkg: keystead.example/keystead/internal/host
            - pkg: keystead.example/keystead/internal/device
            - pkg: keystead.example/keystead/internal/server
            - pkg: keystead.example/keystead/internal/app
        host-folder:
          files: ["!$test", "**/internal/host/**"]
          deny:
            - pkg: keystead.example/keystead/internal/device
            - pkg: keystead.example/keystead/internal/server
            - pkg: keystead.example/keystead/internal/app
        device-folder:
          files: ["!$test", "**/internal/device/**"]
          deny:
            - pkg: keystead.example/keystead/internal/server
            - pkg: keystead.example/keystead/internal/app
        server-folder:
          files: ["!$test", "**/internal/server/**"]
          deny:
            - pkg: keystead.example/keystead/internal/device
            - pkg: keystead.example/keystead/internal/app
        safety:
          files:
            - "!$test"
            - "**/internal/vault/**"
            - "!**/replicatest/*.go"
            - "!**/internal/vault/site/*.go" # It parses addresses.
            - "**/internal/proto/{format,crypt}/*.go"
          list-mode: lax
          allow:
            - keystead.example/keystead/internal/vault
            - keystead.example/keystead/internal/proto/crypt
            - keystead.example/keystead/internal/proto/format
            - keystead.example/keystead/internal/labhook
            - keystead.example/keystead/internal/names
            - keystead.example/keystead/internal/parallel
            - keystead.example/keystead/internal/proto/serverlist
            - keystead.example/keystead/internal/proto/signature
            - keystead.example/keystead/internal/proto/wire
          deny:
            - pkg: keystead.example/keystead
              desc: the promises must not rest on scheduling, a disk or a network
            - pkg: net
              desc: the promises must not rest on a network
            - pkg: os
              desc: the promises must not rest on a disk
        exchange:
          files: ["!$test", "**/internal/sync/{exchange,routes}/*.go"]
          deny:
            - pkg: keystead.example/keystead/internal/sync/schedule
              desc: what is sent, and where, must not depend on timers
            - pkg: keystead.example/keystead/internal/sync/core
              desc: imports point down only
        schedule-tables:
          files: ["!$test", "**/internal/sync/schedule/{tuning,clock,link}/*.go"]
          deny:
            - pkg: keystead.example/keystead/internal/vault
              desc: waits and links know nothing of peers, or of what the device holds
        schedule-transfers:
          files: ["!$test", "**/internal/sync/schedule/*/*.go"]
          deny:
            - pkg: keystead.example/keystead/internal/sync/schedule/fetch
              desc: only the scheduler drives a transfer
            - pkg: keystead.example/keystead/internal/sync/schedule/upload
              desc: only the scheduler drives a transfer
        machine:
          files: ["!$test", "**/internal/host/**"]
          deny:
            - pkg: keystead.example/keystead/internal/sync/core
              desc: disks and connections know nothing of the sync logic
            - pkg: keystead.example/keystead/internal/vault/replica
              desc: disks and connections know nothing of the sync logic
    forbidigo:
      analyze-types: true
      forbid:
        - pattern: ^time\.(Now|Since|Until|Sleep|After|AfterFunc|NewTimer|NewTicker|Tick)$
          msg: what is accepted, stored and signed has no clock or timer of its own
        - pattern: ^wire\.Path$
          msg: what is accepted, stored and signed must not depend on a path
    errcheck:
      exclude-functions:
        - fmt.Fprint
        - fmt.Fprintf
        - fmt.Fprintln
    errorlint:
      errorf: false # %v on purpose keeps an inner error out of the API
    gocritic:
      disabled-checks: [ifElseChain]
    gosec:
      excludes:
        - G101 # takes field names such as "password" for credentials
        - G104 # errcheck does this
        - G115 # flags every integer conversion
        - G117 # a vault has fields named "password"
        - G204 # running the owner's editor or command is a feature
        - G304 # so is opening the owner's files
        - G404 # jitter and simulations want seeded randomness
        - G602 # reports indexes that are in range
        - G702 # the taint rules count the owner's arguments as hostile
        - G703
        - G704
        - G705
        - G706
    nolintlint:
      require-explanation: true
      require-specific: true
  exclusions:
    rules:
      # Only a Close that ends a write can lose data, and those are checked.
      - linters: [errcheck]
        source: '^\s*defer .*\.Close\(\)'
      - linters: [forbidigo]
        path-except: ^internal/(vault|proto/format)/
      - linters: [forbidigo]
        path: _test\.go$
      # Test fixtures use loose file modes and weak parameters on purpose.
      - linters: [gosec]
        path: (_test\.go$|/(records|replica)test/)

formatters:
  enable: [gofmt, goimports]
  settings:
    goimports:
      local-prefixes: [keystead.example/keystead]

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
