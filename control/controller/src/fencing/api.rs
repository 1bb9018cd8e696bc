//! What an administrator may order, or say, about hosts' power.

use futures_util::future::{join_all, try_join_all};
use stillpoint_api::{FenceHost, FenceRack, FencedRack, Host, Problem, Result};
use stillpoint_protocol::{current_bearer, on_behalf_of, spawn};
use stillpoint_state::carried::Subject;
use stillpoint_state::fencing::record::Question;
use stillpoint_state::fencing::request::{FenceRequest, Progress, can_be_carried};
use stillpoint_state::store::Edit;

use super::warrant::Asker;
use crate::Controller;

impl Controller {
    pub(crate) async fn fence_host(&self, name: &str, order: FenceHost) -> Result<Host> {
        if order.check && order.powered_off {
            return Err(Problem::invalid("give either check or powered_off"));
        }
        self.caught_up().await?;
        let terms = if order.powered_off { "word" } else { "cut" };
        let request = FenceRequest::new(order.request_id.as_deref(), terms, &self.entropy);
        if order.check || !self.has_served(name, request)? {
            if self.host_named(&self.store.view(), name)?.intent.retired {
                return Err(Problem::invalid(format!("{name} has been retired")));
            }
            if order.check {
                self.test_switch(name).await?;
                return self.show_host(name);
            }
            if order.powered_off {
                self.take_word_of_power(&[name.into()], request, false).await?;
            } else {
                // A caller who hangs up must not leave a cut half made.
                let (this, host) = (self.shared(), name.to_owned());
                let cut = async move { this.cut_now(&host, request).await };
                let cut = spawn(on_behalf_of(current_bearer(), cut));
                cut.await.map_err(Problem::unreachable)??;
            }
        }
        self.bury_fenced(name).await?;
        self.show_host(name)
    }

    fn has_served(&self, name: &str, request: FenceRequest) -> Result<bool> {
        let view = self.store.view();
        let (host, era) = (self.host_named(&view, name)?, self.store.era(&view));
        Ok(request.progress(&view, host, era, self.wall_ms())? == Progress::Served)
    }

    async fn cut_now(&self, name: &str, request: FenceRequest) -> Result<()> {
        let is_done = self.cut(name, Asker::Operator(request)).await?
            || self.has_served(name, request)?
            || self.ask_switch(name, Some(request.id)).await?;
        is_done.then_some(()).ok_or_else(|| has_changed(name))
    }

    /// Ties the request to the host as the `question` has it. Returns whether it has yet to act.
    pub(super) async fn record_request(
        &self,
        name: &str,
        question: Question,
        request: FenceRequest,
    ) -> Result<bool> {
        let write = |edit: &mut Edit| match question.is_current(edit, name) {
            true => request.record(edit, self.host_named(edit.view, name)?, self.window()),
            false => Err(has_changed(name)),
        };
        let is_open = self.store.transact(write).await?;
        if is_open && can_be_carried(&self.store.view(), name) {
            self.entrust(Subject::Host(name.into())).await?;
        }
        Ok(is_open)
    }

    pub(crate) async fn confirm_rack_off(
        &self,
        rack: &str,
        order: FenceRack,
    ) -> Result<FencedRack> {
        if !order.powered_off {
            return Err(Problem::invalid("a rack is fenced only on your word: give powered_off"));
        }
        self.caught_up().await?;
        let terms = format!("word on {rack}");
        let request = FenceRequest::new(order.request_id.as_deref(), &terms, &self.entropy);
        let (all, away, is_first) = {
            let view = self.store.view();
            let all = view.racks.get(rack).cloned();
            match request.rest_of_rack(&view, self.store.era(&view), self.wall_ms())? {
                Some(rest) => (all.unwrap_or_default(), rest, false),
                None => {
                    let all = all.ok_or_else(|| self.absent(&view, "rack", rack))?;
                    let is_away =
                        |name: &&String| view.host_is(name, |it| !it.is_up() && !it.intent.retired);
                    let away = Vec::from_iter(all.iter().filter(is_away).cloned());
                    (all, away, true)
                }
            }
        };
        if is_first && away.is_empty() {
            return Err(Problem::invalid(format!("no host of rack {rack} is listed as silent")));
        }
        self.take_word_of_power(&away, request, is_first).await?;
        let fenced = Vec::from_iter(all.intersection(&self.store.view().power.fenced).cloned());
        try_join_all(fenced.iter().map(|name| self.bury_fenced(name))).await?;
        Ok(FencedRack { rack: rack.into(), fenced })
    }

    /// Fences these hosts without their switches. If one of them is on, the word is wrong, and counts
    /// for none.
    async fn take_word_of_power(
        &self,
        hosts: &[String],
        request: FenceRequest,
        is_a_racks_choice: bool,
    ) -> Result<()> {
        let check = async |name: &String| -> Result<Question> {
            let question = self.question_about(name).await?;
            if let Some(alive) = self.find_alive(name, |_| true).await? {
                return Err(Problem::invalid(format!("{name} is not off: {alive}")));
            }
            self.find_sign_of_power(name).await.map(Problem::invalid).map_or(Ok(question), Err)
        };
        let questions = try_join_all(hosts.iter().map(check)).await?;
        let each = || hosts.iter().zip(questions.iter().copied());
        for (name, question) in each() {
            let view = self.store.view();
            if view.host_is(name, |host| host.is_heard()) {
                return Err(Problem::unsent(format!("{name} is not listed as silent yet")));
            } else if question != Question::about(&view, name, self.store.era(&view)) {
                return Err(has_changed(name));
            }
        }
        if is_a_racks_choice {
            self.store
                .transact(|edit| request.record_rack(edit, hosts.len(), self.wall_ms()))
                .await?;
        }
        let record =
            |(name, question)| self.record_request(String::as_str(name), question, request);
        let are_open = try_join_all(Vec::from_iter(each().map(record))).await?;
        let note = async |((name, question), is_open): ((&String, Question), bool)| {
            if !is_open {
                return Ok(());
            }
            tracing::warn!(host = name, "taking the operator's word that the machine is off");
            let is_fenced = self.note_answer(name, question, true, Some(request.id)).await?;
            is_fenced.then_some(()).ok_or_else(|| has_changed(name))
        };
        join_all(each().zip(are_open).map(note)).await.into_iter().collect()
    }
}

pub(super) fn has_changed(name: &str) -> Problem {
    Problem::unsent(format!("{name} has just returned or fallen silent"))
}
