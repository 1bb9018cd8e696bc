//! A process of 0.3.0 or earlier answers a repeated pause as at first, even if its hold has ended.

use stillpoint_machine::{Result, Status};
use stillpoint_runstate::{Answer, Refusal};

/// Refuses, as a process of this build does, to speak of a hold that is gone.
pub fn unless_ended(answer: Answer, later: &Status) -> Result<Answer> {
    let is_other_build = later.build.as_deref() != Some(crate::build());
    let is_gone = |epoch| later.state.holds.iter().all(|hold| hold.epoch != epoch);
    match answer {
        Answer::Held { epoch, .. } if is_other_build && is_gone(epoch) => {
            Err(Refusal::Cancelled.into())
        }
        answer => Ok(answer),
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;
    use stillpoint_runstate::{Authority, Command, Request};

    use super::*;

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
