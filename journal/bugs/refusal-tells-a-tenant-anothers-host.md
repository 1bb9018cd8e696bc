# A refusal tells a tenant where another's guest runs

**Found by** the tester of clients, a model.

**How it shows.** Call `GET /v1/guests/web` at a controller, with a token for labels that web lacks. The 403 has the URL of
web's host in `Stillpoint-Host`.

**Cause.** `screen_and_serve` in `wire/server/src/admission.rs` sets `is_authorized` before it checks the labels.

Open.
