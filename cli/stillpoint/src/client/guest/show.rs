//! `guest show`.

use std::time::Duration;

use anyhow::Result;
use stillpoint_api::{Code, Filter};
use tokio::time::timeout;

use super::describe::{describe, describe_listed};
use crate::client::Session;
use crate::terminal;

/// No controller may be up.
const LIST_PATIENCE: Duration = Duration::from_secs(1);

/// If its host does not answer, people still get its definition. Programs get only the failure.
pub async fn show(session: &Session, guest: String) -> Result<()> {
    let shown = session.client.guest(&guest).await;
    if !session.json && shown.as_ref().is_err_and(|it| it.code == Code::Unreachable) {
        let list = session.client.guests(Filter { guest: Some(guest), ..Filter::default() });
        if let Ok(Ok(page)) = timeout(LIST_PATIENCE, list).await {
            page.items.iter().for_each(|it| terminal::print(describe_listed(it)));
        }
    }
    session.show(&shown?, describe);
    Ok(())
}
