"""The rules that judge a record, by the promise that each checks."""

from audit.history import History
from audit.rules import (
    absence,
    access,
    cordons,
    events,
    fleet,
    handoffs,
    holds,
    moves,
    order,
    placement,
    replies,
    vm_power,
    vms,
)
from audit.rules.tally import Rule

RULES: dict[str, Rule] = {
    "P1 a pause is answered in 2 s": holds.answered_in_time,
    "P1 nothing steps or changes under a hold": holds.still_under_holds,
    "P1 a hold ends only by its resume or time to live": holds.end_only_as_promised,
    "P1 a refused, withdrawn or ended hold is gone": holds.none_left_behind,
    "P2 a migration ends by its deadline": moves.end_by_deadline,
    "P2 final pauses take a tenth of the time at most": moves.final_pauses_are_few,
    "P2 the outcome is final, and true": moves.outcome_is_true,
    "P2 landed is true": handoffs.landed_is_true,
    "P2 blackout_ms and overran are true": handoffs.blackout_is_true,
    "P3 epochs, steps and reboots never go back": order.nothing_goes_back,
    "P3 an epoch is given once, in order": order.epochs_are_fresh,
    "P3 one copy executes": moves.one_copy_executes,
    "P3 a copy's first step follows the last one's last": moves.copies_take_turns,
    "P3 no write is lost": moves.checksums_agree,
    "P3 a VM's memory and local disk lose no write": vms.counts_go_on,
    "P1 a VM does not run under a hold": vm_power.silent_under_holds,
    "a VM boots only when asked": vm_power.boots_have_a_cause,
    "P4 holds and suspensions travel": moves.stops_travel,
    "P4 sleepers stay asleep": holds.sleepers_stay_asleep,
    "P4 a stale resume or wake is refused": holds.stale_endings_refused,
    "P4 no reboot is lost or repeated": order.reboots_run_once,
    "P4 a stop that was durable stays so": replies.durable_is_not_taken_back,
    "P4 a recovery holds a guest only with cause": handoffs.doubt_has_a_cause,
    "P5 a destination's crash aborts": moves.crashed_destination_aborts,
    "P6 the last copy goes on, or is saved": handoffs.last_copy_is_kept,
    "P6 a recovery gives the same guest, once": handoffs.recovery_is_true,
    "P7 a cordon lasts until its owner ends it": cordons.last_until_ended,
    "P7 an ended cordon stays ended": cordons.stay_ended,
    "P7 a safe host is empty, and stays so": cordons.safe_stays_empty,
    "lost is true": absence.lost_is_true,
    "not_found is true": absence.not_found_is_true,
    "too_late is true": absence.too_late_is_true,
    "a revoked token is refused, and no other": access.revocations_hold,
    "a token that works is listed": access.tokens_are_listed,
    "only a dead host is retired, and stays so": access.retirements_are_true,
    "a late command does not act": holds.late_commands_expire,
    "a stamp matches no later guest": fleet.stamps_differ,
    "a repeat gets the first answer": replies.repeats_agree,
    "state follows from holds and suspension": replies.state_is_derived,
    "replies and refusals have their shape": replies.have_their_shape,
    "a snapshot's file has its checksum": fleet.snapshots_restore,
    "a list of snapshots is true": fleet.snapshots_are_listed,
    "a deleted guest stays deleted": fleet.deleted_stays_deleted,
    "a deleted guest gets no new migration": fleet.deleted_is_not_moved,
    "a migration keeps to pins and avoided hosts": placement.limits_are_kept,
    "an event is true": events.are_true,
}


def is_left_out(rule: Rule, history: History) -> bool:
    """The VM's drill judges whether it had a right to make none."""
    of_vms = vms.counts_go_on, vm_power.silent_under_holds, vm_power.boots_have_a_cause
    return rule in of_vms and not vms.were_run(history)
