//! Attempt records as version 0.2 stored them, and hosts of version 0.3.

use serde_json::json;
use stillpoint_handoff::Verdict::{Aborted, Committed};
use stillpoint_handoff::{Decision, Incarnation, Landing, Mark, Side, Word};

const CHOOSER: &str = "00000000000000000000000000000007";

fn stored(verdict: Option<&str>, source: Option<&str>, destination: Option<&str>) -> Decision {
    let record = json!({
        "chooser": CHOOSER, "verdict": verdict, "presumed": destination == Some("nothing"),
        "source": source, "destination": destination,
    });
    let decision: Decision = serde_json::from_value(record).unwrap();
    let rewritten = serde_json::to_string(&decision).unwrap();
    assert_eq!(serde_json::from_str::<Decision>(&rewritten).unwrap(), decision);
    decision
}

#[test]
fn an_undecided_one_may_have_been_granted_so_only_its_hosts_end_it() {
    for head in [
        format!(r#""chooser":"{CHOOSER}""#),
        format!(r#""chooser":"{CHOOSER}","disclaimed":true"#),
        format!(r#""chooser":null,"grantor":"{CHOOSER}","may_lack_grant":true"#),
        r#""chooser":null"#.to_owned(),
    ] {
        let tail = r#""verdict":null,"presumed":false,"source":null,"destination":null"#;
        let mut decision: Decision = serde_json::from_str(&format!("{{{head},{tail}}}")).unwrap();
        assert!(!decision.clear(Incarnation(7)), "{head}");
        decision.call_off(Incarnation(7));
        decision.expire();
        assert!(decision.is_over() && decision.is_undecided() && decision.is_in_transit());
    }
}

#[test]
fn a_finished_one_keeps_its_outcome_and_has_landed() {
    for (verdict, source, destination, expected) in [
        ("committed", "nothing", "took_over", (Committed, Landing::Destination)),
        ("aborted", "kept", "shut_out", (Aborted, Landing::Source)),
        ("aborted", "kept", "nothing", (Aborted, Landing::Source)),
    ] {
        let decision = stored(Some(verdict), Some(source), Some(destination));
        assert_eq!(decision.verdict().zip(decision.landed()), Some(expected));
        assert!(decision.is_settled());
    }
}

#[test]
fn an_outcome_alone_does_not_say_where_the_guest_is() {
    for verdict in ["committed", "aborted"] {
        for source in [None, Some("sealed")] {
            let decision = stored(Some(verdict), source, None);
            assert!(decision.landed().is_none() && decision.is_in_transit());
            assert!(!decision.has_finished(Side::Source) && !decision.is_stranded());
        }
    }
    let decision = stored(Some("committed"), Some("sealed"), Some("took_over"));
    assert_eq!((decision.landed(), decision.is_settled()), (Some(Landing::Destination), false));
}

#[test]
fn one_whose_source_has_nothing_and_whose_destination_never_ran_is_stranded() {
    for destination in ["nothing", "shut_out"] {
        assert!(stored(Some("aborted"), Some("nothing"), Some(destination)).is_stranded());
    }
    let mut presumed = stored(Some("committed"), Some("sealed"), Some("nothing"));
    assert!(!presumed.is_stranded());
    presumed.hear(Side::Source, Word { finished: true, ..Mark::Saved.into() });
    presumed.close(true, Incarnation(7));
    assert_eq!(presumed.landed(), Some(Landing::Saved));
}

#[test]
fn its_sealed_source_alone_gives_it_no_outcome() {
    let died = Word { died: true, finished: true, ..Mark::Given.into() };
    for word in [Mark::Given.into(), died, Mark::Saved.into()] {
        let mut decision = stored(None, None, None);
        decision.hear(Side::Source, word);
        decision.expire();
        assert_eq!(decision.verdict(), None, "{word:?}");
        decision.hear(Side::Destination, Mark::Ran.into());
        assert_eq!(decision.verdict(), Some(Committed));
    }
}

/// It takes the guest back if it hears `renounced`, and its destination may have run.
#[test]
fn the_outcome_waits_for_the_silent_destination_of_a_source_that_knows_no_pledges() {
    let current = Incarnation(7);
    let mut decision = Decision::pending(current);
    assert!(decision.clear(current));
    decision.call_off(current);
    decision.hear(Side::Source, Mark::Given.into());
    decision.expire();
    decision.appoint(Side::Source, current);
    // Asked to pledge, version 0.3 repeats its mark.
    decision.hear(Side::Source, Mark::Given.into());
    decision.expire();
    assert_eq!(decision.verdict(), None);
    for (next, verdict) in [(Mark::Left, Committed), (Mark::Kept, Aborted)] {
        let mut decision = decision.clone();
        decision.hear(Side::Source, next.into());
        assert_eq!(decision.verdict(), Some(verdict));
    }
}
