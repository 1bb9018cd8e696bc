//! A process of version 1 grants a resume by request id even if something else has ended the hold.
//! Its daemon finds that out, and refuses in its place.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use stillpoint_machine::{MachineError, Result};
use stillpoint_runstate::{Answer, Command, Hold, Refusal, Request};

const REMEMBERED: usize = 1024;

/// The pauses that their owners have ended by request id. If one is forgotten, a second resume is
/// refused, which errs on the safe side.
#[derive(Default)]
pub struct OldResumes(Mutex<VecDeque<String>>);

impl OldResumes {
    /// Carries out `request`, which cancels `pause`. `holds` are the guest's, from just now.
    pub async fn cancel<F: Future<Output = Result<Answer>>>(
        &self,
        request: &Request,
        pause: &str,
        holds: &[Hold],
        submit: impl Fn(Request) -> F,
    ) -> Result<Answer> {
        match holds.iter().find(|hold| hold.request_id.as_deref() == Some(pause)) {
            Some(hold) if hold.owner == request.caller => self.remember(pause),
            Some(_) => {}
            None if self.0.lock().iter().any(|ended| ended == pause) => {}
            None => {
                // Once it is cancelled, a repeat of the pause takes no hold, and tells if it had one.
                submit(Request { id: format!("{}/first", request.id), ..request.clone() }).await?;
                let command = Command::Pause { ttl: Some(Duration::ZERO), holder: String::new() };
                let repeat = Request { id: pause.into(), command, ..request.clone() };
                match submit(repeat).await {
                    Ok(Answer::Held { epoch, .. }) => return Err(Refusal::StaleEpoch(epoch).into()),
                    Ok(_)
                    | Err(MachineError::Refused(Refusal::Cancelled | Refusal::RequestIdReused)) => {
                    }
                    Err(error) => return Err(error),
                }
            }
        }
        submit(request.clone()).await
    }

    fn remember(&self, pause: &str) {
        let mut ended = self.0.lock();
        if ended.len() == REMEMBERED {
            ended.pop_front();
        }
        ended.push_back(pause.into());
    }
}

#[cfg(test)]
mod tests {
    use stillpoint_runstate::{Authority, RunState};

    use super::*;

    #[tokio::test]
    async fn only_a_hold_that_something_else_ended_is_refused() {
        let (resumes, guest) = (OldResumes::default(), Mutex::new(Authority::owner()));
        let as_version_1 = async |request: Request| match guest.lock().submit(&request) {
            Err(Refusal::StaleEpoch(epoch)) => {
                Ok(Answer::Released { epoch, state: RunState::Running, holds_left: 0 })
            }
            outcome => Ok(outcome?),
        };
        let cancel = async |id: &str, pause: &str| {
            let request = Request::new(id, Command::CancelPause { request_id: pause.into() });
            let holds = guest.lock().state().holds.clone();
            resumes.cancel(&request, pause, &holds, as_version_1).await
        };
        for id in ["broken", "whole"] {
            let pause = Command::Pause { ttl: None, holder: String::new() };
            guest.lock().submit(&Request::new(id, pause)).unwrap();
        }
        guest.lock().submit(&Request::new("break", Command::Resume { epoch: 1 })).unwrap();
        for id in ["a", "a", "b"] {
            let refusal = cancel(id, "broken").await.unwrap_err();
            assert!(matches!(refusal, MachineError::Refused(Refusal::StaleEpoch(1))));
            cancel(&format!("{id}-whole"), "whole").await.unwrap();
            cancel(&format!("{id}-unsent"), "unsent").await.unwrap();
        }
        assert_eq!(guest.lock().state().epoch, 4, "no other hold was taken");
    }
}
