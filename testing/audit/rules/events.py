"""The rule for the event log."""

from audit.history import History
from audit.rules.tally import Tally

VERBS = {
    "guest_created": ("create", "restore"),
    "guest_shutdown_requested": ("shutdown",),
    "guest_start_requested": ("start",),
    "drain_started": ("drain",),
}


def are_true(history: History, tally: Tally) -> None:
    for page in history.served("events"):
        for event in page.reply["events"]:
            kind = event["kind"]
            if kind in ("migration_committed", "migration_aborted"):
                looks = history.migrations.get(event["migration"], [])
                for outcome in {seen.fields["outcome"] for seen in looks} - {None}:
                    tally.check(kind == f"migration_{outcome}", "its outcome differs", event)
            elif kind in VERBS and (command := history.commands.get(event.get("request_id"))):
                call = command[0]
                tally.check(call.verb in VERBS[kind], "it names another call", event, call)
                is_callers = event["actor"] == history.name_of(call)
                tally.check(is_callers, "it names another actor", event, call)
