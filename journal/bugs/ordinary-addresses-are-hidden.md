# Ordinary addresses were hidden as tokens

State: fixed

**Found by** a model tester, who was trying an earlier fix.

**How it showed.** `show --json` had no `url` for `/ServiceLogin`, and `search grafana` missed `/grafana-prod-2/`. No release had this.

**Cause.** One capital or digit made a run of 12 characters a token.

**Fix.** Capitalised words, and numbers of one or two digits between hyphens, count as plain words.

**Cost.** A token under 20 letters that happens to read as such words shows. Other ordinary names, such as `oauth2-callback`, are still hidden.

**Since then** the guess has gone, with its test: [only the host is shown](a-short-token-in-a-path-is-shown.md).
