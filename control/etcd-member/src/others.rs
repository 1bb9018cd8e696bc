//! Asks the other members whether they can do without this one.

use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::{join_all, try_join_all};
use stillpoint_etcd::connection::Connection;
use stillpoint_etcd::proto::*;
use stillpoint_etcd::session::failure;
use tokio::time::{sleep, timeout};

use crate::Plan;
use crate::lineage::{Lineage, Point};

/// A member that has started without a majority lets every client wait until it has had one.
const ANSWER_TIME: Duration = Duration::from_secs(1);
const CHANGE_TIME: Duration = Duration::from_secs(5);
const GLANCE_EVERY: Duration = Duration::from_millis(500);

pub(crate) enum Others {
    Serving(Majority),
    /// No majority without this member. Those that are up answer, and may yet elect a leader.
    Short {
        up: usize,
        serving: usize,
        /// To those that are up and do not serve.
        stalled: Vec<Connection>,
    },
}

/// More than half of the voters, without this member. Each has just served a linearizable read, and
/// has then given the same list of members.
pub(crate) struct Majority {
    pub voters: Vec<Voter>,
    pub members: Vec<Member>,
}

pub(crate) struct Voter {
    pub connection: Connection,
    pub status: StatusReply,
    members: Vec<Member>,
}

/// What came of asking one member.
enum Answer {
    Serves(Box<Voter>),
    IsUp(Connection),
    None,
}

impl Others {
    pub async fn ask(plan: &Plan<'_>) -> Self {
        let mut urls: Vec<_> = plan.args.members.iter().map(|it| it.client_url.clone()).collect();
        // The config file does not know of a machine that has replaced another since.
        add_new(&mut urls, &plan.listed.lock().unwrap());
        let mut answers = ask_all(plan, &urls).await;
        let members = answers.iter().flat_map(|answer| match answer {
            Answer::Serves(voter) => &voter.members[..],
            _ => &[],
        });
        let listed: Vec<_> = members.filter_map(|it| it.client_urls.first().cloned()).collect();
        let known = urls.len();
        add_new(&mut urls, &listed);
        if !listed.is_empty() {
            *plan.listed.lock().unwrap() = listed;
        }
        answers.extend(ask_all(plan, &urls[known..]).await);

        let up = answers.iter().filter(|answer| !matches!(answer, Answer::None)).count();
        let (mut voters, mut stalled) = (Vec::<Voter>::new(), Vec::new());
        for answer in answers {
            match answer {
                Answer::Serves(voter)
                    if !voter.status.is_learner
                        && voters.iter().all(|other| other.id() != voter.id()) =>
                {
                    voters.push(*voter);
                }
                Answer::IsUp(connection) => stalled.push(connection),
                _ => {}
            }
        }
        let is_backed = |members: &&Vec<Member>| {
            let backers = voters.iter().filter(|voter| voter.lists(members)).count();
            2 * backers > members.iter().filter(|member| !member.is_learner).count()
        };
        match voters.iter().map(|voter| &voter.members).find(is_backed).cloned() {
            Some(members) => {
                voters.retain(|voter| voter.lists(&members));
                Self::Serving(Majority { voters, members })
            }
            None => Self::Short { up, serving: voters.len(), stalled },
        }
    }
}

fn add_new(urls: &mut Vec<String>, more: &[String]) {
    for url in more {
        if !urls.contains(url) {
            urls.push(url.clone());
        }
    }
}

async fn ask_all(plan: &Plan<'_>, urls: &[String]) -> Vec<Answer> {
    let ask = async |url: &String| {
        let connect = async { plan.route(url)?.connect().await };
        let Ok(Ok(connection)) = timeout(ANSWER_TIME, connect).await else { return Answer::None };
        let questions = async {
            connection.call(linearizable_read()).await?;
            tokio::try_join!(connection.call(Status {}), connection.call(ListMembers {}))
        };
        match timeout(ANSWER_TIME, questions).await {
            Ok(Ok((status, Members { members }))) => {
                Answer::Serves(Box::new(Voter { connection, status, members }))
            }
            _ => Answer::IsUp(connection),
        }
    };
    join_all(urls.iter().filter(|url| **url != plan.me.client_url).map(ask)).await
}

impl Majority {
    pub fn seat_of(&self, plan: &Plan<'_>) -> Option<&Member> {
        self.members.iter().find(|member| member.peer_urls.contains(&plan.me.peer_url))
    }

    pub fn term(&self) -> u64 {
        self.voters.iter().map(|voter| voter.status.raft_term).max().unwrap_or(0)
    }

    /// Whether so many are more than half of all that vote.
    pub fn outnumber_the_rest(&self, voters: usize) -> bool {
        2 * voters > self.members.iter().filter(|member| !member.is_learner).count()
    }

    /// Whether a majority holds a store that has never been at this earlier `point`.
    pub async fn disown(&self, point: Point) -> Result<bool> {
        let stores =
            try_join_all(self.voters.iter().map(|it| Lineage::read(&it.connection))).await?;
        Ok(self.outnumber_the_rest(stores.iter().filter(|it| !it.has_passed(point)).count()))
    }

    /// Returns when one of them has stopped or has seen an election, as in any restore.
    pub async fn until_disturbed(&self) {
        let is_calm = async |voter: &Voter| {
            let status = timeout(ANSWER_TIME, voter.connection.call(Status {})).await;
            matches!(status, Ok(Ok(status)) if status.raft_term == voter.status.raft_term)
        };
        loop {
            sleep(GLANCE_EVERY).await;
            if join_all(self.voters.iter().map(is_calm)).await.contains(&false) {
                return;
            }
        }
    }

    pub async fn change<C: Call>(&self, request: C) -> Result<C::Reply> {
        self.voters[0].change(request).await
    }
}

impl Voter {
    pub fn id(&self) -> u64 {
        self.status.header.member_id
    }

    pub fn is_leader(&self) -> bool {
        self.status.leader == self.id()
    }

    fn lists(&self, members: &[Member]) -> bool {
        let seat = |member: &Member| (member.id, member.is_learner);
        self.members.iter().map(seat).eq(members.iter().map(seat))
    }

    pub async fn change<C: Call>(&self, request: C) -> Result<C::Reply> {
        let outcome = timeout(CHANGE_TIME, self.connection.call(request)).await;
        Ok(outcome.context("no answer")?.map_err(failure)?)
    }
}
