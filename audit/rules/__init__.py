"""The rules that judge a record, by the promise that each checks."""

from audit.rules import fleet, holds, moves, order, replies
from audit.rules.tally import Rule

RULES: dict[str, Rule] = {
    "P1 a pause is answered in 2 s": holds.answered_in_time,
    "P1 nothing steps or changes under a hold": holds.still_under_holds,
    "P1 a hold ends only by its resume or time to live": holds.end_only_as_promised,
    "P1 a refused, withdrawn or ended hold is gone": holds.none_left_behind,
    "P2 a migration ends by its deadline": moves.end_by_deadline,
    "P2 an attempt takes four final pauses at most": moves.final_pauses_are_few,
    "P2 the outcome is final, and true": moves.outcome_is_true,
    "P3 epochs, steps and reboots never go back": order.nothing_goes_back,
    "P3 an epoch is given once, in order": order.epochs_are_fresh,
    "P3 one copy executes": moves.one_copy_executes,
    "P3 no write is lost": moves.checksums_agree,
    "P4 holds and suspensions travel": moves.stops_travel,
    "P4 sleepers stay asleep": holds.sleepers_stay_asleep,
    "P4 a stale resume or wake is refused": holds.stale_endings_refused,
    "P4 no reboot is lost or repeated": order.reboots_run_once,
    "P5 a destination's crash aborts": moves.crashed_destination_aborts,
    "P5 lost only with its machine": fleet.lost_only_with_machine,
    "a repeat gets the first answer": replies.repeats_agree,
    "state follows from holds and suspension": replies.state_is_derived,
    "replies and refusals have their shape": replies.have_their_shape,
    "a snapshot's file has its checksum": fleet.snapshots_restore,
    "a deleted guest stays deleted": fleet.deleted_stays_deleted,
    "a deleted guest gets no new migration": fleet.deleted_is_not_moved,
    "a cordon lasts until it is lifted": fleet.cordons_last,
    "safe_to_reboot means empty": fleet.safe_means_empty,
}
