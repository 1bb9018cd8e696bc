# A refusal tells a tenant where another's guest runs

**Found by** the tester of clients, a model.

**How it shows.** Call `GET /v1/guests/web` at a controller, with a token for labels that web lacks. The 403 has the URL of
web's host in `Stillpoint-Host`.

**Cause.** `screen_and_serve` in `wire/server/src/admission.rs` sets `is_authorized` before it checks the labels.

**Fix.** Such a token gets the header only once its labels have been checked.

**Test.** `a_refusal_does_not_lead_a_tenant_to_the_host_of_anothers_guest`.

**Cost.** Such a token gets no `Stillpoint-Host` header with a refusal that comes before that check.
