package browser

import "testing"

func TestARecordsRulesAreObeyed(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.put("admin", set{"url": "https://a.example/admin/", "url match": "prefix", "password": "one"})
	r.put("proxy", set{"url": "https://b.example", "fill rule": "http-auth-only", "password": "two"})
	r.put("shy", set{"url": "https://c.example", "fill rule": "on-request", "password": "three"})
	x := r.approved()
	x.want(x.lookUp("https://a.example/~stranger/"), 15)
	x.want(x.lookUp("https://b.example/"), 15)
	x.want(x.ask("get-logins", fields{"url": "https://b.example/", "httpAuth": "true", "keys": []fields{{"key": x.key}}}), 0)
	x.wantList(x.logins("https://c.example/"), ":", ":three")

	// An update must not save the password anew for the whole host, though the extension names only that.
	x.save(x.logins("https://a.example/admin/in")[0].UUID, "https://a.example", "", "new")
	x.wantList(x.logins("https://a.example/admin/in"), ":new")
	x.want(x.lookUp("https://a.example/~stranger/"), 15)
}
