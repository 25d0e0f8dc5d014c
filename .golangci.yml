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
          files: ["!$test", "!**/lab/**", "!**/cmd/keystead-lab/**"]
          deny:
            - pkg: keystead.example/keystead/lab
              desc: lying servers and the simulator must not ship in the product
            - pkg: math/rand$
              desc: use crypto/rand, or math/rand/v2 for jitter
        # Imports point down only. docs/architecture.md shows the layers.
        safety:
          files:
            - "!$test"
            - "**/internal/{replica,agreement,legacy,history,membership,records,format,crypt,kv}/*.go"
          list-mode: lax
          allow:
            - keystead.example/keystead/internal/agreement
            - keystead.example/keystead/internal/crypt
            - keystead.example/keystead/internal/format
            - keystead.example/keystead/internal/history
            - keystead.example/keystead/internal/kv
            - keystead.example/keystead/internal/labhook
            - keystead.example/keystead/internal/legacy
            - keystead.example/keystead/internal/membership
            - keystead.example/keystead/internal/names
            - keystead.example/keystead/internal/parallel
            - keystead.example/keystead/internal/records
            - keystead.example/keystead/internal/serverlist
            - keystead.example/keystead/internal/signature
            - keystead.example/keystead/internal/site
            - keystead.example/keystead/internal/wire
          deny:
            - pkg: keystead.example/keystead
              desc: the promises must not rest on scheduling, a disk or a network
            - pkg: net
              desc: the promises must not rest on a network
            - pkg: os
              desc: the promises must not rest on a disk
        exchange:
          files: ["!$test", "**/internal/{exchange,routes}/*.go"]
          deny:
            - pkg: keystead.example/keystead/internal/schedule
              desc: what is sent, and where, must not depend on timers
            - pkg: keystead.example/keystead/internal/core
              desc: imports point down only
        machine:
          files: ["!$test", "**/internal/{store,paths,transport,direct}/*.go"]
          deny:
            - pkg: keystead.example/keystead/internal/core
              desc: disks and connections know nothing of the sync logic
            - pkg: keystead.example/keystead/internal/replica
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
        path-except: ^internal/(replica|agreement|legacy|history|membership|records|format|kv)/
      - linters: [forbidigo]
        path: _test\.go$
      # Test fixtures use loose file modes and weak parameters on purpose.
      - linters: [gosec]
        path: _test\.go$

formatters:
  enable: [gofmt, goimports]
  settings:
    goimports:
      local-prefixes: [keystead.example/keystead]

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
