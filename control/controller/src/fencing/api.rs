//! What an administrator may order, or say, about hosts' power.

use futures_util::future::{join_all, try_join_all};
use stillpoint_api::{Code, FenceHost, FenceRack, FencedRack, Host, Problem, Result};
use stillpoint_protocol::{current_bearer, on_behalf_of, spawn};
use stillpoint_state::fencing::record::{FenceRecord, Question};
use stillpoint_state::key::hash;

use super::broken;
use super::cut::Asker;
use crate::Controller;

impl Controller {
    fn hash_of(&self, request_id: Option<&str>) -> u64 {
        request_id.map_or_else(|| self.entropy.draw(), hash)
    }

    pub(crate) async fn fence_host(&self, name: &str, order: FenceHost) -> Result<Host> {
        if order.check && order.powered_off {
            return Err(Problem::invalid("give either check or powered_off"));
        }
        self.caught_up().await?;
        let request = self.hash_of(order.request_id.as_deref());
        let is_repeat = {
            let view = self.store.view();
            if self.host_named(&view, name)?.intent.retired {
                return Err(Problem::invalid(format!("{name} has been retired")));
            }
            FenceRecord::of(&view, name).has_served(request)
        };
        if order.check {
            self.test_switch(name).await?;
            return self.show_host(name);
        }
        if order.powered_off && !is_repeat {
            self.take_word_of_power(&[name.into()], request).await?;
        } else if !is_repeat {
            // A caller who hangs up must not leave a cut half made.
            let (this, host) = (self.shared(), name.to_owned());
            let cut = async move { this.cut_now(&host, request).await };
            let cut = spawn(on_behalf_of(current_bearer(), cut));
            cut.await.map_err(Problem::unreachable)??;
        }
        self.bury_fenced(name).await?;
        self.show_host(name)
    }

    async fn cut_now(&self, name: &str, request: u64) -> Result<()> {
        let switches = self.switch_of(name)?;
        let question = self.question_about(name).await?;
        let found = self.read_switch(switches, name).await;
        if let Err(trouble) = &found {
            self.note_trouble(name, Some(trouble)).await?;
            return Err(broken(name, trouble));
        }
        if found == Ok(true) && self.ask_switch(name, Some(request)).await? {
            return Ok(());
        }
        match (switches.policy().may_cut, found) {
            (true, _) => self.cut(switches, name, question, Asker::Operator(request)).await,
            (false, Ok(true)) => {
                Err(Problem::unsent(format!("{name} is not listed as silent yet")))
            }
            (false, _) => Err(Problem::new(
                Code::Forbidden,
                format!("{name} is on, and the --fence-file lacks `allow = \"power-off\"`"),
            )),
        }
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
        let request = self.hash_of(order.request_id.as_deref());
        let (all, away) = {
            let view = self.store.view();
            let all = view.racks.get(rack).ok_or_else(|| self.absent(&view, "rack", rack))?;
            let is_repeat = all.iter().any(|it| FenceRecord::of(&view, it).has_served(request));
            let is_away = |name: &&String| {
                view.host_is(name, |host| !host.is_up() && !host.intent.retired)
                    && !FenceRecord::of(&view, name).has_served(request)
            };
            let away = Vec::from_iter(all.iter().filter(is_away).cloned());
            if away.is_empty() && !is_repeat {
                return Err(Problem::invalid(format!(
                    "no host of rack {rack} is listed as silent"
                )));
            }
            (all.clone(), away)
        };
        self.take_word_of_power(&away, request).await?;
        try_join_all(away.iter().map(|name| self.bury_fenced(name))).await?;
        let fenced = all.intersection(&self.store.view().power.fenced).cloned().collect();
        Ok(FencedRack { rack: rack.into(), fenced })
    }

    /// Fences these hosts without their switches. If one of them is heard, the word is wrong, and
    /// counts for none.
    async fn take_word_of_power(&self, hosts: &[String], request: u64) -> Result<()> {
        let check = async |name: &String| -> Result<Question> {
            let question = self.question_about(name).await?;
            match self.find_alive(name, |_| true).await? {
                Some(alive) => Err(Problem::invalid(format!("{name} is not off: {alive}"))),
                None => self
                    .find_sign_of_power(name)
                    .await
                    .map(Problem::invalid)
                    .map_or(Ok(question), Err),
            }
        };
        let questions = try_join_all(hosts.iter().map(check)).await?;
        let note = async |(name, question): (&String, Question)| {
            tracing::warn!(host = name, "taking the operator's word that the machine is off");
            match self.note_answer(name, question, true, Some(request)).await? {
                true => Ok(()),
                false => Err(Problem::unsent(format!("{name} was not listed as silent yet"))),
            }
        };
        join_all(hosts.iter().zip(questions).map(note)).await.into_iter().collect()
    }
}
