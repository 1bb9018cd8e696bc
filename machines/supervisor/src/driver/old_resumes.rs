//! A process of version 1 grants a resume by request id even if something else has ended the hold.
//! Its daemon resumes by epoch instead, under ids whose receipts tell any later daemon who did it.

use std::time::Duration;

use stillpoint_machine::MachineError::Refused;
use stillpoint_machine::Result;
use stillpoint_runstate::{Answer, Command, Epoch, Refusal, Request};

/// Carries out `request`, which cancels `pause`.
pub async fn cancel<F: Future<Output = Result<Answer>>>(
    request: &Request,
    pause: &str,
    submit: impl Fn(Request) -> F,
) -> Result<Answer> {
    if let Some(epoch) = hold_of(request, pause, &submit).await? {
        let resume = |id, caller| {
            submit(Request { id, caller, command: Command::Resume { epoch }, ..request.clone() })
        };
        // An administrator may break the hold, but only this very request then succeeds again.
        let by_force = || resume(format!("{}/by force", request.id), None);
        match &request.caller {
            Some(name) => match resume(format!("{pause}/by {name}"), Some(name.clone())).await {
                Err(Refused(Refusal::StaleEpoch(_))) => by_force().await?,
                outcome => outcome?,
            },
            None => by_force().await?,
        };
    }
    submit(request.clone()).await
}

/// The hold that `pause` has or had. If there is none, it never will have one.
async fn hold_of<F: Future<Output = Result<Answer>>>(
    request: &Request,
    pause: &str,
    submit: impl Fn(Request) -> F,
) -> Result<Option<Epoch>> {
    // No token has this name, so it ends no hold.
    let (id, caller) = (format!("{}/first", request.id), Some(String::new()));
    match submit(Request { id, caller, ..request.clone() }).await {
        Err(Refused(Refusal::HeldByAnother(epoch))) => return Ok(Some(epoch)),
        outcome => outcome?,
    };
    // Once it is cancelled, a repeat of the pause takes no hold, and tells if it had one.
    let command = Command::Pause { ttl: Some(Duration::ZERO), holder: String::new() };
    match submit(Request { id: pause.into(), command, ..request.clone() }).await {
        Ok(Answer::Held { epoch, .. }) => Ok(Some(epoch)),
        Ok(_) | Err(Refused(Refusal::Cancelled | Refusal::RequestIdReused)) => Ok(None),
        Err(error) => Err(error),
    }
}

#[cfg(test)]
mod tests {
    use parking_lot::Mutex;
    use stillpoint_runstate::{Authority, RunState};

    use super::*;

    struct OldGuest(Mutex<Authority>);

    fn by(caller: Option<&str>, id: &str, command: Command) -> Request {
        Request { caller: caller.map(Into::into), ..Request::new(id, command) }
    }

    impl OldGuest {
        fn new() -> Self {
            Self(Mutex::new(Authority::owner()))
        }

        fn submit(&self, request: &Request) -> Result<Answer> {
            match (self.0.lock().submit(request), &request.command) {
                (Err(Refusal::StaleEpoch(epoch)), Command::CancelPause { .. }) => {
                    Ok(Answer::released(epoch, RunState::Running, 0))
                }
                (outcome, _) => Ok(outcome?),
            }
        }

        fn pause(&self, id: &str) -> Result<Answer> {
            self.submit(&by(Some("job"), id, Command::Pause { ttl: None, holder: String::new() }))
        }

        /// `meanwhile` comes before each of the daemon's calls.
        async fn cancel_amid(&self, id: &str, pause: &str, meanwhile: impl Fn()) -> Result<Answer> {
            let request = by(Some("job"), id, Command::CancelPause { request_id: pause.into() });
            let submit = async |request: Request| {
                meanwhile();
                self.submit(&request)
            };
            cancel(&request, pause, submit).await
        }

        async fn cancel(&self, id: &str, pause: &str) -> Result<Answer> {
            self.cancel_amid(id, pause, || {}).await
        }
    }

    #[tokio::test]
    async fn only_a_hold_that_something_else_ended_is_refused_by_any_daemon() {
        let guest = OldGuest::new();
        for id in ["broken", "whole"] {
            guest.pause(id).unwrap();
        }
        guest.submit(&by(Some("job"), "break", Command::Resume { epoch: 1 })).unwrap();
        for id in ["a", "a", "b"] {
            let refusal = guest.cancel(id, "broken").await.unwrap_err();
            assert!(matches!(refusal, Refused(Refusal::StaleEpoch(1))));
            guest.cancel(&format!("{id}-whole"), "whole").await.unwrap();
            guest.cancel(&format!("{id}-unsent"), "unsent").await.unwrap();
        }
        assert_eq!(guest.0.lock().state().epoch, 4, "no other hold was taken");
    }

    #[tokio::test]
    async fn an_administrator_is_refused_only_a_hold_that_something_else_ended() {
        let guest = OldGuest::new();
        let cancel = async |id: &str, pause: &str| {
            let request = by(None, id, Command::CancelPause { request_id: pause.into() });
            cancel(&request, pause, async |request: Request| guest.submit(&request)).await
        };
        for id in ["broken", "whole"] {
            let pause = Command::Pause { ttl: None, holder: String::new() };
            guest.submit(&by(None, id, pause)).unwrap();
        }
        guest.submit(&by(None, "break", Command::Resume { epoch: 1 })).unwrap();
        for _ in 0..2 {
            let refusal = cancel("a", "broken").await.unwrap_err();
            assert!(matches!(refusal, Refused(Refusal::StaleEpoch(1))));
            cancel("a-whole", "whole").await.unwrap();
            cancel("a-unsent", "unsent").await.unwrap();
        }
        assert_eq!(guest.0.lock().state().epoch, 4, "no other hold was taken");
    }

    #[tokio::test]
    async fn a_resume_that_races_its_pause_succeeds_and_leaves_no_hold() {
        for calls_before_the_pause in 0..4 {
            let (guest, calls) = (OldGuest::new(), Mutex::new(0..));
            let meanwhile = || {
                if calls.lock().next() == Some(calls_before_the_pause) {
                    drop(guest.pause("racing"));
                }
            };
            guest.cancel_amid("resume", "racing", meanwhile).await.unwrap();
            assert_eq!(guest.0.lock().state().holds, []);
        }
    }
}
