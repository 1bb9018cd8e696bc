"""The rule for where a migration may lead. No client changes a guest's rules."""

from audit.history import History
from audit.rules.tally import Tally


def limits_are_kept(history: History, tally: Tally) -> None:
    ordered = (call for call in history.served("drain") if not call.body.get("dry_run"))
    drains = {call.reply["id"]: call for call in ordered if "avoid" in call.body}
    for seen, *_ in history.migrations.values():
        if drain := drains.get(seen.fields["drain"]):
            is_avoided = seen.fields["to"] in drain.body["avoid"]
            tally.check(not is_avoided, "an avoided host gets a guest", drain, seen.call)
        if made := history.guests.get(seen.fields["guest_id"]):
            tally.forbid(made.body.get("pinned"), "a pinned guest moves", made, seen.call)
