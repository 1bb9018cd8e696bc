"""Rules for single replies, and for repeats."""

from audit.history import RECOVERY_S, History, has_hold
from audit.record import Call, Json
from audit.rules.absence import deletion_may_be_forgotten, file_may_be_gone, nobody_speaks_for
from audit.rules.tally import Tally

GUEST = "id name host pid state executing epoch holds suspended_at steps reboots rescued"
MIGRATION = (
    "id guest from to phase outcome reason activated sent_bytes remaining_bytes rounds "
    "landed overran blackout_ms source_checksum destination_checksum"
)
DRAIN = "id state hosts blockers lost"
HOST = "name state cordoned cordons problems memory_bytes used_bytes reserved_bytes"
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
LEDGER_COMMANDS = {
    **dict.fromkeys(("create", "restore", "migrate", "drain"), "id"),
    "cordon": "cordon",
    "uncordon": "name",
    "recover": "id",
}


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
            if has_hold(look, "power_off"):
                states = ["stopped"]
            elif asleep:
                states = ["suspended"]
            elif has_hold(look, "pause") or has_hold(look, "snapshot"):
                states = ["paused"]
            else:
                states = ["running"]
            tally.check(look.reply["state"] in states, "the state is wrong", look)
            stopped = asleep or look.reply["holds"]
            tally.forbid(stopped and look.reply["executing"], "it executes while stopped", look)


def essence(call: Call) -> object:
    """Guests, migrations, drains and hosts are shown as they are now, so only one key repeats."""
    if not call.ok:
        return call.code
    if call.verb in LEDGER_COMMANDS:
        return call.reply[LEDGER_COMMANDS[call.verb]]
    # That has a rule of its own.
    return {key: value for key, value in call.reply.items() if key != "durable"}


def may_differ(history: History, first: Call, repeat: Call) -> bool:
    if first.verb == "create" and first.ok and first.reply["id"] in history.guests:
        guest = first.reply["id"]
        unknown = deletion_may_be_forgotten(history, guest, repeat.done)
        forgot = history.ledger_forgot(first.sent, repeat.done)
        return forgot and (unknown or nobody_speaks_for(history, guest, repeat))
    if first.verb in LEDGER_COMMANDS and not first.ok:
        return True  # It made nothing, so its repeat is a new try.
    if first.verb == "migrate" and repeat.ok:
        # Hosts give its request back, unless another fault has struck those that had it.
        faults = history.faults_during(first.sent - RECOVERY_S, repeat.done)
        return history.ledger_forgot(first.sent, repeat.done) and len(faults) > 1
    if first.verb in LEDGER_COMMANDS:
        return history.ledger_forgot(first.sent, repeat.done)
    if first.verb == "snapshot" and first.ok and repeat.code == "too_late":
        return file_may_be_gone(history, first, repeat)
    if repeat.code == "too_old":
        return history.was_restarted(first.subject, first.sent, repeat.done)
    mortal = first.verb in ("pause", "renew") and first.body["ttl"] != "forever"
    return mortal and repeat.code == "hold_lapsed"


def repeats_agree(history: History, tally: Tally) -> None:
    for command in history.commands.values():
        answers = sorted((call for call in command if call.final), key=lambda call: call.done)
        for repeat in answers[1:]:
            if not may_differ(history, answers[0], repeat):
                tally.check(
                    essence(repeat) == essence(answers[0]), "it differs", answers[0], repeat
                )


def durable_is_not_taken_back(history: History, tally: Tally) -> None:
    for command, granted in history.granted("pause", "renew", "suspend", "shutdown"):
        if granted.verb in ("pause", "renew") and granted.body.get("ttl") != "forever":
            continue
        answers = [call for call in command if call.ok]
        for call in answers:
            tally.check("durable" in call.reply, "it does not say whether it is durable", call)
            earlier = [it for it in answers if it.done < call.sent and it.reply.get("durable")]
            tally.forbid(earlier and not call.reply.get("durable"), "it was", *earlier[:1], call)
