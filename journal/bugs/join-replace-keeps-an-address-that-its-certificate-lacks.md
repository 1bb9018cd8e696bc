# `join --replace` keeps an address that the new certificate lacks

**Found by** the tester of the operator's tools, a model.

**How it shows.** Invite a host again with another `--address`, run `join --replace` on it, and restart its daemon. `--check` calls the settings sound, the host is `up`,
and nothing warns. But clients refuse its own API, with "certificate not valid for name", so it serves no commands without a controller.

**Cause.** `replace` in `cli/stillpoint/src/setup/hosts.rs` leaves the settings alone, and nothing compares `advertise` with the certificate. Nodes do not check a peer's
address, so only clients notice.

**Fix.** It refuses, before it redeems the invitation, unless that names the address in `advertise`.

**Test.** `no_host_joins_with_an_invitation_that_it_could_not_work_under` in `testing/system/setup/joining.rs`.

The tester of clients got there by editing `host.toml` alone. `--check` now refuses that, as
`a_check_refuses_an_address_that_the_certificate_lacks` shows. The daemon still starts, so that no upgrade shuts out such a host.

**Cost.** `join --replace` and `--check` each have a new refusal.
