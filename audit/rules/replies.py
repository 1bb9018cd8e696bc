"""Rules for single replies, and for repeats."""

from audit.history import History, has_hold
from audit.record import Call, Json
from audit.rules.tally import Tally

GUEST = "id name host pid state executing epoch holds suspended_at steps reboots"
MIGRATION = (
    "id guest from to phase outcome reason activated sent_bytes remaining_bytes rounds "
    "blackout_ms source_checksum destination_checksum"
)
DRAIN = "id state hosts blockers"
HOST = "name state cordoned memory_bytes used_bytes reserved_bytes"
KEYS = {
    **dict.fromkeys(("create", "look"), GUEST),
    **dict.fromkeys(("migrate", "migration", "cancel"), MIGRATION),
    **dict.fromkeys(("drain", "drain_status", "cancel_drain"), DRAIN),
    **dict.fromkeys(("cordon", "uncordon"), HOST),
    **dict.fromkeys(("renew", "suspend", "reboot"), "epoch"),
    "checksum": "running memory",
    "pause": "epoch guest_id request_id",
    "resume": "state holds_left",
    "wake": "state",
    "snapshot": "id epoch checksum",
    "hosts": "hosts",
}
KEYS_IN_LISTS = {
    ("look", "holds"): "epoch holder kind request_id age_s",
    ("hosts", "hosts"): HOST,
    ("drain_status", "hosts"): "name guests_left safe_to_reboot",
    ("drain_status", "blockers"): "guest reason",
}
LEDGER_COMMANDS = ("create", "restore", "migrate", "drain")


def has_keys(reply: Json, keys: str) -> bool:
    return all(key in reply for key in keys.split())


def have_their_shape(history: History, tally: Tally) -> None:
    for call in history.calls:
        if call.ok:
            whole = has_keys(call.reply, KEYS.get(call.verb, "")) and all(
                has_keys(item, keys)
                for (verb, name), keys in KEYS_IN_LISTS.items()
                if verb == call.verb
                for item in call.reply[name]
            )
            tally.check(whole, "a key is missing", call)
        elif call.status:
            problem = call.status >= 400 and call.content_type == "application/problem+json"
            explained = call.code and call.reply.get("detail") and "retryable" in call.reply
            tally.check(problem and explained, "a refusal is malformed", call)


def state_is_derived(history: History, tally: Tally) -> None:
    for looks in history.looks.values():
        for look in looks:
            asleep = look.reply["suspended_at"] is not None
            if asleep:
                states = ["suspended"]
            elif has_hold(look, "pause"):
                states = ["paused"]
            elif has_hold(look, "snapshot") or has_hold(look, "checksum"):
                states = ["paused", "running"]  # No document says whether these are outside holds.
            else:
                states = ["running"]
            tally.check(look.reply["state"] in states, "the state is wrong", look)
            stopped = asleep or look.reply["holds"]
            tally.forbid(stopped and look.reply["executing"], "it executes while stopped", look)


def essence(call: Call) -> object:
    """A created thing is shown as it is now, so only its id must repeat."""
    if not call.ok:
        return call.code
    return call.reply["id"] if call.verb in LEDGER_COMMANDS else call.reply


def repeats_agree(history: History, tally: Tally) -> None:
    for command in history.commands.values():
        answers = sorted((call for call in command if call.final), key=lambda call: call.done)
        for repeat in answers[1:]:
            first = answers[0]
            if first.verb in LEDGER_COMMANDS and history.ledger_forgot(first.sent, repeat.done):
                continue
            lapsed = first.verb == "pause" and first.body["ttl"] != "forever"
            lapsed = lapsed and repeat.code == "hold_lapsed"
            tally.check(lapsed or essence(repeat) == essence(first), "it differs", first, repeat)
