//! A process of 0.3.0 or earlier answers a repeated pause as at first, even if its hold has ended.
//! It also knows no groups.

use std::time::Duration;

use stillpoint_machine::{MachineError, Result, Status};
use stillpoint_runstate::{Answer, Command, Refusal, Request};

pub fn is_other_build(status: &Status) -> bool {
    status.build.as_deref() != Some(crate::build())
}

/// Takes back a pause that was just granted, if its group had been withdrawn.
pub async fn unless_barred<F: Future<Output = Result<Answer>>>(
    pause: &Request,
    later: &Status,
    submit: impl Fn(Request) -> F,
) -> Result<()> {
    if !is_other_build(later) {
        return Ok(());
    }
    // Only a pause can ask for the bar. One under a used id is refused either way, but for that first.
    let id = format!("probe.{}", pause.delivery);
    let probe = Command::Pause { ttl: Some(Duration::ZERO), holder: String::new() };
    let steps = [
        Request::new(&id, Command::Resume { epoch: 0 }),
        Request { delivery: pause.delivery.group(), ..Request::new(&id, probe) },
    ];
    // The hold is there, so no failure from here on may pass for a refusal that changed nothing.
    for step in steps {
        match submit(step).await {
            Err(MachineError::Refused(Refusal::StaleEpoch(_) | Refusal::RequestIdReused)) => {}
            Err(MachineError::Refused(Refusal::Cancelled)) => {
                let withdrawal = Request { command: Command::Withdraw, ..pause.clone() };
                submit(withdrawal).await.map_err(|_| MachineError::Silent)?;
                return Err(Refusal::Cancelled.into());
            }
            _ => return Err(MachineError::Silent),
        }
    }
    Ok(())
}

/// Withdraws the trips that the withdrawal of their group has left.
pub async fn finish_withdrawal<F: Future<Output = Result<Answer>>>(
    withdrawal: &Request,
    mut answer: Answer,
    later: &Status,
    submit: impl Fn(Request) -> F,
) -> Result<Answer> {
    if later.state.has_lost_count_of(&withdrawal.id) {
        let cause = "release 0.3.0 has granted this hold too often to withdraw one try; \
            resume it without try_id";
        return Err(MachineError::Failed(cause.into()));
    }
    let is_old = |build: &str| build == "0.2" || build.starts_with("0.3.");
    if !later.build.as_deref().is_none_or(is_old) {
        return Ok(answer);
    }
    let trips = later.state.trips_of(&withdrawal.id, withdrawal.delivery);
    if trips.is_empty() {
        // It would not say if the try's hold had lapsed.
        return Err(Refusal::TooOld(later.state.epoch).into());
    }
    for delivery in trips {
        answer = submit(Request { delivery, ..withdrawal.clone() }).await?;
    }
    Ok(answer)
}

/// Refuses, as a process of this build does, to speak of a hold that is gone.
pub fn unless_ended(answer: Answer, later: &Status) -> Result<Answer> {
    let is_gone = |epoch| later.state.holds.iter().all(|hold| hold.epoch != epoch);
    match answer {
        Answer::Held { epoch, .. } if is_other_build(later) && is_gone(epoch) => {
            Err(Refusal::Cancelled.into())
        }
        answer => Ok(answer),
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;
    use stillpoint_runstate::{Authority, DeliveryId};

    use super::*;

    #[tokio::test]
    async fn an_old_process_keeps_no_hold_for_a_trip_whose_group_was_withdrawn() {
        let guest = std::cell::RefCell::new(Authority::owner());
        let submit = |request: Request| {
            std::future::ready(guest.borrow_mut().submit(&request).map_err(MachineError::from))
        };
        let sent = |delivery, command| Request { delivery, ..Request::new("p", command) };
        let (withdrawn, other) = (DeliveryId(1 << 64), DeliveryId(2 << 64));
        submit(sent(withdrawn, Command::Withdraw)).await.unwrap();
        for (group, holds) in [(withdrawn, 0), (other, 1), (withdrawn, 1)] {
            // Without `needs_hold` this is how such a process answers.
            let trip = group.trip(guest.borrow().state().epoch + 1);
            let pause = sent(trip, Command::Pause { ttl: None, holder: "job".into() });
            submit(pause.clone()).await.unwrap();
            let status = json!({"state": guest.borrow().state(), "steps": [], "build": "0.2"});
            let verdict =
                unless_barred(&pause, &serde_json::from_value(status).unwrap(), submit).await;
            assert_eq!(
                (verdict.is_ok(), guest.borrow().state().holds.len()),
                (group == other, holds)
            );
        }
    }

    #[tokio::test]
    async fn an_old_process_confirms_only_a_withdrawal_that_it_can_carry_out() {
        for (trips, refusal) in [(0, Some("older")), (2, None), (16, Some("too often"))] {
            let guest = std::cell::RefCell::new(Authority::owner());
            let submit = |request: Request| {
                std::future::ready(guest.borrow_mut().submit(&request).map_err(MachineError::from))
            };
            let sent = |trip: u128, command| Request {
                delivery: DeliveryId(1 << 64 | trip),
                ..Request::new("p", command)
            };
            for trip in 1..=trips {
                submit(sent(trip, Command::Pause { ttl: None, holder: "job".into() }))
                    .await
                    .unwrap();
            }
            let mut status =
                json!({"state": guest.borrow().state(), "steps": [], "build": "0.3.0"});
            let holds = status["state"]["holds"].as_array_mut().unwrap();
            holds.iter_mut().for_each(|hold| hold["standing"] = json!(null));
            let (status, barred) = (serde_json::from_value(status).unwrap(), Answer::accepted(0));
            match finish_withdrawal(&sent(0, Command::Withdraw), barred, &status, submit).await {
                Ok(_) => assert!(refusal.is_none() && guest.borrow().state().holds.is_empty()),
                Err(error) => assert!(error.to_string().contains(refusal.unwrap()), "{error}"),
            }
        }
    }

    #[test]
    fn an_old_process_is_not_believed_about_a_hold_that_has_ended() {
        // Without `needs_hold` this is how such a process answers.
        let pause = Request::new("p", Command::Pause { ttl: None, holder: "job".into() });
        let repeat = |guest: &mut Authority| {
            let answer = guest.submit(&pause).unwrap();
            let status = json!({"state": guest.state(), "steps": [], "build": "0.2"});
            unless_ended(answer, &serde_json::from_value(status).unwrap())
        };
        let mut guest = Authority::owner();
        let Ok(Answer::Held { epoch, .. }) = repeat(&mut guest) else { panic!("it is not held") };
        assert!(repeat(&mut guest).is_ok());
        guest.submit(&Request::new("r", Command::Resume { epoch })).unwrap();
        assert!(repeat(&mut guest).is_err(), "it says paused of a guest that runs");
    }
}
